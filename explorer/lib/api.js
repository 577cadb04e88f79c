// The coordinator's JSON reads, as docs/api/http.md describes them.

import { inLatestEra } from './era.js';

/** A stream speaks every second, so this much silence is a dead line. */
const SILENCE_MS = 5000;
const PATIENCE_MS = 10000;

/** An error in the API's own terms. */
export class Failure extends Error {
  constructor({ code, message, retryable, isOutdated }) {
    super(message);
    Object.assign(this, { code, retryable, isOutdated });
  }

  static unreachable() {
    return new Failure({ code: 'unreachable', message: 'no answer', retryable: true });
  }
}

const orUnreachable = promise => promise.catch(() => Promise.reject(Failure.unreachable()));

/** Where a read is. `fields` fill the braces in `path`, and the rest go in the query. */
export function urlOf(path, fields = {}) {
  const query = new URLSearchParams(Object.entries(fields).filter(([, value]) => value !== null && value !== undefined));
  const filled = path.replace(/{(\w+)}/g, (_, name) => {
    // A browser would take a rollup named `..` for a step up. The query overrides the path.
    if (['.', '..'].includes(fields[name])) return '-';
    query.delete(name);
    return encodeURIComponent(fields[name]);
  });
  return `v1/${filled}${query.size ? '?' : ''}${query}`;
}

async function request(path, fields, signal) {
  const { response, isOutdated } = await inLatestEra(path, headers => orUnreachable(fetch(urlOf(path, fields), { signal, headers })));
  if (response.ok) return response;
  // A proxy in front of a coordinator that is down answers in its own words.
  const { error } = await orUnreachable(response.json());
  throw error ? new Failure({ ...error, isOutdated }) : Failure.unreachable();
}

export async function read(path, fields) {
  return orUnreachable((await request(path, fields, AbortSignal.timeout(PATIENCE_MS))).json());
}

/** A stream's events, until it ends. `EventSource` could tell neither silence nor why it failed. */
export async function* follow(path, fields, signal) {
  const silence = new AbortController();
  const listen = async promise => {
    const timer = setTimeout(() => silence.abort(), SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await listen(request(path, fields, AbortSignal.any([signal, silence.signal])));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (;;) {
    const { done, value } = await listen(orUnreachable(reader.read()));
    if (done) return;
    const events = (rest + value).split('\n\n');
    rest = events.pop();
    for (const event of events) {
      const data = JSON.parse(event.slice(event.indexOf('data: ') + 'data: '.length));
      if (event.startsWith('event: failure')) throw new Failure(data.error);
      yield data;
    }
  }
}

export const pause = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

/** What a refresh returns when there can be no more news. */
export const SETTLED = Symbol('settled');

/** Calls `refresh` now, and again `milliseconds` after each call, until `signal` aborts. */
export async function every(milliseconds, signal, refresh) {
  while (!signal.aborted && (await refresh()) !== SETTLED) await pause(milliseconds);
}

/**
 * Like `untilChanged`, for a slow read that must not hold up its page. The function returns the latest answer
 * at once, or nothing before the first. One read runs at a time, and the next call repeats one that failed.
 */
export function inBackground(fetchAfresh) {
  let [last, isRunning] = [null, false];
  return version => {
    if (!isRunning && last?.version !== version) {
      isRunning = true;
      fetchAfresh().then(answer => { last = { version, answer }; }, () => {}).finally(() => { isRunning = false; });
    }
    return last?.answer;
  };
}

/** Gives a function that repeats its last answer until its first argument, a version, changes. */
export function untilChanged(fetchAfresh) {
  let last = null;
  return async version => {
    if (last === null || last.version !== version) last = { version, answer: await fetchAfresh() };
    return last.answer;
  };
}
