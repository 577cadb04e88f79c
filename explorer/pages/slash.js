// One slash, and the evidence that it was deserved.

import { read, urlOf } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, length, moment, quoted, size } from '../lib/format.js';
import { numberOf } from '../lib/links.js';
import { card, command, facts, heading, link } from '../parts/layout.js';
import { badge } from '../parts/marks.js';
import { jobLink, longHex, name, proverLink } from '../parts/names.js';
import { grounds } from '../parts/slashes.js';

const PATH = 'slashes/{rollup}/{sequence}/{level}/{index}/{attempt}';

export async function slashPage({ rollup, sequence, epoch, level, index, attempt }, { draw }) {
  const fields = { rollup, sequence, epoch, level, index, attempt };
  const { slash, verdicts } = await read(PATH, fields);
  const { forgery, expiry } = slash.evidence;
  const lease = `${rollup}/${numberOf(fields)}/${level}.${index}/${attempt}`;
  const [offence, evidence] = forgery ? ofForgery(forgery, verdicts) : ofExpiry(expiry);
  draw(`Slash ${lease}`,
    heading({
      trail: [link('#/slashes', 'Slashes')],
      title: `${count(slash.amount)} burnt`,
      badge: badge(grounds(slash)),
      lead: [proverLink(slash.prover), offence],
      action: h('a.button', { href: urlOf(PATH, fields), download: 'evidence.json' }, 'Download the evidence'),
    }),
    card('Evidence', null, h('div.ruled', {}, facts(
      ['Job', [jobLink(slash.lease.job), `, attempt ${slash.lease.attempt}`]],
      ['Settled', moment(slash.corrected_time ?? slash.time)],
      ...evidence))),
    card('Check it yourself', null,
      h('p.nothing', {}, 'This recovers every signature and repeats the check, on your own machine.'),
      command(`coppice ledger slash ${lease.startsWith('-') ? '-- ' : ''}${quoted(lease)}`)));
}

const signed = bytes => h('details', {}, h('summary', {}, size((bytes.length - 2) / 2)), longHex(bytes));

const ofForgery = ({ delivery, task, proof }, verdicts) => [
  ' signed for a proof that a majority of the coordinators checked and rejected.',
  [
    ['Proof system', name(task.profile.system)],
    ['State before', longHex(task.statement.before)],
    ['State after', longHex(task.statement.after)],
    ['The bad proof', [`${size(proof.size)}, with digest `, longHex(proof.digest)]],
    ['Its signed delivery', signed(delivery)],
    verdicts && ['The signed verdicts', signed(verdicts)],
  ],
];

const ofExpiry = ({ claim, term, settled_at }) => [
  ' claimed a lease, and no valid proof reached a majority of the coordinators before it expired.',
  [
    ['Time allowed', length(term.expires_at - term.claimed_at)],
    ['Waited after expiry', length(settled_at - term.expires_at)],
    ['Its signed claim', signed(claim)],
  ],
];
