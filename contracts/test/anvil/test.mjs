// The compiled contracts on a real anvil, against the reference encoder. Run `tools/forge build` first.
import assert from "node:assert/strict";
import { test } from "node:test";
import { getAddress, zeroAddress } from "viem";
import { assertCommitted, bytesOf, Chain, compiled, TIMEOUT } from "./chain.mjs";
import { BUDGET, measure } from "./gas.mjs";
import { Tree } from "./reference.mjs";
import { vectors } from "./vectors.mjs";

test("the committed bytecode is what its source compiles to", () => {
  for (const name of ["Bridge", "ExampleRollup"]) assertCommitted(`artifacts/${name}.json`, compiled(name));
});

test("the committed vectors are what the reference encoder computes", async () => {
  assertCommitted("vectors.json", await vectors());
});

test("a tree that is updated leaf by leaf is the tree that is built whole", () => {
  const [tree, leaves] = [new Tree(), []];
  for (let size = 0; size < 40; size++) {
    for (const index of [size, Math.floor(size / 3)]) {
      tree.set(index, (leaves[index] = bytesOf(`${size} ${index}`)));
      assert.deepEqual(tree.levels, new Tree(leaves).levels);
    }
  }
});

test("the contracts accept the vectors, and with no coordinator left each account escapes by its own proof", async (t) => {
  const { domain, committees, messages, rollups, batches, certificates, checkpoints } = await vectors();
  const chain = await Chain.start(t);
  const bridge = await chain.deployBridge(committees[0].value.members);
  assert.equal(getAddress(bridge.address), domain.value.verifyingContract);

  const rollupParameters = [bridge.address, rollups[0].hash, rollups[0].value.start, chain.sender, zeroAddress];
  const rollup = await chain.deploy(compiled("ExampleRollup"), rollupParameters);
  const [first, superseded, rewinding] = batches.map((batch) => batch.value);
  await chain.send(rollup, "settle", [{ batches: [first], superseded: [], proofs: [] }, certificates[0].quorum]);
  await chain.send(rollup, "settle", [{ batches: [rewinding], superseded: [superseded], proofs: [] }, certificates[2].quorum]);
  assert.equal(await chain.read(rollup, "state"), rewinding.stateAfter);

  for (const { value: message, hash } of messages) {
    chain.now = message.time;
    await chain.client.setBalance({ address: message.account, value: 10n ** 20n });
    if (message.amount > 0n) await chain.send(bridge, "deposit", [message.account, message.amount]);
    else await chain.send(bridge, "requestExit", [], message.account);
    assert.equal(await chain.read(bridge, "inboxHash", [message.number]), hash);
  }
  const last = checkpoints.at(-1);
  chain.now = last.value.time;
  for (const { value, quorum } of checkpoints) await chain.send(bridge, "post", [value, quorum]);
  assert.equal(await chain.read(bridge, "committee"), committees[1].hash);

  chain.now += TIMEOUT + 1n;
  await chain.send(bridge, "freeze");
  for (const { value, proof } of last.heads) await chain.read(bridge, "requireCheckpointed", [value, last.value, proof]);
  for (const { value: account, proof } of last.accounts) {
    await chain.send(bridge, "escape", [last.value, account, proof]);
    assert.equal(await chain.unitsOf(account.owner), account.withdrawn + account.held);
  }
  assert.equal(await chain.unitsOf(bridge.address), 120n, "what was burnt");
});

test("each call takes its committed gas, and at most 15% more than its budget", async (t) => {
  const gas = await measure(await Chain.start(t));
  assertCommitted("gas.json", gas);
  const over = Object.keys(BUDGET).filter((call) => !(gas[call] <= 1.15 * BUDGET[call]));
  assert.deepEqual(over, []);
});
