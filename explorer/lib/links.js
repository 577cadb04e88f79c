// The addresses of pages. `routes.js` reads them back.

import { checksummed, isAddress } from './address.js';

/** A batch's number and epoch, as the command line writes them. */
export const numberOf = ({ sequence, epoch }) => (Number(epoch) ? `${sequence}@${epoch}` : sequence);

/** A number with no epoch leads to the latest batch that had it, so epoch 0 is spelt out here. */
const batchPath = ({ rollup, sequence, epoch }) => `${encodeURIComponent(rollup)}/${sequence}${epoch === undefined ? '' : `@${epoch ?? 0}`}`;
const jobPath = ({ batch, position }) => `${batchPath(batch)}/${position.level}.${position.index}`;

export const to = {
  rollup: name => `#/rollup/${encodeURIComponent(name)}`,
  batch: batch => `#/batch/${batchPath(batch)}`,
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
  const digits = text.replace(/^0x/i, '');
  if (isAddress(`0x${digits}`)) return `#/prover/0x${digits}`;
  if (/^0x[0-9a-f]{1,39}$/i.test(text)) return `#/provers?from=${text.toLowerCase().padEnd(42, '0')}`;
  const [, rollup, sequence, epoch, level, index, attempt] = text.match(/^([^/]+)(?:\/| #)(\d+)(?:@(\d+))?(?:\/(\d+)\.(\d+)(\/\d+)?)?$/) ?? [];
  // A lease belongs to one epoch, and its name leaves out the first.
  if (level) return to.job({ batch: { rollup, sequence, epoch: epoch ?? (attempt && 0) }, position: { level, index } });
  return rollup ? to.batch({ rollup, sequence, epoch }) : `#/rollups?${new URLSearchParams({ find: text })}`;
}
