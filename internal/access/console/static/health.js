// What Status says: the cluster in a line, what needs a person, and the nodes by zone.

import { h, name, table } from './dom.js';
import { count, number, size } from './format.js';

// A zone with more nodes than this shows each as a square, and in words only those that are not simply up.
const mostRows = 8;

const stateOf = node => node.up ? (node.draining ? 'draining' : 'up') : node.lost ? 'lost' : 'down';

export function health({ nodes = [], shards = [] }) {
  const down = nodes.filter(n => !n.up).length;
  const unavailable = shards.filter(s => s.unavailable).length, thin = shards.filter(s => s.under_replicated).length;
  const troubles = [
    unavailable && `${count(unavailable, 'shard')} unavailable`,
    down && `${count(down, 'node')} down`,
    thin && `${count(thin, 'shard')} short of replicas`,
  ].filter(Boolean);
  return [
    h('span.quiet', `${count(nodes.length, 'node')} · ${count(shards.length, 'shard')}`),
    h(`span.pill.${unavailable ? 'bad' : troubles.length ? 'warn' : 'good'}`, troubles.join(' · ') || 'Healthy'),
  ];
}

export function alerts({ advice = [] }) {
  return advice.length > 0 && h('div.alert.warn', h('strong', 'Needs attention'), h('ul', advice.map(line => h('li', line))));
}

// silence is for when this node gives no status. It offers a node of each zone that was last seen up.
export function silence(error, last) {
  const others = (last?.status.nodes ?? []).filter(n => n.up && n.addr !== location.host);
  const offers = [...Map.groupBy(others, n => n.zone).values()].map(([n]) => [' ', h('a', { href: `//${n.addr}/${location.hash}` }, name(n.name))]);
  return h('div.alert.bad', h('strong', error.message),
    h('p', last && `The nodes are shown as they were at ${last.at.toLocaleTimeString('en-GB')}. `, 'Trying again.',
      offers.length > 0 && [' Every node has this console:', offers]));
}

export function zones({ nodes = [] }) {
  const order = new Intl.Collator('en', { numeric: true }).compare;
  const sorted = nodes.toSorted((a, b) => order(a.zone, b.zone) || order(a.name, b.name));
  return h('div.zones', [...Map.groupBy(sorted, n => n.zone)].map(([name, members]) => zone(name, members)));
}

function zone(zoneName, nodes) {
  const crowded = nodes.length > mostRows;
  const listed = crowded ? nodes.filter(n => stateOf(n) !== 'up') : nodes;
  return h('div.zone',
    h('h3', h('span', 'Zone ', name(zoneName)), h('span.quiet', `${nodes.filter(n => n.up).length} of ${nodes.length} up`)),
    crowded && h('div.squares', nodes.map(square)),
    listed.length > 0 && table(['Node', '>Leads', '>Keys/s', '>Disk'], listed.slice(0, mostRows).map(row)),
    listed.length > mostRows && h('p.quiet', `and ${number(listed.length - mostRows)} more`));
}

const leads = node => `${number(node.leaders)} of ${number(node.replicas)}`;

function row(node) {
  const state = stateOf(node);
  const label = h(`span.node.${state}`, { title: node.addr }, name(node.name), state !== 'up' && ` ${state}`);
  return node.up ? [label, leads(node), number(Math.round(node.load ?? 0)), size(node.disk_bytes)] : [label, '–', '–', '–'];
}

function square(node) {
  const figures = node.up ? `\nleads ${leads(node)} shards, ${number(node.load)} keys/s, ${size(node.disk_bytes)} on disk` : '';
  return h(`i.${stateOf(node)}`, { title: `${node.name} (${node.addr}) is ${stateOf(node)}${figures}` });
}
