// The coordinator's JSON reads, as docs/api/http.md describes them.

import { inLatestEra } from './era.js';

/** A stream speaks every second, so this much silence is a dead line. */
const SILENCE_MS = 5000;
const PATIENCE_MS = 10000;

/** @typedef {Record<string, string | number | boolean | null | undefined>} Fields */

/** An error in the API's own terms. */
export class Failure extends Error {
  /** @param {{ code: string, message: string, retryable: boolean, isOutdated?: boolean }} error */
  constructor({ code, message, retryable, isOutdated }) {
    super(message);
    Object.assign(this, { code, retryable, isOutdated });
  }

  static unreachable() {
    return new Failure({ code: 'unreachable', message: 'no answer', retryable: true });
  }
}

/** @type {<T>(promise: Promise<T>) => Promise<T>} */
const orUnreachable = promise => promise.catch(() => Promise.reject(Failure.unreachable()));

/**
 * Where a read is. `fields` fill the braces in `path`, and the rest go in the query.
 * @param {string} path @param {Fields} [fields]
 */
export function urlOf(path, fields = {}) {
  const query = new URLSearchParams(Object.entries(fields).flatMap(([name, value]) => (value === null || value === undefined ? [] : [[name, `${value}`]])));
  const filled = path.replace(/{(\w+)}/g, (_, name) => {
    // A browser would take a rollup named `..` for a step up. The query overrides the path.
    if (['.', '..'].includes(`${fields[name]}`)) return '-';
    query.delete(name);
    return encodeURIComponent(`${fields[name]}`);
  });
  return `v1/${filled}${query.size ? '?' : ''}${query}`;
}

/**
 * A batch's id for a read of just that batch. An answer has null for epoch 0, which a read would take for the latest.
 * @param {{ rollup: string, sequence: string, epoch: number | null }} id
 */
export const exactly = id => ({ ...id, epoch: id.epoch ?? 0 });

/** @param {string} path @param {Fields | undefined} fields @param {AbortSignal} signal */
async function request(path, fields, signal) {
  const { response, isOutdated } = await inLatestEra(path, headers => orUnreachable(fetch(urlOf(path, fields), { signal, headers })));
  if (response.ok) return response;
  // A proxy in front of a coordinator that is down answers in its own words.
  const { error } = await orUnreachable(response.json());
  throw error ? new Failure({ ...error, isOutdated }) : Failure.unreachable();
}

/** @param {string} path @param {Fields} [fields] */
export async function read(path, fields) {
  return orUnreachable((await request(path, fields, AbortSignal.timeout(PATIENCE_MS))).json());
}

/**
 * A stream's events, until it ends. `EventSource` could tell neither silence nor why it failed.
 * @param {string} path @param {Fields} fields @param {AbortSignal} signal
 */
export async function* follow(path, fields, signal) {
  const silence = new AbortController();
  /** @type {<T>(promise: Promise<T>) => Promise<T>} */
  const listen = async promise => {
    const timer = setTimeout(() => silence.abort(), SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await listen(request(path, fields, AbortSignal.any([signal, silence.signal])));
  if (!response.body) return;
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (;;) {
    const { done, value } = await listen(orUnreachable(reader.read()));
    if (done) return;
    const events = (rest + value).split('\n\n');
    rest = events.pop() ?? '';
    // One that begins with a colon only shows that the line is alive.
    for (const event of events.filter(it => !it.startsWith(':'))) {
      const data = JSON.parse(event.slice(event.indexOf('data: ') + 'data: '.length));
      if (event.startsWith('event: failure')) throw new Failure(data.error);
      yield data;
    }
  }
}

/** @param {number} milliseconds */
export const pause = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

/** What a refresh returns when there can be no more news. */
export const SETTLED = Symbol('settled');

/**
 * Calls `refresh` now, and again `milliseconds` after each call, until `signal` aborts.
 * @param {number} milliseconds @param {AbortSignal} signal @param {() => Promise<unknown>} refresh
 */
export async function every(milliseconds, signal, refresh) {
  while (!signal.aborted && (await refresh()) !== SETTLED) await pause(milliseconds);
}

/**
 * Like `untilChanged`, for a slow read that must not hold up its page. The function returns the latest answer
 * at once, or nothing before the first. One read runs at a time, and the next call repeats one that failed.
 * @template T @param {() => Promise<T>} fetchAfresh
 * @returns {(version: unknown) => T | undefined}
 */
export function inBackground(fetchAfresh) {
  /** @type {{ version: unknown, answer: T } | null} */
  let last = null;
  let isRunning = false;
  return version => {
    if (!isRunning && last?.version !== version) {
      isRunning = true;
      fetchAfresh().then(answer => { last = { version, answer }; }, () => {}).finally(() => { isRunning = false; });
    }
    return last?.answer;
  };
}

/**
 * Gives a function that repeats its last answer until its first argument, a version, changes.
 * @template T @param {() => Promise<T>} fetchAfresh
 * @returns {(version: unknown) => Promise<T>}
 */
export function untilChanged(fetchAfresh) {
  /** @type {{ version: unknown, answer: T } | null} */
  let last = null;
  return async version => {
    if (last === null || last.version !== version) last = { version, answer: await fetchAfresh() };
    return last.answer;
  };
}
