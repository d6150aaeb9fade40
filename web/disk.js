// The panel of one disk: its diagnosis, rate, latency and past misses.

import {fetchItems, fetchOptional} from './api.js';
import {renderChart, renderHistogram} from './chart.js';
import {createBadge, createElement, renderTable} from './elements.js';
import {formatCount, formatLatency, formatReason, formatSeconds, formatTime} from './format.js';

const MISS_ROW_COUNT = 5;
const OPERATIONS = ['read', 'write'];

/** Returns null unless the disk exists, and has `expectedId` if that is not empty. */
export async function fetchDisk(name, expectedId = '') {
  const segment = encodeURIComponent(name);
  const [diagnosis, latency, history] = await Promise.all([
    fetchOptional(`disks/${segment}/diagnosis`),
    fetchOptional(`disks/${segment}/latency`),
    fetchOptional(`flows/${segment}/history`),
  ]);
  if (!diagnosis || !latency || (expectedId && expectedId !== diagnosis.disk_id)) {
    return null;
  }
  const id = diagnosis.disk_id;
  const misses = await fetchItems(
      'events', {disk_id: id, type: 'reservation_unmet', order: 'newest', limit: MISS_ROW_COUNT});
  return {name, id, diagnosis, latency, history, misses};
}

/** `history` is null for a detached disk. */
function renderRateChart(history) {
  if (!history) {
    return renderChart('flow-chart', 1, []);
  }
  const toSeries = (label, color) =>
      ({label, color, isDashed: true, samples: history[label].map((value) => value || null)});
  const policies = [toSeries('reservation', 'good'), toSeries('limit', 'bad')];
  renderChart(
      'flow-chart', history.interval_seconds,
      [
        ...policies.filter(({samples}) => samples.some(Boolean)),
        {label: 'rate', color: 'accent', samples: history.iops},
      ],
      {label: 'unmet', flags: history.unmet});
}

function renderLatency(latency) {
  const operations = OPERATIONS.filter((operation) => latency[operation].total.count > 0);
  renderHistogram(
      'latency-chart', operations.map((operation) => ({
                                        label: `${operation}s`,
                                        color: operation === 'read' ? 'accent' : 'warning',
                                        buckets: latency[operation].total.buckets,
                                      })));
  const defineColumn =
      (title, part,
       key) => [title, (operation) => formatLatency(latency[operation][part][key]), 'number'];
  const columns = [
    ['', (operation) => operation],
    defineColumn('p50', 'total', 'p50_seconds'),
    defineColumn('p99', 'total', 'p99_seconds'),
    defineColumn('Mean', 'total', 'mean_seconds'),
    defineColumn('Host', 'host', 'mean_seconds'),
    defineColumn('Network', 'network', 'mean_seconds'),
    defineColumn('Device', 'device', 'mean_seconds'),
  ];
  renderTable('latency', columns, OPERATIONS);
}

function renderMisses(misses) {
  const columns = [
    ['Time', (event) => formatTime(event.time)],
    ['Duration', (event) => formatSeconds(event.duration_seconds), 'number'],
    [
      'Got', (event) => `${formatCount(event.delivered_iops)} of ${formatCount(event.reservation)}`,
      'number'
    ],
    ['Cause', (event) => formatReason(event.cause, event.cause_node)],
  ];
  renderTable('misses', columns, misses);
}

function renderAbsentDisk({disk: name, disk_id: id}) {
  document.getElementById('disk-state').replaceChildren(createBadge('not found'));
  document.getElementById('diagnosis').textContent =
      `No disk or attached snapshot has the name ${name}` +
      (id ? ` and the id ${id}. A rollback gives a disk a new id.` : '.');
}

/** `disk` is null if there is none to show, or if the one that `view` selects does not exist. */
export function renderDisk(disk, view) {
  document.getElementById('disk').hidden = !disk && !view.disk;
  document.getElementById('disk-details').hidden = !disk;
  document.getElementById('flow-name').textContent = disk ? disk.name : view.disk;
  document.getElementById('clear-selection').hidden = !view.disk;
  if (!disk) {
    return renderAbsentDisk(view);
  }
  const {flow, finding, remedy} = disk.diagnosis;
  document.getElementById('disk-state')
      .replaceChildren(createBadge(flow ? flow.status : 'detached'));
  const diagnosis = document.getElementById('diagnosis');
  // An unchanged text keeps the operator's selection of a command in it.
  if (diagnosis.textContent !== `${finding} ${remedy}`) {
    diagnosis.replaceChildren(`${finding} `, createElement('span', 'muted', remedy));
  }
  renderRateChart(disk.history);
  renderLatency(disk.latency);
  renderMisses(disk.misses);
}
