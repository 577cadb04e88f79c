// One rollup, and its batches from the newest backwards.

import { every, read } from '../lib/api.js';
import { assess, latestBatches, orphanedBy, rewindsAfter } from '../lib/batches.js';
import { h } from '../lib/dom.js';
import { ago, count, length, money, plural } from '../lib/format.js';
import { to, withQuery } from '../lib/links.js';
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
  await every(1000, signal, async () => {
    const [{ time }, rollup] = await Promise.all([read('market'), read('rollups/{name}', { name: rollupName })]);
    const statuses = await latest({ ...rollup, next_sequence: Math.min(before ?? Infinity, rollup.next_sequence) });
    const [{ balance }, newer] = await Promise.all([read('accounts/{address}', { address: rollup.operator }), later()]);
    const batches = statuses.map(status => assess(status, time));
    const { profile, system, window } = { ...rollup.registration, ...termsOf(rollup) };
    const oldest = batches.at(-1)?.id.sequence;
    draw(rollupName,
      heading({
        trail: [link('#/rollups', 'Rollups')],
        title: name(rollupName),
        lead: ['Operated by ', proverLink(rollup.operator), `. A batch that chooses no tree is ${plural(2 ** (profile.depth + 1) - 1, 'job')}, proved with `, name(system), '.', ...rollup.versions.flatMap(version), rollup.epoch > 0 && ` It has abandoned batches ${plural(rollup.epoch, 'time')}.`],
      }),
      summary(rollup, batches),
      costs(batches, balance),
      batches.length
        ? card('Batches', 'Time from seal to proof', deadlineChart(batches, Number(window), PAGE), list(batches, [...newer.rewinds, ...batches], time), searchNote(newer))
        : h('section.card', {}, empty('No batches yet', 'Submit one with `coppice batch submit FILE`.')),
      pager(['Newest', before && to.rollup(rollupName)], ['Older', oldest > 0 && withQuery({ before: oldest })]));
  });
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

/** What a final batch cost, or the most that an open one can. */
const costOf = ({ record: { admission, finality } }) => BigInt(admission.fee) + BigInt(admission.handling_fee) - BigInt(finality?.refund ?? 0);

function costs(batches, balance) {
  const total = (some, of) => some.reduce((sum, batch) => sum + BigInt(of(batch)), 0n);
  const final = batches.filter(batch => batch.isFinal);
  const [paid, transactions] = [total(final, costOf), total(final, batch => batch.record.transaction_count)];
  return card('Costs', 'Of the batches on this page, with their handling fees', facts(
    ['Paid', `${money(paid)} for ${plural(final.length, 'final batch', 'final batches')}`],
    transactions > 0 && ['On average', `${money(paid / BigInt(final.length))} a batch, ${money(paid / transactions)} a transaction`],
    ['In escrow', money(total(batches.filter(batch => !batch.isFinal), batch => batch.record.admission.fee))],
    ["Operator's balance", money(balance)]));
}

const list = (batches, known, now) => table(batches, [
  ['Batch', batch => h('b', {}, link(to.batch(batch.id), `#${batch.id.sequence}`))],
  ['State', batch => state(orphanedBy(batch.id.sequence, known) ? ORPHANED : BATCH_STATES[batch.state])],
  ['Jobs proved', progress, 'wide stretch'],
  ['Transactions', batch => count(batch.record.transaction_count), 'number wide'],
  ['Cost', batch => [!batch.isFinal && muted('up to '), count(costOf(batch))], 'number wide'],
  ['Sealed', batch => muted(ago(batch.record.sealed_at, now)), 'number wide'],
  ['Time', timing, 'number'],
]);

function version({ from, terms, program, awaits_program }) {
  return [` From batch ${from}: `, name(terms.system), `, a window of ${length(terms.window)} and a backlog limit of ${count(terms.backlog_limit)}`,
    ...program ? [', with the program ', hex(program.digest)] : [], awaits_program ? ', which has not been uploaded.' : '.'];
}
