// Offers and leases, open or ended, in one shape.

import { variant } from './format.js';

/** For each way that an attempt can stand: what to call it, and how to colour it. */
export const STATES = {
  offered: ['Offered', 'working'],
  held: ['Proving', 'working'],
  silent: ['Gone silent', 'stalled'],
  overdue: ['Overdue', 'stalled'],
  expiring: ['Expired', 'stalled'],
  lapsed: ['Never claimed', 'idle'],
  won: ['Won', 'proved'],
  cancelled: ['Cancelled', 'idle'],
  excused: ['Could not be checked', 'idle'],
  given_back: ['Given back', 'stalled'],
  discharged: ['Delivered late', 'stalled'],
  expired: ['Expired', 'stalled'],
  forged: ['Forged', 'forged'],
};

const common = ({ lease, prover, machine, offered_at, term, height }) => ({
  lease,
  height: height ?? 0,
  prover,
  machine,
  offeredAt: Number(offered_at),
  claimedAt: term && Number(term.claimed_at),
  expiresAt: term && Number(term.expires_at),
});

function fromOpen(open) {
  const phase = variant(open.phase, 'OPEN_PHASE');
  return { ...common(open), state: phase === 'expired' ? 'expiring' : phase, dueAt: Number(open.due_at), endedAt: null };
}

function fromEnded(record) {
  const [[state, { reward, slashed }]] = Object.entries(record.outcome);
  return { ...common(record), state, endedAt: Number(record.ended_at), reward, slashed };
}

/** The attempts in a `TreeUpdate` or an `AttemptPage`. */
export const attemptsIn = ({ open, ended }) => [...open.map(fromOpen), ...ended.map(fromEnded)];

/** Whether an attempt's span has the job at this position. A span is named by its top. */
export function covers({ lease, height }, { level, index }) {
  const below = lease.job.position.level - level;
  return below >= 0 && below <= height && index >> below === lease.job.position.index;
}

/** The attempt that proved a job first. A span that wins later finds it paid for. */
export const winnerOf = attempts => attempts.filter(attempt => attempt.state === 'won').sort((a, b) => a.endedAt - b.endedAt || a.height - b.height)[0];

export const isUnderWay = attempt => ['offered', 'held', 'silent', 'overdue'].includes(attempt.state);

/** The worst that has befallen a job: `forged`, `stalled`, `raced`, or null. */
export function troubleIn(attempts) {
  const has = (...states) => attempts.some(attempt => states.includes(attempt.state));
  if (has('forged')) return 'forged';
  // One honest proof in ten runs a little over. It has stalled only if another had to win for it.
  if (has('silent', 'expiring', 'expired', 'discharged', 'given_back') || (has('overdue') && has('won'))) return 'stalled';
  return attempts.filter(attempt => attempt.state !== 'lapsed').length > 1 ? 'raced' : null;
}
