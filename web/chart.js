// A line chart of the last minutes.

import {createElement} from './elements.js';
import {formatCount} from './format.js';

const HEIGHT = 190;
const MARGIN = {
  left: 68,
  right: 16,
  top: 8,
  bottom: 22
};
const MAX_GRID_STEP_COUNT = 5;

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

/** Each series has `label`, `color`, and either `samples` (oldest first) or `constant`. */
export function renderChart(id, intervalSeconds, seriesList) {
  const container = document.getElementById(id);
  const width = container.clientWidth;
  const listValues = (series) => series.samples || [series.constant];
  const highest = Math.max(MAX_GRID_STEP_COUNT, ...seriesList.flatMap(listValues));
  const step = roundStep(highest / MAX_GRID_STEP_COUNT);
  const maximum = step * Math.ceil(highest / step);
  const sampleCount = Math.max(...seriesList.map((series) => listValues(series).length));
  const minuteCount = Math.max(1, Math.ceil(sampleCount * intervalSeconds / 60));
  const right = width - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const toX = (ageSeconds) => right - (right - MARGIN.left) * ageSeconds / (60 * minuteCount);
  const toY = (value) => bottom - (bottom - MARGIN.top) * value / maximum;

  const chart = createShape('svg', {width: '100%', height: HEIGHT, 'aria-hidden': true});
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
  for (const {label, color, samples, constant} of seriesList) {
    const points = samples ?
        samples.map(
            (value, index) => [toX((samples.length - 1 - index) * intervalSeconds), toY(value)]) :
        [[MARGIN.left, toY(constant)], [right, toY(constant)]];
    chart.append(createShape(
        'polyline', {points: points.join(' '), 'class': samples ? color : `${color} constant`}));
    const latest = samples ? samples.at(-1) || 0 : constant;
    legend.append(createElement('span', color, `${label} ${formatCount(latest)}`));
  }
  container.replaceChildren(chart, legend);
}
