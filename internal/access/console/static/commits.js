// The log, and one commit.

import { call } from './api.js';
import { fileDiff } from './diff.js';
import { eventually, h, link, more, name, note, table } from './dom.js';
import { clock, count, moment, number } from './format.js';
import { pathBar } from './paths.js';

export async function recentCommits() {
  const { commits } = await log({ limit: 10 });
  return listing(commits);
}

export async function logPage({ path = '' }) {
  const from = async until => {
    const { commits, next } = await log({ path, until, limit: 50 });
    return [listing(commits), next && more('Older commits', () => from(next))];
  };
  return h('section', pathBar('commits', { path }, link('files', { path }, 'Browse')), eventually(from()));
}

// log passes over empty pages, within reason.
async function log(request) {
  for (let tries = 1; ; tries++) {
    const { commits = [], next } = await call('log', request);
    if (commits.length > 0 || !next || tries === 10) return { commits, next };
    request = { ...request, until: next };
  }
}

const subject = commit => commit.message?.trim().split('\n', 1)[0].slice(0, 200) || '(no message)';

// The cluster vouches for an identity, so it comes first. An author is only the client's word.
const maker = ({ identity, author = '' }) => identity ? [h('strong', name(identity)), ' ', name(author)] : name(author);

// where is the deepest path that holds all of a commit's changes.
function where({ changes = [] }) {
  let common = changes[0]?.path ?? '';
  for (const { path } of changes) {
    while (common && !`${path}/`.startsWith(`${common}/`)) common = common.slice(0, Math.max(common.lastIndexOf('/'), 0));
  }
  return common || '/';
}

function listing(commits) {
  if (commits.length === 0) return note('No commits, as far back as the cluster keeps them.');
  return h('div.log', table(['Message', 'Where', 'By', '>Paths', '>Time'], commits.map(c => [
    link('commit', { txn: c.txn }, name(subject(c))), h('div.tail.quiet', name(where(c))), maker(c), number(c.changes?.length), clock(c.at),
  ])));
}

export async function commitPage({ txn = '' }) {
  const { commits: [commit] } = await call('log', { txn });
  const { at, message = '', changes = [] } = commit;
  return [
    h('section.commit',
      h('h1', name(subject(commit))),
      message.trim() !== subject(commit) && message && h('pre', message),
      h('p.quiet', maker(commit), ` · ${moment(at)} · ${count(changes.length, 'path')} · `, h('code', commit.txn), ' · ',
        link('files', { at }, 'Browse the tree as it left it'))),
    changesFrom(0, changes, at),
  ];
}

// A commit may change 100,000 paths, so they come a page at a time, and only the first few are read unasked.
function changesFrom(start, changes, at) {
  const end = start + 200, unfolded = 10;
  return [
    changes.slice(start, end).map((c, i) => change(c, at, start + i < unfolded)),
    end < changes.length && more(`${number(changes.length - end)} more`, async () => changesFrom(end, changes, at)),
  ];
}

function change({ path, effect, kind, was }, at, open) {
  const heading = [h(`span.effect.${!kind ? 'bad' : !was ? 'good' : 'quiet'}`, effect), name(path)];
  if (![kind, was].some(k => k === 'FILE' || k === 'SYMLINK')) return h('div.change', h('p', heading, '/'));
  const details = h('details.change', { open }, h('summary', heading, kind && link('files', { path, at }, 'View')));
  details.addEventListener('toggle', () => details.append(eventually(fileDiff(path, at))), { once: true });
  return details;
}
