// The network at a glance: are batches on time, is there room, and who has been slashed.

import { every, inBackground, read, untilChanged } from '../lib/api.js';
import { assess, batchesAtRisk, latestBatches } from '../lib/batches.js';
import { h } from '../lib/dom.js';
import { count, money, percent, plural } from '../lib/format.js';
import { to } from '../lib/links.js';
import { amendmentsOf, amendmentTable } from '../parts/amendments.js';
import { BATCH_STATES, deadlineChart, progress, timing } from '../parts/batches.js';
import { bridgeCard, hasBridge } from '../parts/bridge.js';
import { card, figures, heading, link, meter } from '../parts/layout.js';
import { badge, mark } from '../parts/marks.js';
import { batchLink, name, rollupLink } from '../parts/names.js';
import { slashTable } from '../parts/slashes.js';
import { empty } from '../parts/states.js';
import { readCluster } from './cluster.js';
import { backlogOf, termsOf } from './rollups.js';

const [ROLLUPS, COLUMNS, ROWS, SLASHES] = [6, 24, 4, 6];
/** How often the rules are read again. */
const RULES_MS = 10000;
/** The same for the coordinators. A silent one makes that read slow. */
const CLUSTER_MS = 3000;

export async function overviewPage(_, { signal, draw }) {
  const latest = latestBatches(COLUMNS);
  const recentSlashes = untilChanged(() => read('slashes', { limit: SLASHES }));
  const rules = untilChanged(() => read('rules'));
  const [network, firstCluster] = await Promise.all([read('network'), readCluster()]);
  const laterCluster = inBackground(readCluster);
  // By rollup: its latest batch, and the reader of its quote.
  const [records, quotes] = [new Map(), new Map()];
  await every(1000, signal, async () => {
    const [market, { rollups }, statusesAtRisk] = await Promise.all([read('market'), read('rollups'), batchesAtRisk()]);
    const atRisk = statusesAtRisk.map(status => assess(status, market.time));
    const troubled = new Set(atRisk.map(batch => batch.id.rollup));
    const isTroubled = rollup => troubled.has(rollup.registration.name);
    const shown = rollups
      .toSorted((a, b) => isTroubled(b) - isTroubled(a) || urgency(b) - urgency(a) || b.next_sequence - a.next_sequence)
      .slice(0, ROLLUPS);
    const survey = async rollup => {
      const statuses = await withOldestOpen(rollup, await latest(rollup));
      const { name: key } = rollup.registration;
      if (!quotes.has(key)) quotes.set(key, inBackground(() => quoteLikeLatest(key, records.get(key))));
      if (statuses.length) records.set(key, statuses[0].record);
      const quote = statuses.length ? quotes.get(key)(`${rollup.next_sequence} ${Math.floor(market.lease_time / RULES_MS)}`) : null;
      return { rollup, quote, batches: statuses.map(status => assess(status, market.time)) };
    };
    const [rulebook, { slashes }, bridge, ...surveys] = await Promise.all([
      rules(Math.floor(market.lease_time / RULES_MS)),
      recentSlashes(market.supply.burnt),
      hasBridge(network) && read('bridge'),
      ...rollups.filter(rollup => shown.includes(rollup)).map(survey),
    ]);
    const cluster = laterCluster(Math.floor(market.lease_time / CLUSTER_MS)) ?? firstCluster;
    const coming = amendmentsOf(rulebook).filter(amendment => amendment.isOpen);
    draw('Overview',
      heading({ title: ['Overview of ', name(networkName(network))], ...verdict(market.headroom, rulebook, cluster, [...atRisk, ...surveys.flatMap(it => it.batches)]) }),
      capacity(market),
      coming.length > 0 && card('Coming amendments', link('#/rules', 'All rules'), amendmentTable(coming)),
      surveys.length
        ? h('div.tiles', {}, surveys.map(tile))
        : h('section.card', {}, empty('No rollups yet', 'Register one with `coppice rollup register NAME`.')),
      rollups.length > ROLLUPS && h('p.more', {}, link('#/rollups', 'All rollups')),
      bridge && bridgeCard(bridge, market),
      card('Recent slashes', slashes.length > 0 && link('#/slashes', 'All slashes'),
        slashes.length ? slashTable(slashes, market.time) : empty('Nobody has been slashed')));
  });
}

/** What a batch of the same size as the one with this `record` would get now. */
const quoteLikeLatest = (rollup, { data, admission }) =>
  read('rollups/{rollup}/quote', { rollup, data_bytes: data.size, leaf_count: Number(admission.leaves) || null });

function cost({ likely_cost, fee, handling_fee }) {
  const [likely, most] = [likely_cost, fee].map(it => BigInt(it) + BigInt(handling_fee));
  return h('p.nothing.cost', {}, `A batch like its latest would now cost about ${money(likely)}, and ${count(most)} at most.`);
}

/** The genesis file is TOML, and its first `name` is the network's. */
const networkName = ({ genesis }) => genesis.match(/^name = (["']+)(.*)\1$/m)?.[2] || 'the network';

/** A rollup that is keeping up has a few batches open or none, and should keep its place either way. */
const urgency = rollup => Math.floor(backlogOf(rollup) / ROWS);

/** A long backlog hides the batch that matters most, which is its oldest. */
async function withOldestOpen(rollup, statuses) {
  if (backlogOf(rollup) <= COLUMNS) return statuses;
  const oldest = await read('batches/{rollup}/{sequence}', { rollup: rollup.registration.name, sequence: rollup.next_final });
  return [...statuses.slice(0, -1), oldest];
}

function verdict(headroom, { systems }, { voters, serving }, batches) {
  const [late, atRisk] = [batches.find(batch => batch.state === 'late'), batches.find(batch => batch.isAtRisk)];
  const say = (text, tone, lead) => ({ badge: badge([text, tone]), lead });
  const suspended = systems.find(system => system.is_suspended && !system.is_retired);
  if (suspended) return say('Suspended', 'forged', ['The coordinators have suspended the proof system ', link('#/rules', suspended.name), ', so its batches wait.']);
  if (headroom.provers === '0') return say('No provers', 'stalled', 'Nothing can be proved until one joins.');
  const failing = batches.find(batch => batch.state === 'failing');
  if (failing) return say('Failing', 'forged', ['Some batches have a job that no prover can prove, such as ', batchLink(failing.id), '.']);
  if (late) return say('Late', 'forged', ['Some open batches have missed their deadlines, such as ', batchLink(late.id), '.']);
  if (atRisk) return say('At risk', 'stalled', ['At the present pace, some batches will miss their deadlines, such as ', batchLink(atRisk.id), '.']);
  if (serving < voters.length) return say('Degraded', 'stalled', ['Only ', link('#/cluster', `${serving} of ${voters.length} coordinators`), ' are serving. No batch is at risk so far.']);
  if (headroom.open_batches === '0') return say('Idle', 'idle', 'Every batch is final.');
  return say('On time', 'proved', 'Every rollup is on course for its deadlines.');
}

function capacity({ headroom: { provers, slots, busy_slots, waiting_jobs, open_batches }, supply, price }) {
  const load = Number(busy_slots) / Number(slots) || 0;
  return figures(
    ['Load', [percent(load), meter(load, 'working')], `${count(busy_slots)} of ${plural(slots, 'slot')} busy`],
    ['Provers', count(provers), link('#/provers', 'ready or at work')],
    ['Backlog', plural(open_batches, 'batch', 'batches'), `${plural(waiting_jobs, 'job')} without a prover`],
    ['Price', money(price), link('#/rules', 'for a second of work')],
    ['In escrow', count(supply.escrowed), `${money(supply.burnt)} burnt so far`]);
}

function tile({ rollup, quote, batches }) {
  const { name, backlog_limit } = { ...rollup.registration, ...termsOf(rollup) };
  const aside = `backlog ${count(backlogOf(rollup))} of ${count(backlog_limit)}`;
  if (!batches.length) return card(rollupLink(name), aside, empty('No batches yet', 'Submit one with `coppice batch submit FILE`.'));
  const open = batches.filter(batch => !batch.isFinal);
  const row = batch => h('a', { href: to.batch(batch.id), title: BATCH_STATES[batch.state][0] },
    mark(BATCH_STATES[batch.state][1]), h('b', {}, `#${batch.id.sequence}`), progress(batch), h('span', {}, timing(batch)));
  return card(rollupLink(name), aside,
    deadlineChart(batches, COLUMNS),
    h('div.batch-rows', {}, (open.length > ROWS ? open.slice(-ROWS) : batches.slice(0, ROWS)).map(row)),
    quote && cost(quote));
}
