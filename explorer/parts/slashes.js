// A list of slashes, each a link to its evidence.

import { ago, count } from '../lib/format.js';
import { to } from '../lib/links.js';
import { link, muted, table } from './layout.js';
import { state } from './marks.js';
import { jobLink, proverLink } from './names.js';

export const grounds = slash => (slash.evidence.forgery ? ['Forgery', 'forged'] : ['Expiry', 'stalled']);

export function slashTable(slashes, now, { ofOneProver } = {}) {
  const prover = ['Prover', slash => proverLink(slash.prover)];
  return table(slashes, [
    ['Evidence', slash => link(to.slash(slash.lease), state(grounds(slash)))],
    ...(ofOneProver ? [] : [prover]),
    ['Job', slash => jobLink(slash.lease.job), 'wide'],
    ['Burnt', slash => count(slash.amount), 'number'],
    ['When', slash => muted(ago(slash.corrected_time ?? slash.time, now)), ofOneProver ? 'number' : 'number wide'],
  ]);
}
