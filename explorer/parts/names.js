// Things by name, as links to their pages.

import { checksummed, isAddress } from '../lib/address.js';
import { h } from '../lib/dom.js';
import { jobName, shorten } from '../lib/format.js';
import { numberOf, to } from '../lib/links.js';
import { link } from './layout.js';

/** Text that a user chose. It is isolated, so that it cannot turn the words around it backwards. */
export const name = text => h('bdi', {}, text);

/** A digest as it is, or an address with its checksum. */
const cased = text => (isAddress(text) ? checksummed(text) : text);

export const hex = text => h('span.hex', { title: cased(text) }, shorten(cased(text)));
export const longHex = text => h('span.hex.long', {}, cased(text));

export const rollupLink = rollup => link(to.rollup(rollup), name(rollup));
export const proverLink = address => link(to.prover(address), hex(address));
export const batchName = batch => [name(batch.rollup), ` #${numberOf(batch)}`];
export const batchLink = batch => link(to.batch(batch), batchName(batch));
export const jobLink = job => link(to.job(job), batchName(job.batch), ` · ${jobName(job.position).toLowerCase()}`);

/** The links that lead to a batch's job. */
export const trailTo = batch => [link('#/rollups', 'Rollups'), rollupLink(batch.rollup), link(to.batch(batch), `#${numberOf(batch)}`)];
