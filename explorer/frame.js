// What surrounds every page: the sections, the search box, the theme and the state of the line.

import { read } from './lib/api.js';
import { h, patch } from './lib/dom.js';
import { forgetEra } from './lib/era.js';
import { timeOfDay } from './lib/format.js';
import { explorerOf, searchFor } from './lib/links.js';

const SECTIONS = { Overview: '', Rollups: 'rollups', Provers: 'provers', Slashes: 'slashes', Rules: 'rules', Cluster: 'cluster' };
const part = id => document.getElementById(id);

let heardAt = null;
/** Learnt while this coordinator is well, to be offered when it is not. */
let otherMembers = null;

export function setUpFrame() {
  const root = document.documentElement;
  if (localStorage.theme) root.dataset.theme = localStorage.theme;
  part('theme').onclick = () => {
    const preferred = matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light';
    root.dataset.theme = localStorage.theme = (root.dataset.theme ?? preferred) === 'dark' ? 'light' : 'dark';
  };

  const box = part('search').elements.text;
  // A phone has room for one word.
  if (matchMedia('(min-width: 641px)').matches) box.placeholder = 'Search: address, rollup, tern/12';
  part('search').onsubmit = event => {
    event.preventDefault();
    if (box.value) location.hash = searchFor(box.value);
    box.value = '';
    box.blur();
  };
  addEventListener('keydown', event => {
    if (event.key !== '/' || event.target === box) return;
    event.preventDefault();
    box.focus();
  });
}

export function showSection(current) {
  const link = ([name, path]) => h('a', { href: `#/${path}`, 'aria-current': name === current && 'page' }, name);
  patch(part('sections'), Object.entries(SECTIONS).map(link));
}

/** Shows that the coordinator has just answered, or the `failure` with which it has not. */
export function showConnection(failure) {
  document.body.classList.toggle('offline', Boolean(failure));
  patch(part('pulse'), [h('span', {}, failure ? 'Reconnecting' : 'Live')]);
  patch(part('notice'), failure ? [outage(failure)] : []);
  if (failure) return;
  heardAt = Date.now();
  if (!otherMembers) learnMembers();
}

async function learnMembers() {
  otherMembers = [];
  const cluster = await read('cluster').catch(() => null);
  otherMembers = cluster?.members.map(it => it.member).filter(it => it.address !== cluster.seen_by);
}

function outage(failure) {
  const others = (otherMembers ?? []).map(explorerOf);
  return h('p', { role: 'alert' },
    h('strong', {}, failure.code === 'unreachable' ? 'This coordinator is not answering.' : 'This coordinator cannot serve just now.'),
    heardAt ? ` This is how things stood at ${timeOfDay(heardAt)}.` : '',
    ' The page will carry on by itself',
    others.length ? [', or try ', others.map((url, i) => [i ? ', ' : '', h('a', { href: url + location.hash }, url.host)])] : '',
    '.',
    failure.isOutdated ? [
      ' It has other members than this browser last saw, so it may be behind, or restored from a backup. Only if the coordinators have announced a rollback: ',
      h('button.button', { onclick: forgetEra }, 'Accept the rollback'),
    ] : '');
}
