// The addresses of pages. `routes.js` reads them back.

import { checksummed, isAddress } from './address.js';

/** A batch's number and epoch, as the command line writes them. */
export const numberOf = ({ sequence, epoch }) => (Number(epoch) ? `${sequence}@${epoch}` : sequence);

const batchPath = batch => `${encodeURIComponent(batch.rollup)}/${numberOf(batch)}`;
/** A number with no epoch leads to the latest batch that had it, so epoch 0 is spelt out here. */
const epochZero = ({ epoch }) => (epoch === undefined || Number(epoch) ? '' : '@0');
const jobPath = ({ batch, position }) => `${batchPath(batch)}/${position.level}.${position.index}`;

export const to = {
  rollup: name => `#/rollup/${encodeURIComponent(name)}`,
  batch: batch => `#/batch/${batchPath(batch)}${epochZero(batch)}`,
  job: job => `#/job/${jobPath(job)}`,
  slash: lease => `#/slash/${jobPath(lease.job)}/${lease.attempt}`,
  prover: address => `#/prover/${checksummed(address)}`,
};

/** The same page with this query. */
export const withQuery = fields => `${location.hash.split('?')[0]}?${new URLSearchParams(fields)}`;

/** Another coordinator's explorer. It serves cleartext and TLS on one port, as this one does. */
export const explorerOf = member => new URL(member.rpc_url.replace(/^https?:/, location.protocol));

/** Where a search leads. It takes every name that the command line prints. */
export function searchFor(typed) {
  const text = typed.trim() || typed;
  // An address goes on as it was typed, so that the API can refuse a bad checksum.
  if (isAddress(text)) return `#/prover/0x${text.slice(2)}`;
  if (/^0x[0-9a-f]{1,39}$/i.test(text)) return `#/provers?from=${text.toLowerCase().padEnd(42, '0')}`;
  const [, rollup, sequence, epoch, level, index] = text.match(/^([^/]+)(?:\/| #)(\d+)(?:@(\d+))?(?:\/(\d+)\.(\d+)(?:\/\d+)?)?$/) ?? [];
  if (level) return to.job({ batch: { rollup, sequence, epoch }, position: { level, index } });
  return rollup ? to.batch({ rollup, sequence, epoch }) : `#/rollups?${new URLSearchParams({ find: text })}`;
}
