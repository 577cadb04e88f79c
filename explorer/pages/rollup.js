// One rollup, and its batches from the newest backwards.

import { abandonedBatches } from '../lib/abandons.js';
import { every, exactly, read } from '../lib/api.js';
import { assess, latestBatches, orphanedBy, rewindsAfter } from '../lib/batches.js';
import { h } from '../lib/dom.js';
import { ago, count, length, money, plural } from '../lib/format.js';
import { numberOf, to, withQuery } from '../lib/links.js';
import { BATCH_STATES, ORPHANED, deadlineChart, progress, searchNote, timing } from '../parts/batches.js';
import { card, facts, figures, heading, link, muted, pager, table } from '../parts/layout.js';
import { state } from '../parts/marks.js';
import { hex, name, proverLink } from '../parts/names.js';
import { empty } from '../parts/states.js';
import { backlogOf, termsOf } from './rollups.js';

const PAGE = 40;

export async function rollupPage({ rollup: rollupName, before }, { signal, draw }) {
  const latest = latestBatches(PAGE);
  const later = before ? rewindsAfter({ rollup: rollupName, sequence: before - 1 }) : () => ({ rewinds: [], unsearched: null });
  const abandons = abandonedBatches(rollupName);
  await every(1000, signal, async () => {
    const [{ time }, rollup] = await Promise.all([read('market'), read('rollups/{name}', { name: rollupName })]);
    const statuses = await latest({ ...rollup, next_sequence: Math.min(before ?? Infinity, rollup.next_sequence) });
    const [{ balance }, newer] = await Promise.all([read('accounts/{address}', { address: rollup.operator }), later()]);
    const batches = statuses.map(status => assess(status, time));
    const abandoned = await abandons({ ...await epochsOf(rollup, batches, before), nextCursor: Number(rollup.next_cursor) });
    const all = [...batches, ...abandoned.statuses.map(status => assess(status, time))]
      .sort((a, b) => b.id.epoch - a.id.epoch || b.id.sequence - a.id.sequence);
    const { profile, system } = { ...rollup.registration, ...termsOf(rollup) };
    const oldest = batches.at(-1)?.id.sequence;
    draw(rollupName,
      heading({
        trail: [link('#/rollups', 'Rollups')],
        title: name(rollupName),
        lead: ['Operated by ', proverLink(rollup.operator), `. A batch that chooses no tree is ${plural(2 ** (profile.depth + 1) - 1, 'job')}, proved with `, name(system), '.', ...rollup.versions.flatMap(version), rollup.epoch > 0 && ` It has abandoned batches ${plural(rollup.epoch, 'time')}.`],
      }),
      summary(rollup, batches),
      costs(all, balance, abandoned),
      all.length
        ? card('Batches', 'Time from seal to proof', batches.length > 0 && deadlineChart(batches, PAGE), list(all, [...newer.rewinds, ...batches], time), searchNote(newer))
        : h('section.card', {}, empty('No batches yet', 'Submit one with `coppice batch submit FILE`.')),
      pager(['Newest', before && to.rollup(rollupName)], ['Older', oldest > 0 && withQuery({ before: oldest })]));
  });
}

/** The epochs whose abandoned batches belong on a page: from that of its oldest batch until that of the first on the newer page. */
async function epochsOf({ registration: { name: rollup }, epoch, next_sequence }, batches, before) {
  const oldest = batches.at(-1)?.id;
  const first = oldest?.sequence > 0 ? exactly(oldest).epoch : 0;
  if (first === epoch || !(Number(before) < Number(next_sequence))) return { first, last: epoch };
  const { record } = await read('batches/{rollup}/{sequence}', { rollup, sequence: before });
  return { first, last: exactly(record.admission.batch).epoch };
}

function summary(rollup, batches) {
  const final = batches.filter(batch => batch.isFinal);
  const times = final.map(batch => batch.taken).sort((a, b) => a - b);
  const onTime = final.filter(batch => !batch.record.late);
  return figures(
    ['Final batches', count(rollup.next_final), final.length ? `${onTime.length} of the ${final.length} here on time` : 'none on this page'],
    ['Backlog', count(backlogOf(rollup)), `refused beyond ${count(termsOf(rollup).backlog_limit)}`],
    ['Median time', times.length ? length(times[times.length >> 1]) : '–', times.length ? `slowest here ${length(times.at(-1))}` : 'from seal to proof'],
    ['Window', length(termsOf(rollup).window), rollup.registration.thrifty ? 'thrifty: on time, at the least cost' : 'hurry: as soon as possible']);
}

/** All that a batch has taken from its operator, and has not given back. */
const costOf = ({ record: { admission, finality, abandonment } }) =>
  BigInt(admission.fee) + BigInt(admission.handling_fee) - BigInt((finality ?? abandonment)?.refund ?? 0);

/** The part of that which is not settled yet. */
const escrowOf = ({ record: { admission, finality, abandonment } }) => BigInt(finality ? 0 : abandonment?.reserved ?? admission.fee);

function costs(batches, balance, { isComplete }) {
  const total = (some, of) => some.reduce((sum, batch) => sum + BigInt(of(batch)), 0n);
  const final = batches.filter(batch => batch.isFinal);
  const abandoned = batches.filter(batch => batch.isAbandoned).length;
  const open = batches.length - final.length - abandoned;
  const [forFinal, transactions] = [total(final, costOf), total(final, batch => batch.record.transaction_count)];
  const escrow = total(batches, escrowOf);
  const some = (number, kind) => plural(number, `${kind} batch`, `${kind} batches`);
  const items = [some(final.length, 'final'), abandoned && some(abandoned, 'abandoned'), open && `the handling of ${some(open, 'open')}`];
  return card('Costs', isComplete ? 'Of the batches on this page, with their handling fees' : 'Abandoned batches are still being searched for', facts(
    ['Paid', `${money(total(batches, costOf) - escrow)} for ${new Intl.ListFormat('en-GB').format(items.filter(Boolean))}`],
    transactions > 0 && ['On average', `${money(forFinal / BigInt(final.length))} a final batch, ${money(forFinal / transactions)} a transaction`],
    ['In escrow', money(escrow)],
    ["Operator's balance", money(balance)]));
}

const list = (batches, known, now) => table(batches, [
  ['Batch', batch => [h('b', {}, link(to.batch(batch.id), `#${numberOf(batch.id)}`)),
    batch.record.label && [' ', h('span.batch-label.muted', {}, batch.record.label)]]],
  ['State', batch => state(!batch.isAbandoned && orphanedBy(batch.id.sequence, known) ? ORPHANED : BATCH_STATES[batch.state])],
  ['Jobs proved', progress, 'wide stretch'],
  ['Transactions', batch => count(batch.record.transaction_count), 'number wide'],
  ['Cost', batch => [escrowOf(batch) > 0 && muted('up to '), count(costOf(batch))], 'number wide'],
  ['Sealed', batch => muted(ago(batch.record.sealed_at, now)), 'number wide'],
  ['Time', timing, 'number'],
]);

function version({ from, terms, program, awaits_program }) {
  return [` From batch ${from}: `, name(terms.system), `, a window of ${length(terms.window)} and a backlog limit of ${count(terms.backlog_limit)}`,
    ...program ? [', with the program ', hex(program.digest)] : [], awaits_program ? ', which has not been uploaded.' : '.'];
}
