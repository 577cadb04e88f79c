// A fresh anvil with a token and a bridge, and the comparison of committed files with what is computed.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { createTestClient, encodeDeployData, encodeFunctionData, http, publicActions } from "viem";
import { keccak256, maxUint256, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";

export const START = 1_800_000_000n;
export const CHAIN_ID = 31337;
export const UNIT = 10n ** 12n;
export const DISPUTE_PERIOD = 6n * 3600n;
export const TIMEOUT = 7n * 24n * 3600n;

const home = new URL("../../", import.meta.url);
const read = (file) => readFileSync(new URL(file, home), "utf8");

/** 32 bytes that look random, as real hashes do: zeros would cost less gas. */
export const bytesOf = (name) => keccak256(toHex(name));
export const keyOf = (name) => privateKeyToAccount(bytesOf(name));

/** What `forge build` made of a contract. */
export function compiled(name, file = name) {
  const { abi, bytecode } = JSON.parse(read(`target/out/${file}.sol/${name}.json`));
  return { abi, bytecode: bytecode.object };
}

/** Requires a committed file to hold `value`. With COPPICE_WRITE_VECTORS set it writes the file. */
export function assertCommitted(file, value) {
  const text = JSON.stringify(value, (_, it) => (typeof it === "bigint" ? String(it) : it), 2) + "\n";
  if (process.env.COPPICE_WRITE_VECTORS) {
    mkdirSync(new URL(".", new URL(file, home)), { recursive: true });
    writeFileSync(new URL(file, home), text);
  }
  assert.equal(read(file), text, `${file} has changed. If it should, test with COPPICE_WRITE_VECTORS=1`);
}

/** Its time moves only when a test moves it, so every hash and every amount of gas is the same in each run. */
export class Chain {
  now = START;
  sender = keyOf("sender").address;
  guardian = keyOf("guardian").address;

  static async start(test) {
    const program = fileURLToPath(new URL("../backends/evm-rollup/tools/anvil", home));
    const options = ["--port", "0", "--hardfork", "osaka", "--timestamp", String(START), "--auto-impersonate"];
    const anvil = spawn(program, options, { stdio: ["ignore", "pipe", "inherit"] });
    test.after(() => anvil.kill());
    const address = await new Promise((resolve, reject) => {
      anvil.on("error", reject).on("exit", (code) => reject(new Error(`anvil ended with ${code}`)));
      createInterface(anvil.stdout).on("line", (line) => line.startsWith("Listening on ") && resolve(line.slice(13)));
    });

    const chain = new Chain();
    const transport = http(`http://${address}`, { timeout: 120_000, retryCount: 0 });
    chain.client = createTestClient({ mode: "anvil", transport }).extend(publicActions);
    await chain.client.setAutomine(false);
    for (const address of [chain.sender, chain.guardian]) await chain.client.setBalance({ address, value: 10n ** 24n });
    chain.token = await chain.deploy(compiled("TestToken", "Tokens"));
    await chain.send(chain.token, "mint", [chain.sender, 10n ** 30n]);
    return chain;
  }

  async deployBridge(founders) {
    const parameters = [this.token.address, UNIT, 10n ** 15n, founders, this.guardian, DISPUTE_PERIOD, TIMEOUT];
    const bridge = await this.deploy(compiled("Bridge"), parameters);
    await this.send(this.token, "approve", [bridge.address, maxUint256]);
    return bridge;
  }

  async deploy({ abi, bytecode }, args = []) {
    const receipt = await this.#mine("a deployment", { from: this.sender, data: encodeDeployData({ abi, bytecode, args }) });
    return { abi, address: receipt.contractAddress, gas: Number(receipt.gasUsed) };
  }

  /** Returns the gas of the whole transaction. */
  async send({ abi, address }, functionName, args = [], from = this.sender) {
    const data = encodeFunctionData({ abi, functionName, args });
    return Number((await this.#mine(functionName, { from, to: address, data })).gasUsed);
  }

  read({ abi, address }, functionName, args = []) {
    return this.client.readContract({ abi, address, functionName, args });
  }

  async unitsOf(address) {
    return (await this.read(this.token, "balanceOf", [address])) / UNIT;
  }

  async #mine(what, transaction) {
    const params = [{ ...transaction, gas: toHex(8_000_000) }];
    const hash = await this.client.request({ method: "eth_sendTransaction", params });
    await this.client.request({ method: "evm_mine", params: [toHex(this.now)] });
    const receipt = await this.client.getTransactionReceipt({ hash });
    assert.equal(receipt.status, "success", `${what} reverted`);
    return receipt;
  }
}
