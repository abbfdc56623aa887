// The overview lives as long as the tab, so that its plots keep their history. Every other
// page is built when the address names it: #files?path=a/b, #commits?path=a, #commit?txn=ID.

import { call, poll } from './api.js';
import { commitPage, logPage, recentCommits } from './commits.js';
import { eventually, live, note, update } from './dom.js';
import { filesPage } from './files.js';
import { alerts, health, silence, zones } from './health.js';
import { hotPaths } from './hot.js';
import { plots } from './plots.js';
import { Pulse } from './pulse.js';

const $ = id => document.getElementById(id);
const pages = new Map([['files', filesPage], ['commits', logPage], ['commit', commitPage]]);

function navigate() {
  const [name, query] = location.hash.slice(1).split('?');
  const page = pages.get(name), parameters = Object.fromEntries(new URLSearchParams(query));
  $('overview').hidden = Boolean(page);
  $('page').replaceChildren(page ? eventually(page(parameters)) : '');
  for (const tab of document.querySelectorAll('nav a')) {
    tab.classList.toggle('current', tab.hash.startsWith(`#${page ? name : 'overview'}`));
  }
  scrollTo(0, 0);
}

// What a node said before it fell silent stays on show, greyed, with the way to the other nodes.
function watchHealth() {
  let last;
  poll(async () => {
    try {
      last = { status: await call('status', {}, { seconds: 5 }), at: new Date() };
      update($('health'), health(last.status));
      update($('alerts'), alerts(last.status));
      update($('nodes'), zones(last.status));
      document.body.classList.remove('stale');
    } catch (error) {
      document.body.classList.toggle('stale', !error.forbidden);
      update($('health'));
      update($('alerts'), !error.forbidden && silence(error, last));
      if (error.forbidden || !last) update($('nodes'), note(error));
    }
  });
}

addEventListener('hashchange', navigate);
navigate();
watchHealth();
const pulse = new Pulse();
poll(live($('plots'), async () => plots(pulse.add(await call('pulse')))));
poll(live($('hot'), hotPaths), $('hot'));
poll(live($('recent'), recentCommits), $('recent'));
