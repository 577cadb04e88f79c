// Amendments of the rules: those that are agreed, and those that still lack a majority.

import { h } from '../lib/dom.js';
import { count, length, moment, plural, shorten } from '../lib/format.js';
import { table } from './layout.js';
import { state } from './marks.js';

function describe({ set, add_system, retire_system, suspend_system, resume_system }) {
  if (set) return `Set ${set.name} to ${count(set.value)}`;
  if (add_system) return `Add ${add_system.name}, with the identity ${shorten(add_system.identity)}`;
  if (retire_system) return `Retire ${retire_system}`;
  if (suspend_system) return `Suspend ${suspend_system}`;
  return resume_system ? `Resume ${resume_system}` : 'Cancel the pending amendments';
}

/** Every amendment of a rulebook, newest first. One that `isOpen` may yet come into force. */
export function amendmentsOf({ amendments, pledges, lease_time }) {
  const agreed = amendments.map(({ amendment, status, due_at }) => {
    if (status.in_force) return { ...amendment, state: [`In force since ${moment(status.in_force.since)}`, 'proved'] };
    if (status.cancelled) return { ...amendment, state: ['Cancelled', 'idle'] };
    return { ...amendment, isOpen: true, state: [`Pending, due in ${length(due_at - lease_time)}`, 'stalled'] };
  });
  const proposals = Map.groupBy(pledges.map(pledge => pledge.consent.amendment), amendment => JSON.stringify(amendment));
  const proposed = [...proposals.values()].map(alike =>
    ({ ...alike[0], isOpen: true, state: [`Proposed, with ${plural(alike.length, 'consent')}`, 'working'] }));
  return [...agreed, ...proposed].reverse();
}

export const amendmentTable = amendments => table(amendments, [
  ['Number', amendment => amendment.serial],
  ['Changes', amendment => amendment.changes.map(change => h('div', {}, describe(change)))],
  ['State', amendment => state(amendment.state)],
]);
