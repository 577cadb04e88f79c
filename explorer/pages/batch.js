// One batch: its tree filling in, its countdown, what held it up, and its proof.

import { Failure, follow, pause, read, urlOf } from '../lib/api.js';
import { assess, orphanedBy, rewindsAfter } from '../lib/batches.js';
import { h } from '../lib/dom.js';
import { clock, count, jobName, length, moment, money, plural, size, timeOfDay, variant } from '../lib/format.js';
import { to } from '../lib/links.js';
import { BATCH_STATES, ORPHANED, searchNote, toneOf } from '../parts/batches.js';
import { facts, heading, link, meter } from '../parts/layout.js';
import { badge } from '../parts/marks.js';
import { batchLink, batchName, hex, trailTo } from '../parts/names.js';
import { Crown } from '../tree/crown.js';
import { Tree } from '../tree/model.js';
import { criticalPath, incidents, legend, timeSplit } from '../tree/story.js';

export async function batchPage({ rollup, sequence, epoch }, { signal, draw }) {
  const tree = new Tree();
  const searchOn = rewindsAfter({ rollup, sequence });
  let latest, times, search;
  const redraw = () => draw(`${rollup} #${sequence}`, describe(latest, tree, crown, times, search));
  const crown = new Crown(tree, redraw);
  for await (const update of follow('batches/{rollup}/{sequence}/tree', { rollup, sequence, epoch }, signal)) {
    tree.apply(update);
    if (update.more) continue;
    latest = update;
    // Its number alone is about to mean another batch, to which this page links.
    const { admission, abandonment } = update.status.record;
    if (abandonment && epoch === undefined && !signal.aborted) history.replaceState(null, '', to.batch(admission.batch));
    if (update.status.record.finality && times === undefined) {
      // A coordinator that has restarted since the seal has no times.
      times = await read('batches/{rollup}/{sequence}/times', admission.batch).catch(() => null);
    }
    search ??= await searchOn();
    redraw();
  }
  const { finality, abandonment } = latest?.status.record ?? {};
  if (!finality && !abandonment) throw Failure.unreachable();
  while (search.unsearched !== null && !signal.aborted) {
    [search] = await Promise.all([searchOn(), pause(1000)]);
    redraw();
  }
}

function describe({ status, time, lease_time }, tree, crown, times, search) {
  const batch = assess(status, time);
  const { id, record } = batch;
  const rewinder = orphanedBy(id.sequence, search.rewinds);
  const isOrphaned = rewinder && !batch.isAbandoned;
  return [
    heading({
      trail: trailTo(id).slice(0, -1),
      title: batchName(id),
      badge: [badge(BATCH_STATES[batch.state]), isOrphaned && badge(ORPHANED)],
      lead: isOrphaned ? [batchLink(rewinder), ' starts from an earlier state, so the rollup no longer builds on this batch.'] : searchNote(search),
      action: h('a.button.primary', {
        href: batch.isFinal && urlOf('batches/{rollup}/{sequence}/proof', id),
        download: `${id.rollup}-${id.sequence}.proof`,
        'aria-disabled': !batch.isFinal && 'true',
      }, batch.isFinal ? 'Download the proof' : batch.isAbandoned ? 'No proof' : 'No proof yet'),
    }),
    h('section.card.stage', {},
      h('div.canvas', {}, crown.describe(), legend(tree)),
      h('div.panel', {}, countdown(batch), levels(batch), facts(
        record.label && ['Label', h('span.batch-label', {}, record.label)],
        ['Transactions', `${count(record.transaction_count)} in ${size(record.data.size)}`],
        ['Tree', `${plural(tree.leaves, 'leaf', 'leaves')}, ${plural(tree.jobs.length, 'job')}`],
        ['Sealed', moment(record.sealed_at)],
        ['Deadline', moment(record.admission.deadline)],
        fee(record),
        batch.isAbandoned && record.abandonment.reserved !== '0' && ['In escrow', `up to ${money(record.abandonment.reserved)}, for held leases`],
        ['Handling fee', `${money(record.admission.handling_fee)}, burnt`],
        ['State', [hex(record.admission.start), ' → ', hex(record.admission.end), rewound(id, record.admission.rewind)]]))),
    times && timeSplit(times),
    h('div.split', {}, criticalPath(tree, Number(lease_time), batch), incidents(tree)),
  ];
}

function fee({ admission, finality, abandonment }) {
  if (abandonment) return ['Refunded', `${count(abandonment.refund)} of ${money(admission.fee)}`];
  if (finality) return ['Paid', money(BigInt(admission.fee) - BigInt(finality.refund))];
  return ['In escrow', `up to ${money(admission.fee)}`];
}

function rewound({ rollup }, rewind) {
  if (!rewind) return null;
  if (rewind.after === null) return ', rewound to the state at registration';
  return [', rewound to the state after ', link(to.batch({ rollup, sequence: rewind.after }), `#${rewind.after}`)];
}

function countdown(batch) {
  const { isFinal, isAbandoned, taken, left, window } = batch;
  return h('div.countdown', { role: 'timer' },
    h('p.caption', {}, isFinal ? 'Final after' : isAbandoned ? 'Abandoned after' : left < 0 ? 'Past its deadline by' : 'Time to the deadline'),
    h('p.digits', {}, clock(isFinal || isAbandoned ? taken : left)),
    meter(taken / window, toneOf(batch)),
    h('p.note', {}, forecast(batch), objectionNote(batch)));
}

function forecast({ id, isFinal, isAbandoned, left, expectedIn, proved, jobs, record, awaitedWitnesses }) {
  const margin = spare => `${length(Math.round(Math.abs(spare) / 1000) * 1000)} ${spare < 0 ? 'late' : 'to spare'}`;
  if (isAbandoned) {
    const latest = link(to.batch({ rollup: id.rollup, sequence: id.sequence }), 'the latest batch with this number');
    return [`Its operator gave it up at ${timeOfDay(record.abandonment.at)}. See `, latest, '.'];
  }
  if (isFinal) return `At ${timeOfDay(record.finality.at)}, ${left < 0 ? '' : 'with '}${margin(left)}.`;
  if (record.failing) return failure(record);
  if (proved === jobs) return 'Proved, and waiting for the batch before it.';
  if (awaitedWitnesses) return `Waiting for its operator to upload witnesses (${count(awaitedWitnesses)} to come).`;
  if (expectedIn === null) return 'No prover is available for it. Those in service may ask a higher price, or lack its proof system.';
  const wait = expectedIn < 1000 ? 'any moment' : `in about ${length(Math.round(expectedIn / 1000) * 1000)}`;
  return `Expected ${wait}${left < expectedIn ? `, which is ${margin(left - expectedIn)}` : ''}.`;
}

const CAUSES = { out_of_memory: 'out of memory', out_of_time: 'out of time', invalid_input: 'invalid input', bond_too_high: 'bond too high', inputs_lost: 'its inputs are lost' };

function failure({ admission: { batch }, failing: { position, cause } }) {
  const why = CAUSES[variant(cause, 'FAILURE_CAUSE')] ?? 'the proof system failed';
  return [link(to.job({ batch, position }), jobName(position)), ` is failing on every prover that was asked: ${why}. It is still offered, unless the operator abandons the batch.`];
}

/** A prover's own words are shown as text, and never as markup. */
function objectionNote({ objection }) {
  if (!objection) return '';
  const { provers, position, reason } = objection;
  return ` ${provers === 1 ? 'One prover says' : `${provers} provers say`} of ${jobName(position)}: “${reason}”`;
}

function levels({ levels: all, proved, jobs }) {
  const level = (it, number) => h('li', {},
    h('span', {}, number === 0 ? 'Leaves' : number === all.length - 1 ? 'Root' : `Level ${number}`),
    h('span.meter.proved', { '--share': it.proved / it.jobs, '--more': (it.proved + it.leased) / it.jobs }),
    h('span', {}, `${it.proved}/${it.jobs}`));
  return h('div', {},
    h('p.caption', {}, h('b', {}, count(proved)), ` of ${plural(jobs, 'job')} proved`),
    h('ol.levels', {}, all.map(level)));
}
