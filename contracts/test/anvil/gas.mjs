// Measures whole transactions on anvil, with their 21,000 and their calldata.
import { keccak256, zeroAddress } from "viem";
import { bytesOf, compiled, CHAIN_ID, DISPUTE_PERIOD, keyOf } from "./chain.mjs";
import { addresses, Commitments, domainOf, hash, Pot, quorum, Tree } from "./reference.mjs";

const ACCOUNTS = 20_000;
const ROLLUPS = 3;

/** The prototype's gas, on which the design was accepted. No call may take over 15% more. */
export const BUDGET = {
  "deposit": 74_100,
  "request an exit": 53_500,
  "checkpoint, 3 of 5": 90_600,
  "checkpoint with a rotation": 93_500,
  "checkpoint, 5 of 9": 108_600,
  "first claim": 99_800,
  "later claim": 65_200,
  "settle 1 by certificate": 78_600,
  "settle 20 by certificate": 109_900,
  "settle 20 by checkpoint": 86_200,
  "settle 1 by certificate and Groth16": 285_700,
  "freeze": 27_400,
  "escape": 101_800,
  "refund": 70_500,
};

export async function measure(chain) {
  const keys = Array.from({ length: 9 }, (_, index) => keyOf(`coordinator ${index + 1}`));
  let members = keys.slice(0, 5);
  const bridge = await chain.deployBridge(addresses(members));
  const gas = { "deploy the bridge": bridge.gas };
  const market = new Commitments();
  const sign = (type, value) =>
    quorum(domainOf(CHAIN_ID, bridge.address), type, value, members, members.slice(-(members.length + 1) / 2));
  const post = async (next) => {
    const checkpoint = market.cut((chain.now += 3_600n), next);
    const used = await chain.send(bridge, "post", [checkpoint, await sign("Checkpoint", checkpoint)]);
    members = next;
    return used;
  };

  // Neither user holds the token yet, so the first payment to each also pays for a new balance.
  const [alice, bob] = ["alice", "bob"].map((name) => keyOf(name).address);
  for (const account of [alice, bob]) {
    gas["deposit"] = await chain.send(bridge, "deposit", [account, 1_000_000n]);
    market.read(account, 1_000_000n, chain.now);
    market.post([Pot.mint], [Pot.balance, account], 1_000_000n);
  }
  gas["request an exit"] = await chain.send(bridge, "requestExit");
  market.read(chain.sender, 0n, chain.now);
  const leafOf = (index) => (index < 2 ? hash("Account", market.accounts[index]) : bytesOf(`account ${index}`));
  market.accountsTree = new Tree(Array.from({ length: ACCOUNTS }, (_, index) => leafOf(index)));
  const leaf = (index) => [market.latest, market.accounts[index], market.accountsTree.proof(index)];

  const verifier = await chain.deploy(compiled("ToyGroth16", "Verifiers"));
  const rollups = [];
  for (let index = 0; index < ROLLUPS; index++) {
    rollups.push(await Rollup.deploy(chain, market, bridge, index === 1 ? verifier.address : zeroAddress));
  }
  const [plain, proved] = rollups;
  gas["deploy a rollup"] = plain.contract.gas;
  const settle = async (rollup, count) => {
    const update = rollup.finalize(count);
    if (rollup === proved) update.proofs = [await chain.read(verifier, "prove", [update.batches[0]])];
    return chain.send(rollup.contract, "settle", [update, await sign("Head", market.heads[rollup.index])]);
  };
  // The very first batch also pays for a new storage slot.
  await settle(plain, 1);
  await settle(proved, 1);
  gas["settle 1 by certificate"] = await settle(plain, 1);
  gas["settle 20 by certificate"] = await settle(plain, 20);
  gas["settle 1 by certificate and Groth16"] = await settle(proved, 1);
  const twenty = plain.finalize(20);

  await post(members);
  gas["checkpoint, 3 of 5"] = await post(members);
  gas["checkpoint with a rotation"] = await post(keys);
  for (const name of ["first claim", "later claim"]) {
    market.post([Pot.balance, alice], [Pot.withdrawn, alice], 1_000n);
    gas["checkpoint, 5 of 9"] = await post(keys);
    chain.now += DISPUTE_PERIOD;
    gas[name] = await chain.send(bridge, "claim", leaf(0));
  }
  const headProof = market.rollupsTree.proof(plain.index);
  gas["settle 20 by checkpoint"] = await chain.send(plain.contract, "settleByCheckpoint", [twenty, market.latest, headProof]);

  await chain.send(bridge, "deposit", [alice, 1_000n]);
  const unread = market.read(alice, 1_000n, chain.now);
  gas["freeze"] = await chain.send(bridge, "freeze", [], chain.guardian);
  gas["escape"] = await chain.send(bridge, "escape", leaf(1));
  gas["refund"] = await chain.send(bridge, "refund", [market.latest, unread]);
  return gas;
}

class Rollup {
  state = bytesOf("start");

  static async deploy(chain, market, bridge, verifier) {
    const rollup = Object.assign(new Rollup(), { market });
    const [name, start, operator] = [`rollup ${market.heads.length}`, rollup.state, chain.sender];
    rollup.index = market.register({ network: bytesOf("network"), name, operator, system: "", depth: 8, settings: "0x", start });
    const id = market.heads[rollup.index].rollup;
    rollup.contract = await chain.deploy(compiled("ExampleRollup"), [bridge.address, id, start, operator, verifier]);
    return rollup;
  }

  /** Makes `count` batches final, and returns the update that settles them. */
  finalize(count) {
    const batches = Array.from({ length: count }, () =>
      this.market.finalize(this.index, bytesOf(`after ${this.state}`), this.state, (this.state = keccak256(this.state))),
    );
    return { batches, superseded: [], proofs: [] };
  }
}
