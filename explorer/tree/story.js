// What happened to a tree, in words and on a timeline.

import { STATES } from '../lib/attempts.js';
import { h } from '../lib/dom.js';
import { count, jobName, length, plural, spanName } from '../lib/format.js';
import { to } from '../lib/links.js';
import { card, link, muted, table } from '../parts/layout.js';
import { mark, state } from '../parts/marks.js';
import { proverLink } from '../parts/names.js';
import { empty } from '../parts/states.js';
import { timeline } from '../parts/timeline.js';

const LANES_PER_JOB = 6;
const MOST_INCIDENTS = 9;

export function legend({ jobs, isAbandoned }) {
  const tally = (field, ...values) => jobs.filter(job => values.includes(job[field])).length;
  const item = (sign, text, number) =>
    h('li', { class: number === 0 && 'none' }, sign, text, number !== undefined && h('b', {}, count(number)));
  const spans = jobs.filter(job => [...job.named.values()].some(it => it.height && it.state === 'won')).length;
  const swatch = kind => h('span.swatch', { class: kind });
  return h('ul.legend', {},
    item(swatch('proved'), 'Proved', tally('state', 'proved')),
    item(swatch('working'), 'Proving', tally('state', 'working')),
    item(swatch('waiting'), isAbandoned ? 'Abandoned' : 'Waiting', tally('state', 'waiting', 'queued')),
    spans > 0 && item(null, 'Spans won', spans),
    item(mark('raced'), 'Raced', tally('trouble', 'raced')),
    item(mark('stalled'), 'Stalled', tally('trouble', 'stalled')),
    item(mark('forged'), 'Forged', tally('trouble', 'forged')),
    item(swatch('critical'), 'Slowest path'));
}

export function criticalPath(tree, now, { expectedIn, isAbandoned }) {
  if (isAbandoned) return card('The slowest path', null, empty('None', 'An abandoned batch waits for no job.'));
  const root = tree.criticalPath[0];
  const title = root?.winner ? 'The path that held it up' : 'The path that is holding it up';
  if (!root) return card(title, null, empty('No job has been offered yet', 'Its leaves are waiting for provers.'));
  const offers = tree.levels[0].flatMap(job => job.attempts.slice(0, 1));
  const start = Math.min(...offers.map(attempt => attempt.offeredAt));
  // Room for the jobs to come, unless so long a wait is expected that the past would be a sliver.
  const ahead = Math.min(expectedIn ?? 0, 4 * (now - start));
  const row = job => ({
    label: link(to.job(job.id), jobName(job)),
    attempts: job.attempts.slice(-LANES_PER_JOB),
    aside: job.attempts.length ? length((job.winner?.endedAt ?? now) - job.attempts[0].offeredAt) : muted('–'),
  });
  return card(title, 'From the first offer',
    timeline(tree.criticalPath.toReversed().map(row), { start, end: root.winner?.endedAt ?? now + ahead, now }));
}

/** Shows a `TimeSplit`. */
export const timeSplit = ({ proving, transfer, checks, consensus, waiting }) =>
  card('Where its time went', 'Along its critical path, by this coordinator', table([
    ['Proving', 'until each proof had arrived', proving],
    ['Transfer', 'of the batch and of inputs', transfer],
    ['Checks', 'by the coordinators', checks],
    ['Consensus', 'from each verdict to the log', consensus],
    ['Waiting', 'for provers or earlier batches', waiting],
  ], [['Part', row => row[0]], ['What it counts', row => muted(row[1]), 'wide'], ['Time', row => length(row[2]), 'number']]));

/** The attempts that let a job down, with forgeries and the highest levels first. */
export function incidents({ jobs }) {
  const isFault = attempt => ['stalled', 'forged'].includes(STATES[attempt.state][1]);
  const troubled = ['forged', 'stalled'].flatMap(kind => jobs.filter(job => job.trouble === kind).reverse());
  const faults = troubled.flatMap(job => [...job.named.values()].filter(isFault));
  if (!faults.length) return card('Stalls and forgeries', null, empty('None', 'No prover has let this batch down.'));
  const more = faults.length - MOST_INCIDENTS;
  return card('Stalls and forgeries', more > 0 && `and ${plural(more, 'other')}`,
    table(faults.slice(0, MOST_INCIDENTS), [
      ['Job', attempt => link(to.job(attempt.lease.job), spanName(attempt))],
      ['What', attempt => state(STATES[attempt.state])],
      ['Prover', attempt => proverLink(attempt.prover), 'number'],
    ]));
}
