// @ts-check
// A rollup's abandoned batches. They have given up their numbers, so only the rollup's events list them.

import { exactly, follow, read } from './api.js';

/**
 * @typedef {{ rollup: string, sequence: string, epoch: number | null }} BatchId
 * @typedef {{ admission: { batch: BatchId }, abandonment: { reserved: string } | null }} Batch
 * @typedef {{ cursor: string, change: string, batch: Batch }} RollupEvent
 * @typedef {{ record: Batch }} BatchStatus
 */

/** So many events are searched in one call, so that a long history holds up no drawing. */
const EVENTS_PER_SEARCH = 500;

/** @param {RollupEvent} event */
const idIn = event => exactly(event.batch.admission.batch);

/**
 * The events of a rollup from the cursor `start` to `end`, all of which have happened.
 * @param {string} rollup
 * @param {number} start
 * @param {number} end
 * @returns {Promise<RollupEvent[]>}
 */
async function eventsBetween(rollup, start, end) {
  const stream = new AbortController();
  /** @type {RollupEvent[]} */
  const found = [];
  try {
    // A stream that has ended early is taken up where it stopped.
    while (start + found.length < end) {
      for await (const event of follow('rollups/{rollup}/events', { rollup, cursor: start + found.length }, stream.signal)) {
        found.push(event);
        if (start + found.length >= end) break;
      }
    }
  } finally {
    stream.abort();
  }
  return found;
}

/**
 * Gives a function that finds the abandoned batches of the epochs from `first` until `last`, newest first.
 * Each call searches on, and says whether the search has ended. A batch with nothing left in escrow is read only once.
 * @param {string} rollup
 */
export function abandonedBatches(rollup) {
  /** @type {RollupEvent[]} */
  let abandons = [];
  /** @type {Map<string, BatchStatus>} */
  const statuses = new Map();
  /** The cursors that have been searched, and the lowest epoch of an admission among them. */
  let searched = { start: 0, end: 0, epoch: Infinity };

  /** @param {number} start @param {number} end */
  const search = async (start, end) => {
    const events = await eventsBetween(rollup, start, end);
    const admissions = events.filter(event => event.change === 'BATCH_CHANGE_ADMITTED');
    abandons = [...abandons, ...events.filter(event => event.change === 'BATCH_CHANGE_ABANDONED')];
    const epoch = Math.min(searched.epoch, ...admissions.map(event => idIn(event).epoch));
    searched = { start: Math.min(start, searched.start), end: Math.max(end, searched.end), epoch };
  };

  /** @param {RollupEvent} event */
  const statusOf = async event => {
    const known = statuses.get(event.cursor);
    /** @type {BatchStatus} */
    const status = known?.record.abandonment?.reserved === '0' ? known : await read('batches/{rollup}/{sequence}', idIn(event));
    statuses.set(event.cursor, status);
    return status;
  };

  /**
   * @param {{ first: number, last: number, nextCursor: number }} range
   * @returns {Promise<{ statuses: BatchStatus[], isComplete: boolean }>}
   */
  return async ({ first, last, nextCursor }) => {
    if (first >= last) return { statuses: [], isComplete: true };
    if (!searched.end) searched = { ...searched, start: nextCursor, end: nextCursor };
    if (searched.end < nextCursor) await search(searched.end, Math.min(nextCursor, searched.end + EVENTS_PER_SEARCH));
    // A batch is abandoned at the end of an epoch, and so after all the admissions of that epoch.
    const reachesBack = () => searched.start === 0 || searched.epoch <= first;
    if (!reachesBack()) await search(Math.max(0, searched.start - EVENTS_PER_SEARCH), searched.start);
    const wanted = abandons.filter(event => first <= idIn(event).epoch && idIn(event).epoch < last);
    const found = [];
    for (const event of wanted.sort((a, b) => Number(b.cursor) - Number(a.cursor))) found.push(await statusOf(event));
    return { statuses: found, isComplete: reachesBack() && searched.end >= nextCursor };
  };
}
