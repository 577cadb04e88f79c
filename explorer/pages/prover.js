// One account: its rollups, its stake, its record, every movement of its money, and why it has work or none.

import { checksummed } from '../lib/address.js';
import { every, inBackground, read, untilChanged } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { ago, count, length, moment, percent, plural, shorten, slotsInUse, speed, variant } from '../lib/format.js';
import { to, withQuery } from '../lib/links.js';
import { earningsCard, latestRewards } from '../parts/earnings.js';
import { card, facts, figures, heading, link, meter, muted, pager, table } from '../parts/layout.js';
import { mark, state } from '../parts/marks.js';
import { batchLink, hex, jobLink, longHex, name, proverLink, rollupLink } from '../parts/names.js';
import { slashTable } from '../parts/slashes.js';
import { empty, prose } from '../parts/states.js';
import { backlogOf, rollupsWhere } from './rollups.js';

/** How often the account's rollups and the chart of its rewards are read again. */
const SURVEY_MS = 20000;
const [ENTRIES, SLASHES, JOBS] = [15, 5, 8];
const OUTLOOKS = {
  not_started: ['Not started', 'idle'],
  short_of_stake: ['Getting no work: short of stake', 'stalled'],
  stopped: ['Getting no work: stopped', 'idle'],
  paused: ['Getting no work: paused', 'stalled'],
  no_demand: ['Ready, with nothing to prove', 'idle'],
  held_back: ['Waiting for the coordinators', 'stalled'],
  distrusted: ['Getting little work: recent misses', 'stalled'],
  outpaced: ['Getting less work: slower than most', 'idle'],
  kept_free: ['Kept free for short windows', 'idle'],
  on_trial: ['Waiting for its first job', 'working'],
  in_reserve: ['Getting work: kept in reserve', 'proved'],
  in_line: ['Getting work', 'proved'],
  busy: ['Working in every slot', 'working'],
};

export async function proverPage({ address: given, before }, { signal, draw }) {
  const address = given.toLowerCase();
  const entries = untilChanged(() => read('ledger/recent', { account: address, before, limit: ENTRIES }));
  const slashes = untilChanged(() => read('slashes', { account: address, limit: SLASHES }));
  const operated = untilChanged(() => rollupsWhere(rollup => rollup.operator === address, signal));
  const earned = inBackground(() => latestRewards(address));
  await every(1000, signal, async () => {
    const [report, { time }] = await Promise.all([read('provers/{address}/report', { address: given }), read('market')]);
    const { account, prover } = report;
    const money = [account.next_nonce, account.balance, account.stake, account.unbonding].join();
    const survey = Math.floor(report.lease_time / SURVEY_MS);
    const rewards = prover && earned(survey);
    const [ledger, slashed, rollups] = await Promise.all([entries(money), slashes(prover?.tally.slashed), operated(survey)]);
    const isStaker = Boolean(prover) || account.stake !== '0' || account.unbonding !== '0';
    const [role, ...trail] = prover ? ['Prover ', link('#/provers', 'Provers')] : rollups.length ? ['Operator ', link('#/rollups', 'Rollups')] : ['Account '];
    draw(shorten(checksummed(address)),
      heading({ trail, title: [role, hex(address)], lead: longHex(address) }),
      (prover || account.stake !== '0') && outlook(report),
      isStaker ? summary(report) : figures(balance(account)),
      rewards && earningsCard(rewards, Number(time)),
      report.machines.some(machine => machine.name) && machines(report),
      h('div.split', {},
        h('div.stack', {},
          card(prover ? 'Earnings and payments' : 'Payments', null,
            ledger.entries.length ? entryTable(ledger.entries, address, time) : empty('No money has moved')),
          pager(['Newest', before && to.prover(address)], ['Older', ledger.next && withQuery({ before: ledger.next })])),
        h('div.stack', {}, rollups.length > 0 && rollupCard(rollups), prover && [record(report), jobs(report), slashCard(slashed, address, time)])));
  });
}

function outlook(report) {
  const [title, tone] = OUTLOOKS[variant(report.outlook, 'OUTLOOK')];
  return h('section.callout', { class: tone }, mark(tone), h('div', {}, h('h2', {}, title), explanation(report)));
}

/** A farm's own explanation names each outlook by its code, so its machines are grouped here, the best first. */
function explanation({ explanation: text, machines: all }) {
  if (all.length < 2) return h('p', {}, prose(text));
  const groups = Object.groupBy(all, it => variant(it.outlook, 'OUTLOOK'));
  return Object.keys(OUTLOOKS).toReversed().filter(key => groups[key]).map(key => {
    const [first] = groups[key];
    return h('p', {}, h('b', {}, `${groups[key].length} of ${all.length} machines`), ', such as ',
      first.name ? name(first.name) : 'the one with no name', '. ', prose(first.explanation));
  });
}

function summary({ account, prover }) {
  const leaving = `${count(account.unbonding)} unbonding until ${moment(account.withdrawable_at)}`;
  const { won = 0, expired = 0, forged = 0, rewards = 0, slashed = 0 } = prover?.tally ?? {};
  return figures(
    ['Stake', count(account.stake), account.unbonding === '0' ? `${count(account.bonded)} locked in bonds` : leaving],
    ['Earned', count(rewards), `for ${plural(won, 'job')}`],
    ['Lost', count(slashed), `${plural(expired, 'expiry', 'expiries')}, ${plural(forged, 'forgery', 'forgeries')}`],
    balance(account));
}

const balance = ({ balance: amount, hot_key, other_hot_keys: others }) =>
  ['Balance', count(amount), hot_key ? ['hot key ', hex(hot_key), others.length ? ` and ${others.length} more` : ''] : 'units, free to spend'];

const rollupCard = rollups => card('Rollups', null, table(rollups, [
  ['Rollup', rollup => rollupLink(rollup.registration.name), 'wraps'],
  ['Final batches', rollup => count(rollup.next_final), 'number'],
  ['Backlog', rollup => count(backlogOf(rollup)), 'number'],
]));

function machines({ machines: all }) {
  const each = cell => ({ performance }) => performance.map(cell).join(', ');
  return card('Machines', `${plural(all.length, 'machine')} under one stake`, table(all, [
    ['Name', it => (it.name ? name(it.name) : muted('no name')), 'breaks'],
    ['Outlook', it => state(OUTLOOKS[variant(it.outlook, 'OUTLOOK')]), 'wraps'],
    ['Slots in use', it => slotsInUse(it.busy_slots, it.slots), 'number'],
    ['Speed', each(it => (it.pace === null ? '–' : speed(it.pace))), 'number wide'],
    ['Reliability', each(it => percent(it.reliability / 1000)), 'number wide'],
    ['Earned', it => count(it.tally.rewards), 'number wide'],
    ['Lost', it => count(it.tally.slashed), 'number wide'],
  ]));
}

function record({ performance }) {
  const system = ({ system: systemName, pace, usual_pace, reliability }) => facts(
    ['Proof system', name(systemName)],
    ['Speed', pace === null ? muted('not measured yet') : [speed(pace), usual_pace && muted(` against the usual ${speed(usual_pace)}`)]],
    ['Reliability', h('span.gauge', {}, meter(reliability / 1000, reliability < 650 ? 'stalled' : 'proved'), percent(reliability / 1000))]);
  return card('Record', 'As the market measured it', performance.length ? performance.map(system) : empty('It runs no proof system'));
}

function jobs({ prover: { assignments, slots }, lease_time }) {
  const expiry = ({ expires_at }) => (expires_at === null ? state(['Offered', 'working']) : length(expires_at - lease_time));
  return card('In hand', `Slots in use: ${slotsInUse(assignments.reduce((sum, it) => sum + (it.span?.slots ?? 1), 0), slots)}`, assignments.length
    ? table(assignments.slice(0, JOBS), [
      ['Job', it => [jobLink(it.lease.job), it.span && muted(` and ${plural(it.span.jobs.length - 1, 'job')} under it`)]],
      ['Bond', it => count(it.bond), 'number wide'],
      ['Expires in', expiry, 'number'],
    ])
    : h('p.nothing', {}, 'No job just now.'));
}

const slashCard = ({ slashes, next }, address, now) =>
  card('Slashes', next && link(`#/slashes?account=${checksummed(address)}`, 'All of them'),
    slashes.length ? h('div.compact', {}, slashTable(slashes, now, { ofOneProver: true })) : h('p.nothing', {}, 'It has never been slashed.'));

function entryTable(entries, address, now) {
  const isOwn = pot => [pot.balance, pot.stake, pot.unbonding].includes(address);
  const amount = ({ from, to: into, amount: moved }) => {
    if (isOwn(from) && isOwn(into)) return muted(count(moved));
    return isOwn(into) ? h('span.gain', {}, `+${count(moved)}`) : h('span.loss', {}, `−${count(moved)}`);
  };
  return table(entries, [
    ['For', entry => purpose(entry, address), 'wraps'],
    ['When', entry => muted(entry.reason.genesis ? 'at the genesis' : ago(entry.corrected_time ?? entry.time, now)), 'number wide'],
    ['Amount', amount, 'number'],
  ]);
}

function purpose({ reason, from, to: into }, address) {
  const [[kind, detail]] = Object.entries(reason);
  switch (kind) {
    case 'reward': return ['Won ', jobLink(detail.job)];
    case 'slash': return [link(to.slash(detail), 'Slashed'), ' over ', jobLink(detail.job)];
    case 'fee': return ['Fee for ', batchLink(into.escrow)];
    case 'program_fee': return ['Fee for a program'];
    case 'handling_fee': return ['Handling fee for ', batchLink(detail)];
    case 'refund': return ['Refund from ', batchLink(from.escrow)];
    case 'registration': return ['Registered ', rollupLink(detail)];
    case 'deposit': return `Deposit ${count(detail)} on Ethereum`;
    case 'cash_out': return ['Cashed out to ', hex(into.cashed_out)];
    case 'transfer': return from.balance === address ? ['Paid to ', proverLink(into.balance)] : ['Paid by ', proverLink(from.balance)];
    default: return { genesis: 'Opening balance', faucet: 'Faucet', stake: 'Staked', unbond: 'Began unbonding', withdrawal: 'Withdrew stake', order_fee: 'Order fee' }[kind];
  }
}
