// The fees, limits and proof systems in force, and every amendment of them.

import { every, read } from '../lib/api.js';
import { count } from '../lib/format.js';
import { amendmentsOf, amendmentTable } from '../parts/amendments.js';
import { card, heading, table } from '../parts/layout.js';
import { state } from '../parts/marks.js';
import { empty } from '../parts/states.js';

const values = rules => table(rules, [['Rule', rule => rule.name], ['Value', rule => count(rule.value), 'number']]);

function condition({ is_retired, is_suspended }) {
  if (is_suspended) return [is_retired ? 'Retired and suspended' : 'Suspended', 'forged'];
  return is_retired ? ['Retired', 'idle'] : ['Open', 'proved'];
}

export async function rulesPage(_, { signal, draw }) {
  await every(2000, signal, async () => {
    const rulebook = await read('rules');
    const amendments = amendmentsOf(rulebook);
    const isOfScheduler = rule => rule.name.startsWith('scheduler.');
    draw('Rules',
      heading({
        title: 'Rules',
        lead: 'A majority of the coordinators can amend these. An amendment waits for longer than a prover needs to leave, and open batches keep their terms.',
      }),
      card('Amendments', null, amendments.length ? amendmentTable(amendments) : empty('The rules are those of the genesis file')),
      card('Proof systems', null, table(rulebook.systems, [['Name', system => system.name], ['State', system => state(condition(system))]])),
      card('Fees and limits', 'times in milliseconds', values(rulebook.rules.filter(rule => !isOfScheduler(rule)))),
      card('Scheduler', 'ratios in millionths', values(rulebook.rules.filter(isOfScheduler))));
  });
}
