// @ts-check
// Compiles ../contracts/NAME.sol to NAME.hex, or with --check requires that to change nothing.
// Given the verifier that coppice-wrap wrote, it compiles that instead, to a .hex beside it.
// Run contracts/tools/install, at the root, first.
const fs = require("fs");
const path = require("path");
const installed = require("module").createRequire(path.join(__dirname, "../../../contracts/package.json"));
const solc = installed("solc");

/** EIP-170's limit on a contract's code. */
const MOST_BYTES = 24576;
/** The Yul optimizer runs out of memory on the verifier, and the code fits only with the constants optimised. */
const FOR_VERIFIER = { enabled: true, runs: 200, details: { constantOptimizer: true, yul: false } };

/** @param {string} file */
const read = (file) => fs.readFileSync(file, "utf8");

/**
 * The code that deploys the one contract in a file.
 * @param {string} file
 * @param {object} optimizer
 * @returns {string}
 */
function compile(file, optimizer) {
  const name = path.basename(file);
  const settings = {
    evmVersion: "osaka",
    optimizer,
    metadata: { appendCBOR: false },
    outputSelection: { [name]: { "*": ["evm.bytecode.object", "evm.deployedBytecode.object"] } },
  };
  const input = { language: "Solidity", sources: { [name]: { content: read(file) } }, settings };
  const imports = { import: (/** @type {string} */ it) => ({ contents: read(installed.resolve(it)) }) };
  const output = JSON.parse(solc.compile(JSON.stringify(input), imports));
  for (const error of output.errors ?? []) {
    if (error.severity === "error") throw new Error(error.formattedMessage);
  }
  const [{ evm }] = Object.values(output.contracts[name]);
  const bytes = evm.deployedBytecode.object.length / 2;
  if (bytes > MOST_BYTES) throw new Error(`${file} compiles to ${bytes} bytes, and a contract has at most ${MOST_BYTES}`);
  return `${evm.bytecode.object}\n`;
}

const verifier = process.argv.slice(2).find((it) => it !== "--check");
const contracts = path.join(__dirname, "..", "contracts");
const own = fs.readdirSync(contracts).filter((file) => file.endsWith(".sol"));
for (const file of verifier ? [verifier] : own.map((it) => path.join(contracts, it))) {
  const target = path.format({ ...path.parse(file), base: "", ext: ".hex" });
  const code = compile(file, verifier ? FOR_VERIFIER : { enabled: true });
  if (!process.argv.includes("--check")) fs.writeFileSync(target, code);
  if (read(target) !== code) throw new Error(`${target} is not what ${file} compiles to`);
}
