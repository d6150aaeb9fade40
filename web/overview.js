// The header, the tiles and the pool's chart.

import {renderChart} from './chart.js';
import {createBadge, createBar, createElement} from './elements.js';
import {formatBytes, formatCount, formatPercent, formatRebuild} from './format.js';

const ADMISSION_FRACTION = 0.9;

function createTile(title, figure, bar, ...notes) {
  return createElement(
      'section', '', createElement('h2', '', title), createElement('div', 'figure', figure), bar,
      ...notes.map((note) => createElement('div', 'note', note)));
}

function createReservationTile(status) {
  const {reserved_iops: reserved, capacity_iops: capacity} = status;
  const admissionLimit = ADMISSION_FRACTION * capacity;
  let headroomNote = createElement('span', 'good', 'Survives the loss of a machine');
  if (status.reservation_scale < 1) {
    headroomNote = createElement(
        'span', 'bad', `Overload: scaled to ${formatPercent(status.reservation_scale)}`);
  } else if (status.degraded_groups > 0) {
    headroomNote = createElement('span', 'warning', 'At risk: some groups have one copy');
  } else if (!status.survives_server_loss) {
    headroomNote = createElement('span', 'warning', 'At risk if a machine fails');
  }
  return createTile(
      'Reserved', formatPercent(reserved, capacity),
      createBar(
          reserved, capacity, reserved > admissionLimit ? 'bad' : 'good', {bad: admissionLimit}),
      `${formatCount(reserved)} of ${formatCount(capacity)} IOPS`, headroomNote);
}

function createUsageTile(title, used, capacity, ...notes) {
  return createTile(
      title, formatPercent(used, capacity), createBar(used, capacity, 'accent'), ...notes);
}

function createFlowTile({unmet, failing, unknown, ok, idle}) {
  return createTile(
      'Unmet reservations', createElement('span', unmet > 0 ? 'bad' : '', formatCount(unmet)), '',
      `${formatCount(ok)} flows ok, ${formatCount(idle)} idle`,
      createElement(
          'span', failing > 0 ? 'bad' : '',
          `${formatCount(failing)} failing, ${formatCount(unknown)} unknown`));
}

function createRebuildTile(status) {
  const {rebuild, colocated_groups: colocated} = status;
  const notes = [`${status.degraded_groups} of ${status.group_count} groups degraded`];
  if (colocated > 0) {
    notes.push(createElement('span', 'warning', `${colocated} with both copies on one machine`));
  }
  if (!rebuild) {
    return createTile('Rebuild', 'None', '', ...notes);
  }
  return createTile(
      'Rebuild', formatPercent(rebuild.progress), createBar(rebuild.progress, 1, 'warning'),
      formatRebuild(rebuild), ...notes);
}

export function renderStatus(status) {
  document.title = `flowdisk: ${status.health}`;
  document.getElementById('health').replaceChildren(createBadge(status.health));
  document.getElementById('summary').textContent = [
    `${status.servers_up}/${status.server_count} servers`,
    `${status.hosts_connected}/${status.host_count} hosts`,
    `${formatCount(status.disk_count)} disks`,
    `leader ${status.leader}`,
  ].join(' · ');
  const problems = document.getElementById('problems');
  problems.hidden = status.problems.length === 0;
  problems.replaceChildren(...status.problems.map((problem) => createElement('li', '', problem)));

  const {background_device_iops: background, capacity_device_iops: capacity} = status;
  const load = status.device_iops + background;
  const {used_bytes: usedBytes, reserved_bytes: reservedBytes, capacity_bytes: capacityBytes} =
      status;
  document.getElementById('tiles').replaceChildren(
      createFlowTile(status.flows), createReservationTile(status),
      createUsageTile(
          'Utilization', load, capacity,
          `${formatCount(load)} of ${formatCount(capacity)} device units/s`,
          `${formatCount(background)} in the background`),
      createUsageTile(
          'Space', usedBytes + reservedBytes, capacityBytes,
          `${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)} used`,
          `${formatBytes(reservedBytes)} reserved, ${formatBytes(status.free_bytes)} free`),
      createRebuildTile(status));
}

export function renderPoolChart(history) {
  renderChart('pool-chart', history.interval_seconds, [
    {label: 'capacity', color: 'muted', samples: history.capacity_device_iops},
    {label: 'reserved', color: 'good', isDashed: true, samples: history.reserved_device_iops},
    {label: 'background', color: 'warning', samples: history.background_device_iops},
    {label: 'clients', color: 'accent', samples: history.device_iops},
  ]);
}

/** `history` is null if there is no flow to show. */
export function renderFlowChart(history) {
  document.getElementById('flow-name').textContent = history ? history.flow.name : 'No flow';
  if (!history) {
    document.getElementById('flow-chart').replaceChildren();
    return;
  }
  const seriesList = [
    {label: 'reservation', color: 'good', constant: history.flow.reservation},
    {label: 'limit', color: 'bad', constant: history.flow.limit},
    {label: 'rate', color: 'accent', samples: history.iops},
  ];
  renderChart(
      'flow-chart', history.interval_seconds, seriesList.filter((series) => series.constant !== 0));
}
