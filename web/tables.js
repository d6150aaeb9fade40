// The tables of flows, nodes and events.

import {createBadge, createBar, createElement, renderTable} from './elements.js';
import {formatBytes, formatCount, formatPercent, formatRebuild} from './format.js';

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {dateStyle: 'medium', timeStyle: 'medium'});
/** Leaves room to the right of a flow's highest marker. */
const BAR_HEADROOM = 1.05;

function defineCountColumn(title, key) {
  return [title, (item) => item[key] > 0 ? formatCount(item[key]) : '–', 'number'];
}

function createFlowBar({iops, reservation, limit, status}) {
  return reservation + limit === 0 ?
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

function describeReason({reason, cause_node: node}) {
  return reason === 'none' ? '' : reason.replace('_', ' ') + (node ? ` at ${node}` : '');
}

export function renderFlows(flows) {
  const columns = [
    ['Disk', (flow) => createElement('button', '', flow.disk)],
    ['Status', (flow) => createBadge(flow.status)],
    ['Reason', describeReason],
    defineCountColumn('IOPS', 'iops'),
    ['Against policy', createFlowBar],
    defineCountColumn('Reservation', 'reservation'),
    defineCountColumn('Limit', 'limit'),
    ['Throughput', (flow) => `${formatBytes(flow.bytes_per_second)}/s`, 'number'],
    [
      'Wait', (flow) => flow.wait_seconds < 0.05 ? '–' : `${flow.wait_seconds.toFixed(1)} s`,
      'number'
    ],
    ['Policy', describePolicy],
    ['Host', (flow) => flow.host],
    ['Path', (flow) => flow.path === 'direct' ? flow.path : createBadge(flow.path)],
  ];
  renderTable('flows', columns, flows);
}

export function renderServers(servers) {
  const columns = [
    ['Server', (server) => server.name],
    ['State', (server) => createBadge(server.state)],
    ['Domain', (server) => server.failure_domain],
    defineCountColumn('Units/s', 'device_iops'),
    ['Load', (server) => createBar(server.device_iops, server.capacity_device_iops, 'accent')],
    defineCountColumn('Capacity', 'capacity_device_iops'),
    ['Bottleneck', (server) => server.bottleneck],
    ['Space', (server) => formatPercent(server.used_bytes, server.capacity_bytes), 'number'],
    defineCountColumn('Groups', 'group_count'),
    ['Details', describeServer],
  ];
  const compareServers = (left, right) => Boolean(right.problem) - Boolean(left.problem) ||
      left.name.localeCompare(right.name, 'en', {numeric: true});
  renderTable('servers', columns, servers.sort(compareServers));
}

export function renderHosts(hosts) {
  const columns = [
    ['Host', (host) => host.name],
    ['State', (host) => createBadge(host.connected ? host.path : 'disconnected')],
    defineCountColumn('Disks', 'disk_count'),
    defineCountColumn('IOPS', 'iops'),
    ['Through', (host) => host.forwarders.join(', ')],
  ];
  renderTable('hosts', columns, hosts.filter((host) => !host.connected || host.path !== 'direct'));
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
    ['Time', (event) => TIME_FORMAT.format(Date.parse(event.time) || 0)],
    ['Type', (event) => event.type],
    ['Node', (event) => event.node],
    ['Message', (event) => event.message],
  ];
  renderTable('events', columns, events);
}
