// How a batch stands against its deadline.

import { read } from './api.js';
import { sum } from './format.js';

/** A `BatchStatus` at the majority time `now`, with its numbers as numbers. */
export function assess({ record, levels, estimate, awaiting_witness, objection }, now) {
  const [sealedAt, deadline] = [record.sealed_at, record.admission.deadline].map(Number);
  const isFinal = record.finality !== null;
  const isAbandoned = record.abandonment !== null;
  const until = Number((record.finality ?? record.abandonment)?.at ?? now);
  const [proved, jobs] = [sum(levels.map(it => it.proved)), sum(levels.map(it => it.jobs))];
  const isAtRisk = !isFinal && (estimate === null || Number(estimate) > deadline);
  const openState = record.failing ? 'failing' : record.late ? 'late' : proved === jobs ? 'waiting' : isAtRisk ? 'at_risk' : 'proving';
  return {
    id: record.admission.batch,
    state: isAbandoned ? 'abandoned' : isFinal ? (record.late ? 'final_late' : 'final') : openState,
    window: deadline - sealedAt,
    taken: until - sealedAt,
    left: deadline - until,
    expectedIn: estimate === null ? null : Math.max(0, Number(estimate) - until),
    awaitedWitnesses: awaiting_witness.length,
    record, levels, objection, isFinal, isAbandoned, isAtRisk, proved, jobs,
  };
}

/** The oldest batch that is late, or expected to be, of every rollup that has one. */
export async function batchesAtRisk() {
  const found = [];
  let after = null;
  do {
    const { batches, next } = await read('at-risk', { after });
    found.push(...batches);
    after = next;
  } while (after !== null);
  return found;
}

/** Gives a function that reads a rollup's latest batches. A final batch is read only once. */
export function latestBatches(most) {
  const known = new Map();
  return async ({ registration: { name }, next_sequence: end }) => {
    const numberOf = status => Number(status.record.admission.batch.sequence);
    const settled = (known.get(name) ?? []).filter(status => status.record.finality);
    const limit = Math.min(most, Number(end) - (settled.length ? numberOf(settled[0]) + 1 : 0));
    const fresh = limit > 0 ? (await read('batches/{rollup}', { rollup: name, before: end, limit })).batches : [];
    known.set(name, [...fresh, ...settled].slice(0, most));
    return known.get(name);
  };
}

/** The batch that rewound past the one numbered `sequence`, on the chain that ends at the first of `newestFirst`. */
export function orphanedBy(sequence, newestFirst) {
  let parent = Infinity;
  for (const { record: { admission: { batch, rewind } } } of newestFirst) {
    if (Number(batch.sequence) <= Number(sequence)) break;
    if (Number(batch.sequence) > parent) continue;
    parent = rewind ? Number(rewind.after ?? -1) : batch.sequence - 1;
    if (parent < Number(sequence)) return batch;
  }
}

/** The API has no index of rewinds, so only so many later batches are searched for one. It is one page. */
const REWIND_REACH = 50;

/** The batches just after the one numbered `sequence`, newest first. */
export const successorsOf = async ({ rollup, sequence }) =>
  (await read('batches/{rollup}', { rollup, before: Number(sequence) + 1 + REWIND_REACH, limit: REWIND_REACH })).batches;
