// ENCODING.md as code. It hashes and signs with viem's EIP-712, and shares nothing with the Solidity.
import { concat, hashStruct, keccak256, zeroAddress, zeroHash } from "viem";

const fields = (list) => list.split(",").map((field) => field.split(" ")).map(([type, name]) => ({ name, type }));

export const types = {
  Message: fields("uint64 number,bytes32 previous,address account,uint64 amount,uint64 time"),
  Entry: fields("bytes32 previous,uint8 fromPot,address fromOwner,uint8 toPot,address toOwner,uint64 amount"),
  Account: fields("address owner,uint64 withdrawn,uint64 held"),
  Rollup: fields("bytes32 network,string name,address operator,string system,uint8 depth,bytes settings,bytes32 start"),
  Batch: fields("bytes32 previous,uint64 sequence,bytes32 transactions,bytes32 stateBefore,bytes32 stateAfter"),
  Head: fields("bytes32 rollup,uint64 count,bytes32 chain"),
  Committee: fields("address[] members"),
  Checkpoint: fields(
    "uint64 number,bytes32 previous,uint64 time,uint64 inboxCount,bytes32 inboxHash,uint64 entryCount," +
      "bytes32 ledgerHash,bytes32 accountsRoot,bytes32 rollupsRoot,bytes32 nextCommittee",
  ),
};

export const Pot = { mint: 0, balance: 1, stake: 2, unbonding: 3, escrow: 4, burnt: 5, withdrawn: 6 };

export const GENESIS = Object.fromEntries(
  types.Checkpoint.map(({ name, type }) => [name, type === "bytes32" ? zeroHash : 0n]),
);

export const hash = (primaryType, data) => hashStruct({ types, primaryType, data });

export const domainOf = (chainId, verifyingContract) => ({ name: "Coppice", version: "1", chainId, verifyingContract });

export const ascending = (keys) => [...keys].sort((a, b) => (BigInt(a.address) < BigInt(b.address) ? -1 : 1));

export const addresses = (keys) => ascending(keys).map((key) => key.address);

export async function quorum(domain, primaryType, message, members, signers) {
  const sign = (key) => key.signTypedData({ domain, types, primaryType, message });
  return { members: addresses(members), signatures: await Promise.all(ascending(signers).map(sign)) };
}

function parent(left, right) {
  if (right === undefined) return left;
  return keccak256(concat(left < right ? [left, right] : [right, left]));
}

/** A Merkle tree whose leaves keep their places. Setting one costs a hash for each level. */
export class Tree {
  levels;

  constructor(leaves = []) {
    this.levels = [leaves];
    for (let level = leaves; level.length > 1; this.levels.push(level)) {
      const below = level;
      level = Array.from({ length: Math.ceil(below.length / 2) }, (_, i) => parent(below[2 * i], below[2 * i + 1]));
    }
  }

  /** Replaces a leaf, or appends one. */
  set(index, leaf) {
    this.levels[0][index] = leaf;
    for (let height = 0; this.levels[height].length > 1; height++, index >>= 1) {
      const level = this.levels[height];
      (this.levels[height + 1] ??= [])[index >> 1] = parent(level[index & ~1], level[index | 1]);
    }
  }

  get root() {
    return this.levels.at(-1)[0] ?? zeroHash;
  }

  proof(index) {
    return this.levels.map((level, height) => level[(index >> height) ^ 1]).filter((node) => node !== undefined);
  }
}

/** The state that a market adds to its own, in order to cut checkpoints and certify batches. */
export class Commitments {
  inboxCount = 0n;
  inboxHash = zeroHash;
  entryCount = 0n;
  ledgerHash = zeroHash;
  accounts = [];
  accountsTree = new Tree();
  heads = [];
  rollupsTree = new Tree();
  latest = GENESIS;

  read(account, amount, time) {
    const message = { number: ++this.inboxCount, previous: this.inboxHash, account, amount, time };
    this.inboxHash = hash("Message", message);
    return message;
  }

  post([fromPot, fromOwner = zeroAddress], [toPot, toOwner = zeroAddress], amount) {
    const entry = { previous: this.ledgerHash, fromPot, fromOwner, toPot, toOwner, amount };
    this.ledgerHash = hash("Entry", entry);
    this.entryCount++;
    this.#add(fromPot, fromOwner, -amount);
    this.#add(toPot, toOwner, amount);
    return entry;
  }

  #add(pot, owner, amount) {
    if (pot === Pot.mint || pot === Pot.burnt) return;
    let index = this.accounts.findIndex((account) => account.owner === owner);
    if (index < 0) index = this.accounts.push({ owner, withdrawn: 0n, held: 0n }) - 1;
    this.accounts[index][pot === Pot.withdrawn ? "withdrawn" : "held"] += amount;
    this.accountsTree.set(index, hash("Account", this.accounts[index]));
  }

  /** Returns the rollup's place in the tree. */
  register(registration) {
    const rollup = hash("Rollup", registration);
    const index = this.heads.length;
    this.#setHead(index, { rollup, count: 0n, chain: rollup });
    return index;
  }

  finalize(index, transactions, stateBefore, stateAfter) {
    const { rollup, count, chain } = this.heads[index];
    const batch = { previous: chain, sequence: count, transactions, stateBefore, stateAfter };
    this.#setHead(index, { rollup, count: count + 1n, chain: hash("Batch", batch) });
    return batch;
  }

  #setHead(index, head) {
    this.heads[index] = head;
    this.rollupsTree.set(index, hash("Head", head));
  }

  cut(time, nextMembers) {
    const { inboxCount, inboxHash, entryCount, ledgerHash, latest } = this;
    this.latest = {
      number: latest.number + 1n,
      previous: hash("Checkpoint", latest),
      time,
      inboxCount,
      inboxHash,
      entryCount,
      ledgerHash,
      accountsRoot: this.accountsTree.root,
      rollupsRoot: this.rollupsTree.root,
      nextCommittee: hash("Committee", { members: addresses(nextMembers) }),
    };
    return this.latest;
  }
}
