// Polls the REST API and renders the page. The manager filters and orders the flows, so the work
// of the browser does not grow with the number of disks.

import {createBadge, createElement} from './elements.js';
import {renderFlowChart, renderPoolChart, renderStatus} from './overview.js';
import {renderCoordinators, renderEvents, renderFlows, renderHosts, renderServers} from './tables.js';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const SEARCH_DELAY_MS = 100;
const FLOW_ROW_COUNT = 50;
const EVENT_ROW_COUNT = 12;
const MAX_PAGE_SIZE = 5000;

const main = document.querySelector('main');
const connectionError = document.getElementById('connection-error');
const search = document.getElementById('search');
const statusFilter = document.getElementById('status-filter');

let refreshTimer = null;
/** A refresh that a later one has overtaken renders nothing. */
let refreshCount = 0;
/** The chart shows the selected disk while it is attached, or else one of the most urgent flows. */
let selectedDisk = null;
let plottedDisk = null;

async function fetchJson(path, query = {}) {
  const response = await fetch(
      `v1/${path}?${new URLSearchParams(query)}`,
      {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(), body.error);
  }
  return body;
}

async function fetchItems(path, query = {
  limit: MAX_PAGE_SIZE
}) {
  return (await fetchJson(path, query)).items;
}

/** Returns null if the disk is no longer attached. */
async function fetchFlowHistory(disk) {
  try {
    return await fetchJson(`flows/${encodeURIComponent(disk)}/history`);
  } catch (error) {
    if (error.code === 'not_found') {
      return null;
    }
    throw error;
  }
}

function chooseDisk(flows) {
  const candidates =
      flows.filter((flow) => flow.status === flows[0].status).map((flow) => flow.disk);
  return candidates.includes(plottedDisk) ? plottedDisk : candidates[0];
}

async function fetchSnapshot() {
  const flowQuery = {
    order: 'attention',
    limit: FLOW_ROW_COUNT,
    search: search.value.trim(),
    status: statusFilter.value
  };
  const [status, poolHistory, flows, servers, hosts, coordinators, events] = await Promise.all([
    fetchJson('status'),
    fetchJson('status/history'),
    fetchItems('flows', flowQuery),
    fetchItems('servers'),
    fetchItems('hosts'),
    fetchItems('coordinators'),
    fetchItems('events', {order: 'newest', limit: EVENT_ROW_COUNT}),
  ]);
  const disk = selectedDisk || chooseDisk(flows);
  const flowHistory = disk && await fetchFlowHistory(disk);
  return {status, poolHistory, flows, flowHistory, servers, hosts, coordinators, events};
}

function renderSnapshot(snapshot) {
  connectionError.hidden = true;
  main.hidden = false;
  main.classList.remove('stale');
  plottedDisk = snapshot.flowHistory && snapshot.flowHistory.flow.disk;
  selectedDisk = plottedDisk && selectedDisk;
  document.getElementById('flow-note').textContent =
      'unmet and unknown first, then by wait and rate' +
      (snapshot.flows.length === FLOW_ROW_COUNT ? `; at most ${FLOW_ROW_COUNT}` : '');
  renderStatus(snapshot.status);
  renderPoolChart(snapshot.status, snapshot.poolHistory);
  renderFlowChart(snapshot.flowHistory);
  renderFlows(snapshot.flows);
  renderServers(snapshot.servers);
  renderHosts(snapshot.hosts);
  renderCoordinators(snapshot.coordinators);
  renderEvents(snapshot.events);
}

function renderError(error) {
  document.title = 'flowdisk: unknown';
  document.getElementById('health').replaceChildren(createBadge('unknown'));
  main.classList.add('stale');
  connectionError.hidden = false;
  connectionError.textContent = `No current data: ${error.message}. `;
  if (error.leader_url) {
    connectionError.appendChild(createElement('a', '', 'Open the leader')).href = error.leader_url;
  }
}

function scheduleRefresh(delayMs) {
  ++refreshCount;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, delayMs);
}

async function refreshPage() {
  const refreshIndex = refreshCount;
  const snapshot = await fetchSnapshot().catch((error) => ({error}));
  if (refreshIndex !== refreshCount) {
    return;
  }
  scheduleRefresh(REFRESH_INTERVAL_MS);
  if (snapshot.error) {
    renderError(snapshot.error);
  } else {
    renderSnapshot(snapshot);
  }
}

search.addEventListener('input', () => scheduleRefresh(SEARCH_DELAY_MS));
statusFilter.addEventListener('change', () => scheduleRefresh(0));
document.getElementById('flows').addEventListener('click', ({target}) => {
  if (target.tagName === 'BUTTON') {
    selectedDisk = target.textContent;
    document.getElementById('flow-name').scrollIntoView({block: 'nearest'});
    scheduleRefresh(0);
  }
});
refreshPage();
