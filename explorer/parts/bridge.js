// @ts-check
// The bridge of a network whose money is a token on Ethereum, as the coordinators know it.

import { count, length, money, plural } from '../lib/format.js';
import { card, facts, muted, table } from './layout.js';
import { hex, longHex } from './names.js';

/**
 * @typedef {{ number: string, time: string }} Sheet
 * @typedef {{ coordinator: string, time?: string | null }} Sighting
 * @typedef {{ contract: { chain_id: string, address: string, token: string }, deposit_count: string, settled: Sheet,
 *   pending?: Sheet | null, is_frozen: boolean, time: string, sightings: Sighting[] }} Bridge
 */

/** The genesis file is TOML, and has this table only if there is a bridge. @param {{ genesis: string }} network */
export const hasBridge = ({ genesis }) => /\n\[bridge\]\n(\w+ = .*\n)+$/.test(genesis);

/** @param {Bridge} bridge @param {{ time: string, supply: { minted: string, cashed_out: string } }} market */
export function bridgeCard(bridge, { time, supply }) {
  // Ethereum counts seconds, and a local chain's clock may run ahead of the coordinators'.
  const now = Math.max(Number(time), 1000 * Number(bridge.time));
  const since = (/** @type {string} */ then) => length(now - 1000 * Number(then));
  const { contract, settled, pending } = bridge;
  return card('Bridge', bridge.is_frozen ? 'frozen for good' : `on chain ${contract.chain_id}`,
    facts(
      ['Contract', longHex(contract.address)],
      ['Token', longHex(contract.token)],
      ['Deposited', `${money(supply.minted)} in ${plural(bridge.deposit_count, 'deposit')}`],
      ['Cashed out', money(supply.cashed_out)],
      ['Posted balance sheet', settled.number === '0' ? muted('none yet') : `No. ${count(settled.number)}, ${since(settled.time)} old`],
      ['Pending balance sheet', pending ? `No. ${count(pending.number)}, waiting for ${since(pending.time)}` : muted('none')]),
    table(bridge.sightings, [
      ['Coordinator', (/** @type {Sighting} */ it) => hex(it.coordinator)],
      ['Behind Ethereum', (/** @type {Sighting} */ it) => (it.time ? since(it.time) : muted('has read nothing')), 'number'],
    ]));
}
