// One rollup, and its batches from the newest backwards.

import { every, read } from '../lib/api.js';
import { assess, latestBatches } from '../lib/batches.js';
import { h } from '../lib/dom.js';
import { ago, count, length, plural } from '../lib/format.js';
import { to, withQuery } from '../lib/links.js';
import { BATCH_STATES, deadlineChart, progress, timing } from '../parts/batches.js';
import { card, figures, heading, link, muted, pager, table } from '../parts/layout.js';
import { state } from '../parts/marks.js';
import { hex, name, proverLink } from '../parts/names.js';
import { empty } from '../parts/states.js';
import { backlogOf, termsOf } from './rollups.js';

const PAGE = 40;

export async function rollupPage({ rollup: rollupName, before }, { signal, draw }) {
  const latest = latestBatches(PAGE);
  await every(1000, signal, async () => {
    const [{ time }, rollup] = await Promise.all([read('market'), read('rollups/{name}', { name: rollupName })]);
    const statuses = await latest({ ...rollup, next_sequence: before ?? rollup.next_sequence });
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
      batches.length
        ? card('Batches', 'Time from seal to proof', deadlineChart(batches, Number(window), PAGE), list(batches, time))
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

const list = (batches, now) => table(batches, [
  ['Batch', batch => h('b', {}, link(to.batch(batch.id), `#${batch.id.sequence}`))],
  ['State', batch => state(BATCH_STATES[batch.state])],
  ['Jobs proved', progress, 'wide stretch'],
  ['Transactions', batch => count(batch.record.transaction_count), 'number wide'],
  ['Sealed', batch => muted(ago(batch.record.sealed_at, now)), 'number wide'],
  ['Time', timing, 'number'],
]);

function version({ from, terms, program, awaits_program }) {
  return [` From batch ${from}: `, name(terms.system), `, a window of ${length(terms.window)} and a backlog limit of ${count(terms.backlog_limit)}`,
    ...program ? [', with the program ', hex(program.digest)] : [], awaits_program ? ', which has not been uploaded.' : '.'];
}
