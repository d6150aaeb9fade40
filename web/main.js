// Polls the REST API and renders the page. The manager filters and orders the flows, so the work
// of the browser does not grow with the number of disks.

import {fetchItems, fetchJson} from './api.js';
import {handleFailure, handleSuccess, renderAge} from './connection.js';
import {fetchDisk, renderDisk} from './disk.js';
import {releaseRowOrders, renderWithoutShift} from './elements.js';
import {renderPoolChart, renderStatus} from './overview.js';
import {renderCoordinators, renderEvents, renderFlows, renderHosts, renderServers} from './tables.js';
import {readView, updateView} from './view.js';

const REFRESH_INTERVAL_MS = 2000;
const AGE_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 100;
const FLOW_ROW_COUNT = 50;
const EVENT_ROW_COUNT = 12;
/** By key of the view: the id of its input. */
const INPUT_IDS = {
  search: 'search',
  status: 'status-filter',
  event_type: 'event-type',
  event_disk: 'event-disk',
};

let refreshTimer = null;
/** A refresh that a later one has overtaken renders nothing. */
let refreshCount = 0;
/** The selected disk, or else one of the most urgent flows. */
let shownDisk = null;
let renderedView = '';
/** The key of the next page of events, or null. */
let olderEventsKey = null;

function chooseDisk(rows) {
  const candidates = rows.filter((row) => row.status === rows[0].status).map((row) => row.name);
  return shownDisk && candidates.includes(shownDisk.name) ? shownDisk.name : candidates[0];
}

/** Detached disks have no flow. They follow the flows while there is a search or their filter. */
async function fetchDiskRows({search, status}) {
  const query = {limit: FLOW_ROW_COUNT, search};
  const hasDetached = status === 'detached' || (search && !status);
  const [flows, disks] = await Promise.all([
    status === 'detached' ? [] : fetchItems('flows', {...query, order: 'attention', status}),
    hasDetached ? fetchItems('disks', {...query, state: 'detached'}) : [],
  ]);
  return [...flows, ...disks.map((disk) => ({...disk, status: 'detached'}))];
}

async function fetchSnapshot(view) {
  const eventQuery = {
    order: 'newest',
    limit: EVENT_ROW_COUNT,
    type: view.event_type,
    // With an id, the field only shows that disk's name.
    search: view.event_disk_id ? '' : view.event_disk,
    disk_id: view.event_disk_id,
    after: view.event_after
  };
  const [status, poolHistory, rows, servers, hosts, coordinators, eventPage] = await Promise.all([
    fetchJson('status'),
    fetchJson('status/history'),
    fetchDiskRows(view),
    fetchItems('servers'),
    fetchItems('hosts'),
    fetchItems('coordinators'),
    fetchJson('events', eventQuery),
  ]);
  const name = view.disk || chooseDisk(rows);
  const disk = name ? await fetchDisk(name, view.disk_id) : null;
  return {status, poolHistory, rows, disk, servers, hosts, coordinators, eventPage};
}

function renderSnapshot(snapshot, view) {
  handleSuccess(snapshot.status);
  shownDisk = snapshot.disk;
  olderEventsKey = snapshot.eventPage.next;
  document.getElementById('older-events').disabled = !olderEventsKey;
  document.getElementById('newest-events').disabled = !view.event_after;
  document.getElementById('flow-note').textContent =
      'unmet, failing and unknown first, then by wait and rate' +
      (snapshot.rows.length >= FLOW_ROW_COUNT ? `; at most ${FLOW_ROW_COUNT}` : '');
  renderStatus(snapshot.status);
  renderPoolChart(snapshot.poolHistory);
  renderDisk(snapshot.disk, view);
  renderFlows(snapshot.rows);
  renderServers(snapshot.servers);
  renderHosts(snapshot.hosts);
  renderCoordinators(snapshot.coordinators);
  renderEvents(snapshot.eventPage.items);
}

function scheduleRefresh(delayMs) {
  ++refreshCount;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, delayMs);
}

async function refreshPage() {
  const refreshIndex = refreshCount;
  const view = readView();
  const snapshot = await fetchSnapshot(view).catch((error) => ({error}));
  if (refreshIndex !== refreshCount) {
    return;
  }
  scheduleRefresh(REFRESH_INTERVAL_MS);
  if (snapshot.error) {
    return handleFailure(snapshot.error);
  }
  // The rows that the operator has just asked for appear even under the pointer.
  const filters = JSON.stringify({...view, disk: '', disk_id: ''});
  if (filters !== renderedView) {
    renderedView = filters;
    releaseRowOrders();
  }
  renderWithoutShift(() => renderSnapshot(snapshot, view));
}

function fillInputs() {
  const view = readView();
  for (const [key, id] of Object.entries(INPUT_IDS)) {
    document.getElementById(id).value = view[key];
  }
}

function changeView(changes, delayMs = 0) {
  updateView(changes);
  scheduleRefresh(delayMs);
}

function addClickListener(id, listener) {
  document.getElementById(id).addEventListener('click', listener);
}

for (const [key, id] of Object.entries(INPUT_IDS)) {
  const resets = key === 'event_disk' ? {event_after: '', event_disk_id: ''} : {event_after: ''};
  for (const type of ['input', 'change']) {
    document.getElementById(id).addEventListener(
        type, ({target}) => changeView({[key]: target.value.trim(), ...resets}, SEARCH_DELAY_MS));
  }
}
for (const id of ['flows', 'events']) {
  addClickListener(id, ({target}) => {
    if (target.tagName === 'BUTTON') {
      changeView({disk: target.dataset.disk, disk_id: target.dataset.diskId});
      document.getElementById('disk').scrollIntoView({block: 'nearest'});
    }
  });
}
addClickListener('clear-selection', () => changeView({disk: '', disk_id: ''}));
addClickListener('older-events', () => changeView({event_after: olderEventsKey}));
addClickListener('newest-events', () => changeView({event_after: ''}));
addClickListener('all-misses', () => {
  changeView({
    event_disk: shownDisk.name,
    event_disk_id: shownDisk.id,
    event_type: 'reservation_unmet',
    event_after: ''
  });
  fillInputs();
  document.getElementById('event-disk').scrollIntoView({block: 'start'});
});
window.addEventListener('hashchange', () => {
  fillInputs();
  scheduleRefresh(0);
});
setInterval(renderAge, AGE_INTERVAL_MS);
fillInputs();
refreshPage();
