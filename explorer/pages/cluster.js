// The coordinators: who leads, who lags, and who is catching up. It needs no majority.

import { every, read } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { ago, count, length, moment, plural, sentence, size, variant } from '../lib/format.js';
import { explorerOf } from '../lib/links.js';
import { card, figures, heading, link, muted, table } from '../parts/layout.js';
import { badge, state } from '../parts/marks.js';
import { hex } from '../parts/names.js';

const STAGES = { learning: 'Newcomers are catching up.', joint: 'Old and new members must both agree.' };

const addressesIn = agreement => agreement.proposal.members.map(member => member.address);

/** The coordinators as this one hears from them, with the present `voters` and how many of those are `serving`. */
export async function readCluster() {
  const [cluster, membership] = await Promise.all([read('cluster'), read('membership', { local: true })]);
  const voters = addressesIn(membership.eras.at(-1).agreement);
  const serving = cluster.members.filter(it => it.status?.ready && voters.includes(it.member.address)).length;
  return { ...cluster, ...membership, voters, serving };
}

export async function clusterPage(_, { signal, draw }) {
  await every(1000, signal, async () => {
    const { members, seen_by, eras, transition, voters, serving } = await readCluster();
    const staying = transition ? addressesIn(transition.agreement) : voters;
    const statuses = members.map(it => it.status).filter(Boolean);
    const leader = members.find(it => it.status?.ready && it.status.leader === it.member.address);
    const majority = (voters.length >> 1) + 1;
    const role = ({ member: { address }, status }) => {
      if (address === leader?.member.address) return h('b', {}, 'Leader');
      if (!voters.includes(address)) return 'Joining';
      if (!staying.includes(address)) return 'Leaving';
      return status ? 'Follower' : muted('–');
    };
    const highest = field => Math.max(...statuses.map(status => Number(status[field])), 0);
    draw('Cluster',
      heading({ title: 'Cluster', ...verdict(serving, majority, voters.length) }),
      figures(
        ['Leader', leader ? hex(leader.member.address) : 'None', [leader && `${explorerOf(leader.member).host}, `, `term ${count(highest('term'))}`]],
        ['Serving', `${serving} of ${voters.length}`, `a majority is ${majority}`],
        ['Log', count(highest('applied')), 'entries applied'],
        ['Members', transition ? 'Changing' : 'Settled', transition ? STAGES[variant(transition.stage, 'STAGE')] : eras.length > 1 ? `since ${moment(eras.at(-1).corrected_since ?? eras.at(-1).since)}` : 'as at the founding']),
      card('Coordinators', 'As this one hears from them', list(members, seen_by, role)),
      statuses.some(status => status.workers.length) && card('Workers', 'They store and check long proofs', workers(members)));
  });
}

function verdict(serving, majority, size) {
  const spare = serving - majority;
  if (spare < 0) return { badge: badge(['No majority', 'forged']), lead: 'Too few coordinators are serving, as far as this one can tell. Nothing is decided, and no lease expires, until more are.' };
  return {
    badge: badge(serving === size ? ['Healthy', 'proved'] : ['Degraded', 'stalled']),
    lead: spare ? `The market can lose ${plural(spare, 'coordinator')} and carry on.` : 'There is no coordinator to spare: the market would wait if one failed.',
  };
}

function condition({ status, catching_up }) {
  if (!status) return [['Not answering', 'forged']];
  if (status.fork) return [['Fork refused', 'forged'], status.fork];
  if (catching_up) return [['Catching up', 'working'], catching_up];
  if (!status.ready) return [['Out of service', 'stalled'], 'not in touch with a majority'];
  const checker = status.backends.find(backend => backend.outage !== null);
  if (checker) return [['Abstaining', 'stalled'], `it cannot check ${checker.system}: ${checker.outage}`];
  if (!Number(status.spare_bytes)) return [['Short of space', 'stalled'], 'it votes for no new batch'];
  return status.repairing ? [['Repairing', 'working'], status.repairing] : [['Serving', 'proved']];
}

function release({ status }) {
  const [number, commit] = status?.version.split('+') ?? ['–'];
  return [muted(number), commit && h('small', {}, commit)];
}

function list(members, own, role) {
  const readings = members.map(it => Number(it.last_reading)).sort((a, b) => b - a);
  // One wild clock must not make all the others look stale.
  const present = Math.max(readings[readings.length >> 1], ...members.filter(it => it.member.address === own).map(it => Number(it.last_reading)));
  const place = ({ member }) => [
    h('b', {}, link(`${explorerOf(member)}#/cluster`, explorerOf(member).host)),
    h('small', {}, hex(member.address), member.address === own && ' · this one'),
  ];
  const described = member => {
    const [label, detail] = condition(member);
    return [state(label), detail && h('small', {}, sentence(detail))];
  };
  return table(members, [
    ['Coordinator', place],
    ['Role', role, 'wide'],
    ['Condition', described, 'wraps'],
    ['Lag', ({ lag }) => (lag === null ? muted('–') : plural(lag, 'entry', 'entries')), 'number'],
    ['Last in the log', ({ last_reading }) => muted(last_reading === '0' ? 'never' : ago(last_reading, present)), 'number wide'],
    ['Clock skew', ({ status }) => muted(status ? `${(Number(status.clock_skew_ms) / 1000).toFixed(1)} s` : '–'), 'number wide'],
    ['Release', release, 'number wide'],
  ]);
}

function workers(members) {
  const rows = members.flatMap(({ member, status }) => (status?.workers ?? []).map(worker => ({ ...worker, member })));
  return table(rows, [
    ['Worker', ({ name, address }) => [h('b', {}, name), h('small', {}, address)]],
    ['Coordinator', ({ member }) => explorerOf(member).host, 'wide'],
    ['Condition', ({ trouble }) => state(trouble ? [sentence(trouble), 'stalled'] : ['Serving', 'proved']), 'wraps'],
    ['Check backlog', ({ check_backlog }) => muted(length(Number(check_backlog))), 'number wide'],
    ['Free disk', ({ free_bytes }) => size(Number(free_bytes)), 'number'],
  ]);
}
