// Every prover, a page at a time.

import { every, read } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, percent, plural, speed, variant } from '../lib/format.js';
import { withQuery } from '../lib/links.js';
import { heading, muted, pager, table } from '../parts/layout.js';
import { state } from '../parts/marks.js';
import { proverLink } from '../parts/names.js';
import { empty } from '../parts/states.js';

const PAGE = 50;
const STANDINGS = {
  ready: ['Ready', 'proved'],
  busy: ['Busy', 'working'],
  stopped: ['Stopped', 'idle'],
  paused: ['Paused', 'stalled'],
  short_of_stake: ['Short of stake', 'stalled'],
};

export async function proversPage({ from }, { signal, draw }) {
  await every(2000, signal, async () => {
    const { provers, next, total } = await read('provers', { from, limit: PAGE });
    const nothing = from ? empty('No address comes that late') : empty('No provers yet', 'Join with `coppice prover run`.');
    draw('Provers',
      heading({ title: 'Provers', lead: `${plural(total, 'prover')}, in order of address. Search for the start of one to jump there.` }),
      h('section.card', {}, provers.length ? list(provers) : nothing),
      pager(['First', from && '#/provers'], ['Next', next && withQuery({ from: next })]));
  });
}

/** A cell about the first proof system in which a prover has delivered. */
const measured = cell => prover => {
  const performance = prover.performance.find(it => it.pace !== null);
  return performance ? cell(performance) : muted('–');
};

const list = provers => table(provers, [
  ['Prover', prover => proverLink(prover.address)],
  ['Standing', prover => state(STANDINGS[variant(prover.standing, 'STANDING')])],
  ['Slots', prover => `${prover.busy_slots} of ${prover.slots}`, 'number wide'],
  ['Speed', measured(it => speed(it.pace)), 'number wide'],
  ['Reliability', measured(it => percent(it.reliability / 1000)), 'number wide'],
  ['Stake', prover => count(prover.stake), 'number wide'],
  ['Earned', prover => count(prover.tally.rewards), 'number'],
  ['Lost', ({ tally }) => (tally.slashed === '0' ? muted('–') : h('span.loss', {}, count(tally.slashed))), 'number wide'],
]);
