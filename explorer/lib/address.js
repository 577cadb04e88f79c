// An address with its EIP-55 checksum, which is in the case of its letters. The API gives lower
// case, and browsers have no Keccak-256, so that is here too: FIPS 202 with Keccak's own padding.

const MOST_CACHED = 4096;
const cache = new Map();

export const isAddress = text => /^0x[0-9a-f]{40}$/i.test(text);

export function checksummed(address) {
  if (cache.size >= MOST_CACHED) cache.clear();
  if (!cache.has(address)) {
    const digits = [...address.slice(2).toLowerCase()];
    const hash = keccak256(digits.map(digit => digit.charCodeAt(0)));
    const isUpper = i => hash[i >> 1] & (i % 2 ? 0x08 : 0x80);
    cache.set(address, `0x${digits.map((digit, i) => (isUpper(i) ? digit.toUpperCase() : digit)).join('')}`);
  }
  return cache.get(address);
}

const RATE_BYTES = 136;
const rotate = (lane, bits) => BigInt.asUintN(64, lane << BigInt(bits)) | (lane >> BigInt(64 - bits));

/** The hash of a message that is shorter than one block. */
function keccak256(message) {
  const state = new Uint8Array(200);
  state.set([...message, 0x01]);
  state[RATE_BYTES - 1] |= 0x80;
  const view = new DataView(state.buffer);
  const lanes = Array.from({ length: 25 }, (_, i) => view.getBigUint64(8 * i, true));
  permute(lanes).forEach((lane, i) => view.setBigUint64(8 * i, lane, true));
  return state.slice(0, 32);
}

/** Keccak-f[1600]. Lane (x, y) is at x + 5y. */
function permute(lanes) {
  for (let round = 0, register = 1; round < 24; round++) {
    // θ
    const parity = [0, 1, 2, 3, 4].map(x => lanes[x] ^ lanes[x + 5] ^ lanes[x + 10] ^ lanes[x + 15] ^ lanes[x + 20]);
    const effect = parity.map((_, x) => parity[(x + 4) % 5] ^ rotate(parity[(x + 1) % 5], 1));
    const mixed = lanes.map((lane, i) => lane ^ effect[i % 5]);
    // ρ and π
    const moved = [...mixed];
    for (let t = 0, x = 1, y = 0; t < 24; t++, [x, y] = [y, (2 * x + 3 * y) % 5]) {
      moved[y + 5 * ((2 * x + 3 * y) % 5)] = rotate(mixed[x + 5 * y], (((t + 1) * (t + 2)) / 2) % 64);
    }
    // χ
    const along = (i, steps) => moved[i - (i % 5) + ((i + steps) % 5)];
    lanes = moved.map((lane, i) => lane ^ (~along(i, 1) & along(i, 2)));
    // ι, with the round's constant from a linear feedback shift register
    for (let j = 0; j < 7; j++) {
      if (register & 1) lanes[0] ^= 1n << BigInt(2 ** j - 1);
      register = (register << 1) ^ (register & 0x80 ? 0x171 : 0);
    }
  }
  return lanes;
}
