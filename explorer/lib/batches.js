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

/** The most batches in one of the API's pages. */
const PAGE = 50;
/** So many pages are searched in one call, so that a long history holds up no drawing. */
const PAGES_PER_SEARCH = 10;

/**
 * Gives a function that searches on among the batches after the one numbered `sequence`, since the API has no index of rewinds.
 * It returns those that rewind, newest first, and the first batch that it has yet to search, if any. A final batch is read only once.
 */
export function rewindsAfter({ rollup, sequence }) {
  const rewinds = new Map();
  let [next, firstOpen] = [Number(sequence) + 1, null];
  const found = unsearched => ({ rewinds: [...rewinds].sort(([a], [b]) => b - a).map(([, status]) => status), unsearched });
  return async () => {
    for (let page = 0; page < PAGES_PER_SEARCH; page++) {
      const { batches } = await read('batches/{rollup}', { rollup, before: next + PAGE, limit: PAGE });
      const fresh = batches.filter(status => Number(status.record.admission.batch.sequence) >= next).reverse();
      for (const status of fresh) {
        if (status.record.admission.rewind) rewinds.set(next, status);
        else rewinds.delete(next);
        if (!status.record.finality) firstOpen ??= next;
        next++;
      }
      if (fresh.length === PAGE) continue;
      // An open batch may be abandoned, and its rewind with it.
      for (const number of rewinds.keys()) if (number >= next) rewinds.delete(number);
      [next, firstOpen] = [firstOpen ?? next, null];
      return found(null);
    }
    return found(next);
  };
}
