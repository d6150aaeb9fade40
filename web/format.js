// Numbers as the dashboard shows them.

const COUNT_FORMAT = new Intl.NumberFormat('en-US', {maximumFractionDigits: 0});
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {dateStyle: 'medium', timeStyle: 'medium'});
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatPercent(part, total = 1) {
  return total > 0 ? `${formatCount(100 * part / total)}%` : '–';
}

export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatTime(isoTime) {
  return TIME_FORMAT.format(Date.parse(isoTime) || 0);
}

/** Three significant digits; 0 means that there was no request. */
export function formatLatency(seconds) {
  if (!seconds) {
    return '–';
  }
  const [value, unit] = seconds < 1 ? [seconds * 1000, 'ms'] : [seconds, 's'];
  return `${Number(value.toPrecision(value < 1 ? 2 : 3))} ${unit}`;
}

/** Describes a flow's `reason` or an event's `cause`, with its responsible `node` or null. */
export function formatReason(reason, node) {
  return reason === 'none' ? '' : reason.replaceAll('_', ' ') + (node ? ` at ${node}` : '');
}

export function formatSeconds(seconds) {
  return seconds < 120 ? `${seconds.toFixed(1)} s` : formatDuration(seconds);
}

export function formatDuration(seconds) {
  if (seconds < 120) {
    return `${Math.ceil(seconds)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Describes the remaining work of an API `Rebuild` object. */
export function formatRebuild(rebuild) {
  const time = rebuild.seconds_left === null ? '' : `, ${formatDuration(rebuild.seconds_left)}`;
  return `${rebuild.remaining_groups} groups, ${formatBytes(rebuild.remaining_bytes)}${time} left`;
}
