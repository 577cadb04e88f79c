// Batches against their deadlines.

import { h } from '../lib/dom.js';
import { clock, length } from '../lib/format.js';
import { to } from '../lib/links.js';
import { meter, muted } from './layout.js';

export const BATCH_STATES = {
  proving: ['Proving', 'working'],
  waiting: ['Proved, waiting its turn', 'working'],
  at_risk: ['At risk', 'stalled'],
  late: ['Late', 'forged'],
  failing: ['Failing', 'forged'],
  final: ['Final', 'proved'],
  final_late: ['Final, late', 'forged'],
  abandoned: ['Abandoned', 'idle'],
};

export const ORPHANED = ['Orphaned by a rewind', 'idle'];

/** Says that a search for rewinds has yet to end. */
export const searchNote = ({ unsearched }) => unsearched !== null && muted(` Batches from #${unsearched} on are still being searched for a rewind.`);

export const toneOf = batch => BATCH_STATES[batch.state][1];

export const progress = batch => meter(batch.proved / batch.jobs, `${toneOf(batch)}${batch.isFinal ? ' done' : ''}`);

export function timing({ isFinal, isAbandoned, taken, left }) {
  if (isAbandoned) return [muted('after '), length(taken)];
  if (isFinal) return [muted('took '), length(taken)];
  return [clock(left), muted(left < 0 ? ' over' : ' left')];
}

/**
 * A column for each batch, as tall as the time that it has taken, under a line for its own deadline.
 * Most take a small part of their window, so the scale is a square root, and a second line says so.
 */
export function deadlineChart(batches, places) {
  const [window, ...others] = new Set(batches.map(batch => batch.window));
  const top = Math.min(4, Math.max(1, ...batches.map(batch => batch.taken / batch.window)));
  const height = share => Math.sqrt(Math.min(1, Math.max(0, share) / top));
  const rule = (share, label, kind) => h('span.rule', { class: kind, '--height': height(share) }, h('span', {}, label));
  const column = batch => {
    const title = `#${batch.id.sequence}: ${BATCH_STATES[batch.state][0].toLowerCase()}, ${length(batch.taken)} of ${length(batch.window)}`;
    const kind = `${toneOf(batch)}${batch.isFinal ? '' : ' open'}`;
    return h('a', { href: to.batch(batch.id), title, 'aria-label': title, tabindex: -1, class: kind, '--height': height(batch.taken / batch.window) });
  };
  const vacant = Array.from({ length: Math.max(0, places - batches.length) }, () => h('span', {}));
  return h('div.deadlines', {},
    rule(1, others.length ? "each batch's deadline" : `deadline, ${length(window)}`, 'limit'),
    rule(0.2, others.length ? 'a fifth of its window' : length(window / 5)),
    h('div.columns', {}, vacant, batches.toReversed().map(column)));
}
