// The file browser. Each page shows one snapshot: the present, unless the address has an "at".

import { call, read } from './api.js';
import { eventually, h, link, more, name, note, table } from './dom.js';
import { moment, size } from './format.js';
import { pathBar } from './paths.js';
import { decode, hexDump, line, lines, paged } from './text.js';

const pageNames = 500, mostBytes = 1 << 20, mostBinaryBytes = 512;

export async function filesPage({ path = '', at }) {
  const past = at && h('span.pill.warn', `As of ${moment(at)} · `, link('files', { path }, 'show the present'));
  return h('section', pathBar('files', { path, at }, past, link('commits', { path }, 'History')), eventually(contents(path, at)));
}

async function contents(path, at) {
  const snapshot = at ?? (await call('begin')).snapshot;
  const load = (text, after) => names({ path, snapshot, after, detail: 'ENTRIES' }, text);
  const first = await load('');
  if (first.kind === 'DIR') return directory(first, load, at);
  return first.kind ? file(await read(path, snapshot, mostBytes)) : note('Nothing is at this path.');
}

const baseName = item => item.path.slice(item.path.lastIndexOf('/') + 1);

// names gathers a page of the names that contain text, from at most 200,000. An answer of List ends with its shard, however short.
async function names(request, text) {
  const page = { items: [], next: request.after };
  for (let calls = 0; calls < 40; calls++) {
    const { kind, items = [], next } = await call('list', { ...request, after: page.next, limit: text ? 5000 : pageNames - page.items.length });
    page.items.push(...items.filter(item => baseName(item).includes(text)));
    page.kind ??= kind;
    page.next = next;
    if (!next || page.items.length >= pageNames) break;
  }
  return page;
}

function directory(first, load, at) {
  const listing = (text, { items, next }) => [
    items.length > 0 ? h('div.listing', table(['Name', '>Size', '>Changed'], items.map(item => row(item, at)))) : !next && note('No names here.'),
    next && more('More names', async () => listing(text, await load(text, next))),
  ];
  const results = h('div', listing('', first));
  const change = ({ target: { value } }) => results.replaceChildren(eventually(load(value).then(page => listing(value, page))));
  return [first.next && h('input.filter', { placeholder: 'Find names that contain…', 'aria-label': 'Find names', change }), results];
}

const lastChange = ({ txn, version }) => txn && link('commit', { txn }, moment(version));

function row(item, at) {
  const { entry = {}, path } = item;
  const label = link('files', { path, at }, name(baseName(item)), entry.kind === 'DIR' && '/');
  return [label, entry.kind === 'DIR' ? '' : entry.kind === 'SYMLINK' ? 'link' : size(entry.size), lastChange(entry)];
}

function file({ entry, bytes, whole, binary }) {
  if (entry.kind === 'SYMLINK') return h('p.note', 'A symbolic link to ', name(decode(bytes)));
  const traits = [size(entry.size), binary && 'binary', entry.executable && 'executable'].filter(Boolean).join(' · ');
  const shown = binary ? bytes.slice(0, mostBinaryBytes) : bytes;
  return [
    h('p.quiet.traits', `${traits} · changed `, lastChange(entry),
      (!whole || shown.length < bytes.length) && ` · only the first ${size(shown.length)} is shown; mews cat has it all`),
    binary ? hexDump(shown) : paged(lines(shown), (bytes, i) => h('div.line', h('i', `${i + 1}`), h('code', line(bytes)))),
  ];
}
