// Every prover, a page at a time.

import { every, read } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, percent, plural, slotsInUse, speed, variant } from '../lib/format.js';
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

/** For each order: its button, and the figure of which the highest comes first. */
const ORDERS = new Map([
  ['earned', ['Earned', prover => prover.tally.rewards]],
  ['stake', ['Stake', prover => prover.stake]],
  ['speed', ['Speed', prover => 1 / Math.max(1, recordOf(prover)?.pace ?? Infinity)]],
  ['lost', ['Lost', prover => prover.tally.slashed]],
]);
/** The API lists by address alone, so any other order reads every prover, up to this many, and less often. */
const [MOST_SORTED, SORTED_MS] = [5000, 15000];

export async function proversPage({ from, by }, { signal, draw }) {
  const [title, figure] = ORDERS.get(by) ?? [];
  await every(figure ? SORTED_MS : 2000, signal, async () => {
    const { provers, next, total } = figure ? await highest(figure, signal) : await read('provers', { from, limit: PAGE });
    const nothing = from ? empty('No address comes that late') : empty('No provers yet', 'Join with `coppice prover run`.');
    const lead = figure
      ? `The top ${provers.length} by “${title}”, of ${next ? `the first ${count(MOST_SORTED)} addresses among ` : ''}${plural(total, 'prover')}.`
      : `${plural(total, 'prover')}, in order of address. Search for the start of one to jump there.`;
    const orders = [...ORDERS].map(([key, [text]]) => [text, key !== by && withQuery({ by: key })]);
    draw('Provers',
      heading({ title: 'Provers', lead, action: pager(['Address', figure && '#/provers'], ...orders) }),
      h('section.card', {}, provers.length ? list(provers) : nothing),
      !figure && pager(['First', from && '#/provers'], ['Next', next && withQuery({ from: next })]));
  });
}

/** A page of the provers with the highest `figure`. It has a `next` if some were not read. */
async function highest(figure, signal) {
  const all = [];
  let page;
  do {
    page = await read('provers', { from: page?.next });
    all.push(...page.provers);
  } while (page.next && all.length < MOST_SORTED && !signal.aborted);
  return { ...page, provers: all.sort((a, b) => figure(b) - figure(a)).slice(0, PAGE) };
}

/** A prover's record in the first proof system in which it has delivered. */
const recordOf = prover => prover.performance.find(it => it.pace !== null);

const measured = cell => prover => {
  const performance = recordOf(prover);
  return performance ? cell(performance) : muted('–');
};

const list = provers => table(provers, [
  ['Prover', prover => proverLink(prover.address)],
  ['Standing', prover => state(STANDINGS[variant(prover.standing, 'STANDING')])],
  ['Slots', prover => slotsInUse(prover.busy_slots, prover.slots), 'number wide'],
  ['Speed', measured(it => speed(it.pace)), 'number wide'],
  ['Reliability', measured(it => percent(it.reliability / 1000)), 'number wide'],
  ['Stake', prover => count(prover.stake), 'number wide'],
  ['Earned', prover => count(prover.tally.rewards), 'number'],
  ['Lost', ({ tally }) => (tally.slashed === '0' ? muted('–') : h('span.loss', {}, count(tally.slashed))), 'number wide'],
]);
