// Offers and leases as bars on one axis of lease time.

import { checksummed } from '../lib/address.js';
import { STATES } from '../lib/attempts.js';
import { h } from '../lib/dom.js';
import { length, shorten } from '../lib/format.js';
import { mark } from './marks.js';

const STEPS = [10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 2e4, 3e4, 6e4, 12e4, 3e5, 6e5, 12e5, 36e5];
const MOST_TICKS = 7;
const KEY = { offer: 'Offered', working: 'Proving', proved: 'Won', waiting: STATES.cancelled[0], stalled: 'Stalled', forged: 'Forged', due: 'Due' };

/** Each row is `{ label, attempts, aside }`, with a lane for each attempt. Bars are cut at `end`. */
export function timeline(rows, { start, end, now }) {
  const span = Math.max(1, end - start);
  const at = time => Math.min(1, Math.max(0, (time - start) / span));
  const step = STEPS.find(it => span / it <= MOST_TICKS) ?? span / MOST_TICKS;
  const ticks = Array.from({ length: Math.floor(span / step) + 1 }, (_, i) => i * step);
  const tick = time => h('span', { '--from': time / span }, time ? length(time) : '0');
  const row = ({ label, attempts, aside }) =>
    h('div.row', {},
      h('div.label', {}, label),
      h('div.track', {}, attempts.map(attempt => lane(attempt, at, now, end))),
      h('div.aside', {}, aside));
  return [
    h('div.timeline', { '--step': step / span }, rows.map(row), h('div.row.axis', {}, h('div.track', {}, ticks.map(tick)))),
    h('ul.legend', {}, Object.entries(KEY).map(([kind, text]) => h('li', {}, h('span.swatch', { class: kind }), text))),
  ];
}

function lane({ state, prover, offeredAt, claimedAt, dueAt, expiresAt, endedAt }, at, now, end) {
  const [text, tone] = STATES[state];
  const piece = (kind, from, until = from, ...content) => h(`span.${kind}`, { '--from': at(from), '--until': at(until) }, content);
  const title = `${shorten(checksummed(prover))}: ${text.toLowerCase()}`;
  // A lapsed offer is kept for a late claim until the job is won, so its end says nothing.
  if (state === 'lapsed') return h('div.lane.idle', { title }, piece('end', offeredAt, offeredAt, mark('idle')));
  const until = Math.min(endedAt ?? now, state === 'expired' || state === 'expiring' ? expiresAt : Infinity);
  const isOpen = endedAt === null;
  return h('div.lane', { class: tone, title },
    piece('offer', offeredAt, claimedAt ?? until),
    claimedAt !== null && piece('lease', claimedAt, until),
    isOpen && dueAt <= end && piece('due', dueAt),
    (!isOpen || tone === 'stalled') && tone !== 'idle' && piece('end', until, until, mark(tone)));
}
