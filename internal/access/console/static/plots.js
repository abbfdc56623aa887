// Draws the points of a Pulse.

import { h, svg } from './dom.js';
import { duration, number, percent } from './format.js';
import { historyMs } from './pulse.js';

const perSecond = n => `${number(n)}/s`;

// Each has a field of the points for its headline, and perhaps a second, drawn faintly on the same scale.
const charts = [
  { title: 'Agent time lost', field: 'lost', format: percent, tone: 'loss', hint: 'Of the time that transactions were open, the share in those that aborted. A retry may save some of it.' },
  { title: 'Commits', field: 'commits', format: perSecond, tone: 'gain' },
  { title: 'Aborts', field: 'aborts', format: perSecond, tone: 'loss' },
  { title: 'Reads', field: 'reads', second: ['refusals', 'refused'], format: perSecond, tone: 'gain' },
  { title: 'Commit latency, p99', field: 'commit99', second: ['commit50', 'p50'], format: duration, tone: 'time' },
  { title: 'Read latency, p99', field: 'read99', second: ['read50', 'p50'], format: duration, tone: 'time' },
];

// Points further apart than this are not joined: the tab was hidden, or the node did not answer.
const longestStepMs = 15e3;

export const plots = points => h('div.plots', charts.map(chart => plot(chart, points)));

function plot({ title, field, second: [minor, label] = [], format, tone, hint = false }, points) {
  const latest = field => Number.isFinite(points.at(-1)?.[field]) ? format(points.at(-1)[field]) : '–';
  const top = roundUp(Math.max(0, ...points.flatMap(p => [p[field], p[minor]]).filter(Number.isFinite)));
  return h(`section.plot.${tone}`, { id: `plot-${field}`, title: hint },
    h('h2', title),
    h('p', h('strong', latest(field)), minor && h('span.quiet', `${label} ${latest(minor)}`)),
    h('div.scale', format(top)),
    svg('svg', { viewBox: '0 0 100 100', preserveAspectRatio: 'none' },
      runs(points, field, top).map(run => [
        svg('polygon', { points: `${run[0][0]},100 ${run.join(' ')} ${run.at(-1)[0]},100` }),
        svg('polyline', { points: run.join(' ') }),
      ]),
      minor && runs(points, minor, top).map(run => svg('polyline.minor', { points: run.join(' ') }))),
    h('div.scale', h('span', `${duration(historyMs)} ago`), h('span', 'now')));
}

// runs returns the unbroken stretches of a line, as [x, y] in a square of 100.
function runs(points, field, top) {
  const found = [];
  points.forEach((p, i) => {
    if (!Number.isFinite(p[field])) return;
    const before = points[i - 1];
    if (!Number.isFinite(before?.[field]) || p.at - before.at > longestStepMs) found.push([]);
    found.at(-1).push([100 - 100 * (points.at(-1).at - p.at) / historyMs, 100 - 100 * p[field] / top]);
  });
  return found;
}

function roundUp(n) {
  if (n === 0) return 1;
  const power = 10 ** Math.floor(Math.log10(n));
  return power * ([1, 1.5, 2, 3, 5].find(m => m * power >= n) ?? 10);
}
