// A prover's rewards over time, as columns.

import { read } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { length, moment, money } from '../lib/format.js';
import { card } from './layout.js';

const COLUMNS = 30;
const PERIODS_MS = [1e4, 6e4, 6e5, 36e5, 216e5, 864e5, 6048e5];
/** A page has 50 entries. For more, there is `coppice ledger totals`. */
const MOST_PAGES = 20;

const timeOf = entry => Number(entry.corrected_time ?? entry.time);

/** An account's latest rewards, newest first. If they are `isCut`, there may be earlier ones. */
export async function latestRewards(account) {
  const rewards = [];
  let before;
  for (let page = 0; page < MOST_PAGES && before !== null; page++) {
    const { entries, next } = await read('ledger/recent', { account, before });
    rewards.push(...entries.filter(entry => entry.reason.reward && entry.to.balance === account));
    before = next;
  }
  return { rewards, isCut: before !== null };
}

export function earningsCard({ rewards, isCut }, now) {
  if (!rewards.length) return null;
  const start = Math.min(...rewards.map(timeOf));
  const period = PERIODS_MS.find(it => (now - start) / it < COLUMNS - 1) ?? PERIODS_MS.at(-1);
  const first = Math.floor(now / period) - COLUMNS + 1;
  const grouped = Map.groupBy(rewards, entry => Math.floor(timeOf(entry) / period) - first);
  const sums = Array.from({ length: COLUMNS }, (_, i) => (grouped.get(i) ?? []).reduce((sum, it) => sum + BigInt(it.amount), 0n));
  const top = sums.reduce((most, sum) => (sum > most ? sum : most));
  const column = (sum, i) => (sum
    ? h('a.proved', { title: `${money(sum)}, from ${moment((first + i) * period)}`, '--height': Number(sum) / Number(top) })
    : h('span', {}));
  return card('Earnings over time', `In each ${length(period)}${isCut ? `, counted since ${moment(start)}` : ''}`,
    h('div.deadlines', {}, h('span.rule', { '--height': 1 }, h('span', {}, money(top))), h('div.columns', {}, sums.map(column))));
}
