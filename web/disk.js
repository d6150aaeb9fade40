// The panel of one disk: its diagnosis, rate, latency and past misses.

import {fetchItems, fetchOptional} from './api.js';
import {renderChart, renderHistogram} from './chart.js';
import {createBadge, createElement, renderTable} from './elements.js';
import {formatBytes, formatCount, formatLatency, formatReason, formatSeconds, formatTime} from './format.js';

const MISS_ROW_COUNT = 5;
const OPERATIONS = ['read', 'write'];

/** Returns null if the disk does not exist. */
export async function fetchDisk(name) {
  const segment = encodeURIComponent(name);
  const [diagnosis, latency, history, misses] = await Promise.all([
    fetchOptional(`disks/${segment}/diagnosis`),
    fetchOptional(`disks/${segment}/latency`),
    fetchOptional(`flows/${segment}/history`),
    fetchItems(
        'events', {disk: name, type: 'reservation_unmet', order: 'newest', limit: MISS_ROW_COUNT}),
  ]);
  return diagnosis && latency && {name, diagnosis, latency, history, misses};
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

function describeSpace({size_bytes: sizeBytes, used_bytes: usedBytes, reserve_space: isReserved}) {
  const usage = usedBytes === null ? '' : `${formatBytes(usedBytes)} used of `;
  return `${usage}${formatBytes(sizeBytes)}, ${isReserved ? 'space reserved' : 'thin'}`;
}

/** `disk` is null if there is none to show. */
export function renderDisk(disk, isSelected) {
  document.getElementById('disk').hidden = !disk;
  if (!disk) {
    return;
  }
  const {flow, space, finding, remedy} = disk.diagnosis;
  document.getElementById('flow-name').textContent = disk.name;
  document.getElementById('disk-state')
      .replaceChildren(createBadge(flow ? flow.status : 'detached'));
  document.getElementById('disk-space').textContent = describeSpace(space);
  document.getElementById('clear-selection').hidden = !isSelected;
  const diagnosis = document.getElementById('diagnosis');
  // An unchanged text keeps the operator's selection of a command in it.
  if (diagnosis.textContent !== `${finding} ${remedy}`) {
    diagnosis.replaceChildren(`${finding} `, createElement('span', 'muted', remedy));
  }
  renderRateChart(disk.history);
  renderLatency(disk.latency);
  renderMisses(disk.misses);
}
