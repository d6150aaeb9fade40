// A line chart of the last minutes, and a latency histogram.

import {createElement} from './elements.js';
import {formatCount, formatLatency} from './format.js';

const HEIGHT = 190;
const MARGIN = {
  left: 68,
  right: 16,
  top: 8,
  bottom: 22
};
const MAX_GRID_STEP_COUNT = 5;
const HISTOGRAM_HEIGHT = 110;
const HISTOGRAM_MARGIN = 28;
/** A bucket starts at one of four equal steps within its power of 2. */
const BUCKETS_PER_OCTAVE = 4;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, value);
  }
  shape.append(...children);
  return shape;
}

/** Returns the lowest of 1, 2 and 5 times a power of ten that is at least `minimum`. */
function roundStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= minimum);
}

/** Returns the commands of an SVG path through `points`, with a gap for each null. */
function tracePath(points) {
  return points.map((point, index) => point ? `${points[index - 1] ? 'L' : 'M'}${point}h0` : '')
      .join('');
}

/**
 * Each series has `label`, `color`, `samples` (oldest first, null for none) and optionally
 * `isDashed`. The optional `band` has a `label`, and `flags` for the samples to shade.
 */
export function renderChart(id, intervalSeconds, seriesList, band = {
  flags: []
}) {
  const container = document.getElementById(id);
  const width = container.clientWidth;
  const highest = Math.max(MAX_GRID_STEP_COUNT, ...seriesList.flatMap(({samples}) => samples));
  const step = roundStep(highest / MAX_GRID_STEP_COUNT);
  const maximum = step * Math.ceil(highest / step);
  const sampleCount = Math.max(0, ...seriesList.map(({samples}) => samples.length));
  const minuteCount = Math.max(1, Math.ceil(sampleCount * intervalSeconds / 60));
  const right = width - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const toX = (ageSeconds) => right - (right - MARGIN.left) * ageSeconds / (60 * minuteCount);
  const indexToX = (index) => toX((sampleCount - 1 - index) * intervalSeconds);
  const toY = (value) => bottom - (bottom - MARGIN.top) * value / maximum;

  const chart = createShape('svg', {width: '100%', height: HEIGHT, 'aria-hidden': true});
  band.flags.forEach((isSet, index) => {
    if (isSet) {
      const x = indexToX(index - 1);
      const size = {width: indexToX(index) - x, height: bottom - MARGIN.top};
      chart.append(createShape('rect', {x, y: MARGIN.top, ...size, 'class': 'band bad'}));
    }
  });
  for (let value = 0; value <= maximum; value += step) {
    const y = toY(value);
    chart.append(
        createShape('line', {x1: MARGIN.left, x2: right, y1: y, y2: y}),
        createShape(
            'text', {x: MARGIN.left - 6, y: y + 4, 'text-anchor': 'end'}, formatCount(value)));
  }
  for (let minute = 0; minute <= minuteCount; ++minute) {
    const position = {x: toX(60 * minute), y: HEIGHT - 6, 'text-anchor': 'middle'};
    chart.append(createShape('text', position, minute === 0 ? 'now' : `−${minute} min`));
  }
  const legend = createElement('div', 'legend');
  for (const {label, color, samples, isDashed} of seriesList) {
    const points =
        samples.map((value, index) => value === null ? null : [indexToX(index), toY(value)]);
    chart.append(
        createShape('path', {d: tracePath(points), 'class': isDashed ? `${color} dashed` : color}));
    const latest = samples.at(-1);
    legend.append(createElement(
        'span', color, `${label} ${latest === null ? 'none' : formatCount(latest || 0)}`));
  }
  if (band.flags.includes(true)) {
    legend.append(createElement('span', 'band bad', band.label));
  }
  container.replaceChildren(chart, legend);
}

/**
 * Each series has `label`, `color` and the API's `buckets`. The time axis is logarithmic. The
 * height is the square root of a bucket's share, so that a thin tail stays visible.
 */
export function renderHistogram(id, seriesList) {
  const container = document.getElementById(id);
  const listBars = ({buckets}) => {
    const total = buckets.reduce((sum, bucket) => sum + bucket.count, 0);
    return buckets.map(({from_seconds: seconds, count}) => {
      const start = Math.max(Math.round(seconds * 1e6), 1);
      const end = start + 2 ** Math.floor(Math.log2(start)) / BUCKETS_PER_OCTAVE;
      return {start: Math.log10(start), end: Math.log10(end), size: Math.sqrt(count / total)};
    });
  };
  const bars = seriesList.flatMap(listBars);
  // Powers of ten of microseconds.
  const first = Math.floor(Math.min(2, ...bars.map((bar) => bar.start)));
  const last = Math.ceil(Math.max(5, ...bars.map((bar) => bar.end)));
  const largest = Math.max(...bars.map((bar) => bar.size));
  const bottom = HISTOGRAM_HEIGHT - MARGIN.bottom;
  const toX = (power) => HISTOGRAM_MARGIN +
      (container.clientWidth - 2 * HISTOGRAM_MARGIN) * (power - first) / (last - first);

  const chart = createShape('svg', {width: '100%', height: HISTOGRAM_HEIGHT, 'aria-hidden': true});
  for (let power = first; power <= last; ++power) {
    const x = toX(power);
    chart.append(
        createShape('line', {x1: x, x2: x, y1: MARGIN.top, y2: bottom}),
        createShape(
            'text', {x, y: HISTOGRAM_HEIGHT - 6, 'text-anchor': 'middle'},
            formatLatency(10 ** (power - 6))));
  }
  const legend = createElement('div', 'legend');
  for (const series of seriesList) {
    for (const {start, end, size} of listBars(series)) {
      const height = Math.max(1, (bottom - MARGIN.top) * size / largest);
      const box = {x: toX(start), y: bottom - height, width: toX(end) - toX(start), height};
      chart.append(createShape('rect', {...box, 'class': series.color}));
    }
    legend.append(createElement('span', series.color, series.label));
  }
  container.replaceChildren(chart, legend);
}
