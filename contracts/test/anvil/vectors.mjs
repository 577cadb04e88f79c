// Computes vectors.json: the short life of one network, and trees of each small size.
import { domainSeparator, getContractAddress, hashTypedData, keccak256, toHex, zeroAddress } from "viem";
import { bytesOf, CHAIN_ID, keyOf, START } from "./chain.mjs";
import { addresses, Commitments, domainOf, GENESIS, hash, Pot, quorum, Tree, types } from "./reference.mjs";

const hashed = (type, value) => ({ value: structuredClone(value), hash: hash(type, value) });

async function signed(domain, primaryType, message, members, signers) {
  const digest = hashTypedData({ domain, types, primaryType, message });
  return { ...hashed(primaryType, message), digest, quorum: await quorum(domain, primaryType, message, members, signers) };
}

function describeTypes() {
  const describe = ([name, fields]) => {
    const encoding = `${name}(${fields.map(({ name, type }) => `${type} ${name}`).join(",")})`;
    return [name, { encoding, typeHash: keccak256(toHex(encoding)) }];
  };
  return Object.fromEntries(Object.entries(types).map(describe));
}

function treeOf(size) {
  const leaves = Array.from({ length: size }, (_, index) => bytesOf(`leaf ${index}`));
  const tree = new Tree(leaves);
  return { leaves, root: tree.root, proofs: leaves.map((_, index) => tree.proof(index)) };
}

export async function vectors() {
  const names = [1, 2, 3, 4, 5, 6].map((number) => `coordinator ${number}`);
  const keys = names.map(keyOf);
  const [founders, successors] = [keys.slice(0, 5), keys.slice(1)];
  const [operator, prover, friend] = ["operator", "prover", "friend"].map((name) => keyOf(name).address);
  // The sender's first two transactions deploy the token and mint it.
  const domain = domainOf(CHAIN_ID, getContractAddress({ from: keyOf("sender").address, nonce: 2n }));
  const chainless = domainOf(0, zeroAddress);

  const market = new Commitments();
  const [messages, entries, rollups, batches, certificates, checkpoints] = [[], [], [], [], [], []];
  const post = (from, to, amount) => entries.push(hashed("Entry", market.post(from, to, amount)));
  const read = (account, amount, time) => {
    messages.push(hashed("Message", market.read(account, amount, time)));
    if (amount > 0n) post([Pot.mint], [Pot.balance, account], amount);
  };
  const register = (name, system, depth, settings) => {
    const registration = { network: bytesOf("network"), name, operator, system, depth, settings, start: bytesOf("start") };
    rollups.push(hashed("Rollup", registration));
    market.register(registration);
  };
  const finalize = async (before, after) => {
    batches.push(hashed("Batch", market.finalize(0, bytesOf(`transactions ${batches.length}`), bytesOf(before), bytesOf(after))));
    certificates.push(await signed(domain, "Head", market.heads[0], founders, founders.slice(0, 3)));
  };
  const cut = async (time, members, next) => {
    const leaves = (type, values, tree) => values.map((value, index) => ({ ...hashed(type, value), proof: tree.proof(index) }));
    checkpoints.push({
      ...(await signed(domain, "Checkpoint", market.cut(time, next), members, members.slice(2))),
      accounts: leaves("Account", market.accounts, market.accountsTree),
      heads: leaves("Head", market.heads, market.rollupsTree),
    });
  };

  await cut(START, founders, founders);

  read(operator, 5_000_000_000n, START + 12n);
  read(prover, 1_000n, START + 24n);
  post([Pot.balance, prover], [Pot.stake, prover], 900n);
  register("kestrel", "openvm", 8, "0x0102ff");
  register("燕", "stand-in", 0, "0x");
  post([Pot.balance, operator], [Pot.burnt], 20n);
  post([Pot.balance, operator], [Pot.escrow, operator], 600n);
  post([Pot.escrow, operator], [Pot.balance, prover], 250n);
  await finalize("start", "a");
  await finalize("a", "b");
  // The third batch rewinds, and supersedes the second.
  await finalize("a", "c");
  post([Pot.balance, prover], [Pot.withdrawn, prover], 300n);
  await cut(START + 3_600n, founders, successors);

  post([Pot.balance, operator], [Pot.balance, friend], 77n);
  read(prover, 0n, START + 4_000n);
  post([Pot.stake, prover], [Pot.unbonding, prover], 900n);
  post([Pot.unbonding, prover], [Pot.burnt], 100n);
  await cut(START + 7_200n, successors, successors);

  return {
    types: describeTypes(),
    domain: { value: domain, separator: domainSeparator({ domain }) },
    coordinators: names.map((name) => ({ secret: bytesOf(name), address: keyOf(name).address })),
    committees: [founders, successors].map((members) => hashed("Committee", { members: addresses(members) })),
    messages,
    entries,
    rollups,
    batches,
    certificates,
    genesis: hashed("Checkpoint", GENESIS),
    checkpoints,
    withoutChain: {
      domain: { value: chainless, separator: domainSeparator({ domain: chainless }) },
      certificate: await signed(chainless, "Head", market.heads[0], founders, founders.slice(0, 3)),
    },
    trees: [0, 1, 2, 3, 4, 5, 6, 7].map(treeOf),
  };
}
