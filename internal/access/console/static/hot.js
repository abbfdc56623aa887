// The paths and the crawls that have lately cost agents most time.

import { call } from './api.js';
import { h, link, name, note, table } from './dom.js';
import { duration, number } from './format.js';

export async function hotPaths() {
  const { paths = [], window_ms } = await call('hot');
  if (paths.length === 0) return note('No path has cost any agent time lately.');
  const advice = (p, i) => p.advice && p.advice !== paths[i - 1]?.advice && h('p.quiet.advice', p.advice);
  const rows = paths.slice(0, 10).map((p, i) => [
    [h('div.tail', p.crawler && `${p.crawler} crawling `, link('commits', { path: p.path }, name(p.path || '/'))), advice(p, i)],
    duration(p.lost_ms), number(p.aborts), duration(p.waited_ms), number(p.changes),
  ]);
  return h('div.log', table([`Over the last ${duration(window_ms)}`, '>Lost', '>Aborts', '>Waited', '>Edits/min'], rows));
}
