// Every rollup, or those whose names match a search.

import { every, read } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, length } from '../lib/format.js';
import { to, withQuery } from '../lib/links.js';
import { heading, pager, table } from '../parts/layout.js';
import { name, proverLink, rollupLink } from '../parts/names.js';
import { empty } from '../parts/states.js';

const PAGE = 50;

export const backlogOf = rollup => Number(rollup.next_sequence) - Number(rollup.next_final);
// The terms of a rollup's next batch.
export const termsOf = ({ registration, versions, next_sequence }) =>
  versions.findLast(version => Number(version.from) <= Number(next_sequence))?.terms ?? { ...registration, ...registration.profile };
const nameOf = rollup => rollup.registration.name;

export async function rollupsPage({ after, find }, { signal, draw }) {
  const isNamed = rollup => nameOf(rollup).toLowerCase().includes(find.toLowerCase());
  await every(2000, signal, async () => {
    const found = find ? await rollupsWhere(isNamed, signal) : (await read('rollups', { after })).rollups;
    if (signal.aborted) return;
    if (find && found.some(rollup => nameOf(rollup) === find)) return location.replace(to.rollup(find));
    const shown = found.slice(0, PAGE);
    const nothing = find
      ? empty('No rollup has such a name', 'Search takes a name, an address or its start, or a batch such as `kestrel/12`.')
      : empty('No rollups yet', 'Register one with `coppice rollup register NAME`.');
    draw('Rollups',
      heading({ title: 'Rollups', lead: find ? ['With “', name(find), '” in their names.'] : 'Each seals batches, and needs a proof of each within its window.' }),
      h('section.card', {}, shown.length ? list(shown) : nothing),
      !find && pager(['First', after && '#/rollups'], ['Next', found.length > PAGE && withQuery({ after: nameOf(shown.at(-1)) })]));
  });
}

/** About a page of the rollups that pass a test. */
export async function rollupsWhere(isWanted, signal) {
  const found = [];
  for (let after; found.length < PAGE && !signal.aborted; ) {
    const { rollups } = await read('rollups', { after });
    if (!rollups.length) break;
    found.push(...rollups.filter(isWanted));
    after = nameOf(rollups.at(-1));
  }
  return found;
}

const list = rollups => table(rollups, [
  ['Rollup', rollup => h('b', {}, rollupLink(nameOf(rollup)))],
  ['Operator', rollup => proverLink(rollup.operator), 'wide'],
  ['Proof system', rollup => name(termsOf(rollup).system), 'wide'],
  ['Window', rollup => length(termsOf(rollup).window), 'number wide'],
  ['Mode', rollup => rollup.registration.thrifty ? 'Thrifty' : 'Hurry', 'wide'],
  ['Final batches', rollup => count(rollup.next_final), 'number'],
  ['Backlog', rollup => `${count(backlogOf(rollup))} of ${count(termsOf(rollup).backlog_limit)}`, 'number'],
]);
