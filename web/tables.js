// The tables of flows, nodes and events.

import {createBadge, createBar, createElement, renderTable} from './elements.js';
import {formatBytes, formatCount, formatLatency, formatPercent, formatReason, formatRebuild, formatSeconds, formatTime} from './format.js';

/** Leaves room to the right of a flow's highest marker. */
const BAR_HEADROOM = 1.05;
const LATENCY_PARTS = {
  host: 'warning',
  network: 'good',
  device: 'accent'
};

function defineCountColumn(title, key) {
  return [title, (item) => item[key] > 0 ? formatCount(item[key]) : '–', 'number'];
}

/** Shows how the time of all requests divides among the host, the network and the device. */
function createLatencyBar({latency}) {
  const summaries = Object.values(latency || {}).filter(Boolean);
  const sumSeconds = (key) => summaries.reduce((sum, item) => sum + item.count * item[key], 0);
  const total = sumSeconds('mean_seconds');
  if (total === 0) {
    return '';
  }
  const bar = createElement('div', 'bar stacked');
  bar.title = Object.entries(LATENCY_PARTS)
                  .map(([part, color]) => {
                    const share = formatPercent(sumSeconds(`${part}_seconds`), total);
                    bar.appendChild(createElement('div', `fill ${color}`)).style.width = share;
                    return `${part} ${share}`;
                  })
                  .join(', ');
  return bar;
}

function defineLatencyColumns(parts) {
  const defineP99Column = (title, operation) =>
      [title,
       ({latency}) =>
           formatLatency(latency && latency[operation] && latency[operation].p99_seconds),
       'number'];
  const legend = createElement(
      'span', '', ...parts.map((part) => createElement('span', LATENCY_PARTS[part], `${part} `)));
  return [
    defineP99Column('Read p99', 'read'), defineP99Column('Write p99', 'write'),
    [legend, createLatencyBar]
  ];
}

function createDiskButton(name, id = '', flowName = name) {
  const button = createElement('button', '', name);
  Object.assign(button.dataset, {disk: flowName, diskId: id});
  return button;
}

/** An event names an attached snapshot DISK@NAME, and its flow is DISK@NAME@HOST. */
function createEventDiskButton({disk, disk_id: id, node}) {
  const isSnapshot = disk.split('@').length === 2;
  return createDiskButton(disk, id, isSnapshot ? `${disk}@${node}` : disk);
}

function createFlowBar({iops, reservation, limit, status}) {
  return reservation + limit === 0 || status === 'detached' ?
      '' :
      createBar(
          iops, BAR_HEADROOM * Math.max(iops, reservation, limit),
          status === 'unmet' ? 'bad' : 'accent', {good: reservation, bad: limit});
}

function describePolicy(flow) {
  return [flow.policy, flow.policy_state === 'pending' ? '(pending)' : ''].join(' ');
}

function describeServer({mode, problem, rebuild}) {
  const progress =
      rebuild && `${formatPercent(rebuild.progress)} copied: ${formatRebuild(rebuild)}`;
  return [mode !== 'active' && mode, problem, progress].filter(Boolean).join('; ');
}

function describeHost({host, path}) {
  return createElement(
      'span', '', `${host || ''} `, path === 'redirected' ? createBadge(path) : '');
}

/** A row is a flow, or a disk with the status `detached`. */
export function renderFlows(flows) {
  const columns = [
    ['Disk', (flow) => createDiskButton(flow.name)],
    ['Status', (flow) => createBadge(flow.status)],
    ['Reason', (flow) => formatReason(flow.reason || 'none', flow.cause_node)],
    defineCountColumn('IOPS', 'iops'),
    ['Against policy', createFlowBar],
    defineCountColumn('Reservation', 'reservation'),
    defineCountColumn('Limit', 'limit'),
    ['Throughput', (flow) => `${formatBytes(flow.bytes_per_second || 0)}/s`, 'number'],
    ...defineLatencyColumns(['host', 'network', 'device']),
    [
      'Wait', (flow) => flow.wait_seconds >= 0.05 ? formatSeconds(flow.wait_seconds) : '–', 'number'
    ],
    ['Policy', describePolicy],
    ['Host', describeHost],
  ];
  renderTable('flows', columns, flows, (flow) => flow.name);
}

export function renderServers(servers) {
  const columns = [
    ['Server', (server) => server.name],
    ['State', (server) => createBadge(server.on_leave ? 'on leave' : server.state)],
    ['Domain', (server) => server.failure_domain],
    defineCountColumn('Units/s', 'device_iops'),
    [
      'Load',
      (server) => createBar(
          server.device_iops + server.background_device_iops, server.capacity_device_iops, 'accent')
    ],
    defineCountColumn('Capacity', 'capacity_device_iops'),
    ...defineLatencyColumns(['network', 'device']),
    ['Bottleneck', (server) => server.bottleneck],
    ['Space', (server) => formatPercent(server.used_bytes, server.capacity_bytes), 'number'],
    defineCountColumn('Groups', 'group_count'),
    ['Details', describeServer],
  ];
  const compareServers = (left, right) => Boolean(right.problem) - Boolean(left.problem) ||
      left.name.localeCompare(right.name, 'en', {numeric: true});
  renderTable('servers', columns, servers.sort(compareServers), (server) => server.name);
}

function getHostState({connected, path, has_routes: hasRoutes}) {
  if (!connected) {
    return 'disconnected';
  }
  return hasRoutes ? path : 'no route';
}

export function renderHosts(hosts) {
  const columns = [
    ['Host', (host) => host.name],
    ['State', (host) => createBadge(getHostState(host))],
    defineCountColumn('Disks', 'disk_count'),
    defineCountColumn('IOPS', 'iops'),
    ['Through', (host) => host.forwarders.join(', ')],
  ];
  renderTable(
      'hosts', columns, hosts.filter((host) => getHostState(host) !== 'direct'),
      (host) => host.name);
}

export function renderCoordinators(coordinators) {
  const columns = [
    ['Coordinator', (coordinator) => coordinator.name],
    ['State', (coordinator) => createBadge(coordinator.connected ? 'connected' : 'disconnected')],
    defineCountColumn('Units/s', 'device_iops'),
    defineCountColumn('Capacity', 'capacity_device_iops'),
    defineCountColumn('Connections', 'connection_count'),
  ];
  renderTable('coordinators', columns, coordinators);
}

export function renderEvents(events) {
  const columns = [
    ['Time', (event) => formatTime(event.time)],
    ['Type', (event) => event.type],
    ['Disk', (event) => event.disk ? createEventDiskButton(event) : ''],
    [
      'Duration',
      (event) => 'duration_seconds' in event ? formatSeconds(event.duration_seconds) : '', 'number'
    ],
    ['Node', (event) => event.node],
    ['Message', (event) => event.message],
  ];
  renderTable('events', columns, events, (event) => event.sequence);
}
