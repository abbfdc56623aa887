import { h, link, name } from './dom.js';

// pathBar heads a page about a path. It leads up the tree, and to any path that is typed, for
// a token that may read only part of the tree or a directory too long to look through.
export function pathBar(page, { path, at }, ...links) {
  const names = path.split('/').filter(Boolean);
  const crumbs = names.map((last, i) => [' / ', link(page, { path: names.slice(0, i + 1).join('/'), at }, name(last))]);
  const go = event => event.key === 'Enter' && location.assign(link(page, { path: event.target.value, at }).hash);
  return h('div.bar',
    h('h1', link(page, { at }, 'root'), crumbs), links,
    h('input', { placeholder: 'Go to path', 'aria-label': 'Go to path', spellcheck: 'false', keydown: go }));
}
