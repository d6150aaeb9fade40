// Building blocks of the page. Text from the API only ever becomes text nodes.

const STATE_COLORS = {
  ok: 'good',
  up: 'good',
  connected: 'good',
  degraded: 'warning',
  unknown: 'warning',
  redirected: 'warning',
  unmet: 'bad',
  down: 'bad',
  disconnected: 'bad',
  unavailable: 'bad',
};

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

/** Each column is [title, function from an item to the cell's content, optional class name]. */
export function renderTable(id, columns, items) {
  const createRow = (tag, getContent) => createElement(
      'tr', '',
      ...columns.map((column) => createElement(tag, column[2] || '', getContent(column))));
  const rows = items.map((item) => createRow('td', ([, getCell]) => getCell(item)));
  const header = items.length > 0 ? createRow('th', ([title]) => title) :
                                    createElement('tr', '', createElement('td', 'muted', 'None'));
  updateChildren(document.getElementById(id), [header, ...rows]);
}
