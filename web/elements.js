// Building blocks of the page. Text from the API only ever becomes text nodes.

const STATE_COLORS = {
  ok: 'good',
  up: 'good',
  connected: 'good',
  degraded: 'warning',
  unknown: 'warning',
  redirected: 'warning',
  'on leave': 'warning',
  unmet: 'bad',
  failing: 'bad',
  down: 'bad',
  'no route': 'bad',
  disconnected: 'bad',
  unavailable: 'bad',
};

/** By table id: the items of its rows, in their order. */
const renderedItems = new Map();

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createBadge(state) {
  return createElement('span', `badge ${STATE_COLORS[state] || 'muted'}`, state);
}

/** `markers` maps a color to a value. A value of 0 has no marker. */
export function createBar(value, maximum, color, markers = {}) {
  const toPercent = (position) => `${maximum > 0 ? Math.min(100, 100 * position / maximum) : 0}%`;
  const fill = createElement('div', `fill ${color}`);
  fill.style.width = toPercent(value);
  const bar = createElement('div', 'bar', fill);
  for (const [markerColor, position] of Object.entries(markers)) {
    if (position > 0) {
      bar.appendChild(createElement('div', `marker ${markerColor}`)).style.left =
          toPercent(position);
    }
  }
  return bar;
}

/**
 * Replaces only the children that differ, so that focus, selection and clicks survive a refresh.
 */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (child.tagName === 'TR') {
      updateChildren(current, [...child.children]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach((child) => child.remove());
}

/**
 * While the pointer is over `table`, its rows keep their order: each shows its item's latest
 * values, or its last ones if the item has left the list, and new items wait.
 */
function keepRowOrder(table, items, getKey) {
  const previousItems = renderedItems.get(table.id) || [];
  let shownItems = items;
  if (table.matches(':hover') && previousItems.length > 0) {
    const itemsByKey = new Map(items.map((item) => [getKey(item), item]));
    shownItems =
        previousItems.map((item) => itemsByKey.get(getKey(item)) || {...item, isStale: true});
  }
  renderedItems.set(table.id, shownItems);
  return shownItems;
}

/** Lets the next rendering of each table reorder its rows. */
export function releaseRowOrders() {
  renderedItems.clear();
}

/** Runs `render`, and scrolls so that the table under the pointer stays where it is. */
export function renderWithoutShift(render) {
  const table = document.querySelector('table:hover');
  const top = table && table.getBoundingClientRect().top;
  render();
  if (table) {
    window.scrollBy(0, table.getBoundingClientRect().top - top);
  }
}

/**
 * Each column is [title, function from an item to the cell's content, optional class name].
 * `getKey` identifies an item. It is needed if the order of the items can change.
 */
export function renderTable(id, columns, items, getKey = null) {
  const table = document.getElementById(id);
  const createRow = (tag, getContent, className = '') => createElement(
      'tr', '',
      ...columns.map(
          (column) => createElement(tag, `${column[2] || ''} ${className}`, getContent(column))));
  const rows = (getKey ? keepRowOrder(table, items, getKey) : items)
                   .map(
                       (item) => createRow(
                           'td', ([, getCell]) => getCell(item), item.isStale ? 'stale' : ''));
  const header = rows.length > 0 ? createRow('th', ([title]) => title) :
                                   createElement('tr', '', createElement('td', 'muted', 'None'));
  updateChildren(table, [header, ...rows]);
}
