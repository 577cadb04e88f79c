// One job: every offer and lease on a timeline.

import { SETTLED, every, exactly, read } from '../lib/api.js';
import { STATES, attemptsIn, covers, isUnderWay, troubleIn, winnerOf } from '../lib/attempts.js';
import { h } from '../lib/dom.js';
import { count, jobName, length, plural, spanName } from '../lib/format.js';
import { to, withQuery } from '../lib/links.js';
import { card, figures, heading, link, muted, pager, table } from '../parts/layout.js';
import { badge, state } from '../parts/marks.js';
import { name, proverLink, trailTo } from '../parts/names.js';
import { empty } from '../parts/states.js';
import { timeline } from '../parts/timeline.js';
import { ancestorsOf, childrenOf, parentOf } from '../tree/shape.js';

const STORIES = {
  forged: 'A bad proof was caught before anything was built on it, so only this job was repeated.',
  stalled: 'A prover fell behind or gave it back, so the job was offered to another as well.',
  raced: 'It was raced, to keep the batch from waiting on one prover. Only the first valid proof is paid.',
};

export async function jobPage({ rollup, sequence, epoch, level, index, from }, { signal, draw }) {
  let { levels, record } = await read('batches/{rollup}/{sequence}', { rollup, sequence, epoch });
  const job = { batch: exactly(record.admission.batch), position: { level: Number(level), index: Number(index) } };
  await every(500, signal, async () => {
    if (!record.finality && !record.abandonment) ({ record } = await read('batches/{rollup}/{sequence}', job.batch));
    const page = await read('jobs/{rollup}/{sequence}/{level}/{index}', { ...job.batch, level, index, from });
    const own = attemptsIn(page).sort((a, b) => a.lease.attempt - b.lease.attempt);
    const attempts = [...own, ...(winnerOf(own) || from ? [] : await spansOver(job, levels[0].jobs))].sort((a, b) => a.offeredAt - b.offeredAt);
    const now = Number(page.lease_time);
    draw(`${jobName(job.position)} of ${rollup} #${sequence}`,
      heading({
        trail: trailTo(job.batch),
        title: jobName(job.position),
        badge: badge(standing(attempts, record)),
        lead: [relatives(job, levels[0].jobs), ' ', STORIES[troubleIn(attempts)]],
      }),
      attempts.length
        ? [summary(attempts, now, record), chart(attempts, now), list(attempts, now)]
        : h('section.card', {}, record.abandonment
          ? empty('Never offered', 'Its batch was abandoned first.')
          : empty('No offer yet', 'A job is offered once its inputs are proved and a prover is free.')),
      pager(['First', from && to.job(job)], ['Later', page.next && withQuery({ from: page.next })]));
    if ((winnerOf(attempts) || record.abandonment) && !page.open.length) return SETTLED;
  });
}

/** The spans that cover a job from above. Each is listed under its top. */
async function spansOver({ batch, position }, leaves) {
  const pages = await Promise.all(ancestorsOf(leaves, position).map(top => read('jobs/{rollup}/{sequence}/{level}/{index}', { ...batch, ...top })));
  return pages.flatMap(attemptsIn).filter(attempt => covers(attempt, position));
}

function standing(attempts, { abandonment }) {
  if (winnerOf(attempts)) return ['Proved', 'proved'];
  return attempts.some(isUnderWay) ? ['Proving', 'working'] : [abandonment ? 'Abandoned' : 'Waiting', 'idle'];
}

function relatives({ batch, position: { level, index } }, leaves) {
  const relative = position => link(to.job({ batch, position }), jobName(position).toLowerCase());
  const [left, right] = childrenOf(leaves, { level, index }).map(relative);
  const parent = parentOf(leaves, { level, index });
  return [
    level ? ['Joins ', left, ' and ', right] : `Proves part ${index + 1} of ${leaves} of the transactions`,
    parent ? [', and goes into ', relative(parent), '.'] : ', and is the root.',
  ];
}

function summary(attempts, now, { abandonment }) {
  const winner = winnerOf(attempts);
  const until = winner?.endedAt ?? (abandonment ? Math.max(...attempts.map(it => it.endedAt ?? now)) : now);
  const slashed = attempts.filter(attempt => attempt.slashed);
  return figures(
    [winner ? 'Proved in' : 'Open for', length(until - attempts[0].offeredAt), 'from the first offer'],
    ['Offers', count(attempts.length), `${count(attempts.filter(it => it.claimedAt !== null).length)} claimed`],
    ['Reward', winner ? count(winner.reward) : '–', winner ? [winner.height ? 'for the whole span, to ' : 'to ', proverLink(winner.prover)] : 'for the first valid proof'],
    ['Burnt', count(slashed.reduce((total, it) => total + BigInt(it.slashed), 0n)), plural(slashed.length, 'slash', 'slashes')]);
}

function chart(attempts, now) {
  const reach = ({ state: key, offeredAt, dueAt, expiresAt, endedAt }) => {
    if (key === 'lapsed') return offeredAt;
    return key === 'expired' || key === 'expiring' ? expiresAt : endedAt ?? Math.max(now, dueAt);
  };
  const row = attempt => ({ label: proverLink(attempt.prover), attempts: [attempt], aside: STATES[attempt.state][0] });
  return card('Timeline', 'In lease time, which stands still in an outage',
    h('div.roomy', {}, timeline(attempts.map(row), { start: attempts[0].offeredAt, end: Math.max(...attempts.map(reach)), now })));
}

function list(attempts, now) {
  const ifClaimed = cell => attempt => (attempt.claimedAt === null ? muted('–') : length(cell(attempt)));
  const money = ({ lease, reward, slashed }) => {
    if (slashed) return link(to.slash(lease), h('span.loss', {}, `−${count(slashed)}`));
    return reward ? h('span.gain', {}, `+${count(reward)}`) : muted('–');
  };
  return card('Offers and leases', null, table(attempts, [
    ['Attempt', attempt => attempt.lease.attempt, 'wide'],
    ['Prover', attempt => [proverLink(attempt.prover), attempt.machine && [' ', name(attempt.machine)]]],
    ...(attempts.some(it => it.height) ? [['Covers', attempt => link(to.job(attempt.lease.job), spanName(attempt))]] : []),
    ['Outcome', attempt => state(STATES[attempt.state])],
    ['Offered at', attempt => length(attempt.offeredAt - attempts[0].offeredAt), 'number wide'],
    ['Claimed after', ifClaimed(it => it.claimedAt - it.offeredAt), 'number wide'],
    ['Held for', ifClaimed(it => Math.min(it.endedAt ?? now, it.expiresAt) - it.claimedAt), 'number wide'],
    ['Allowed', ifClaimed(it => it.expiresAt - it.claimedAt), 'number wide'],
    ['Money', money, 'number'],
  ]));
}
