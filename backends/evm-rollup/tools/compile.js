// Compiles ../contracts/NAME.sol to NAME.hex, or with --check requires that to change nothing.
// Run contracts/tools/install, at the root, first.
const fs = require("fs");
const path = require("path");
const installed = require("module").createRequire(path.join(__dirname, "../../../contracts/package.json"));
const solc = installed("solc");

const contracts = path.join(__dirname, "..", "contracts");
const read = (file) => fs.readFileSync(file, "utf8");
const files = fs.readdirSync(contracts).filter((file) => file.endsWith(".sol"));
const input = {
  language: "Solidity",
  sources: Object.fromEntries(files.map((file) => [file, { content: read(path.join(contracts, file)) }])),
  settings: {
    evmVersion: "osaka",
    optimizer: { enabled: true },
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["evm.bytecode.object"] } },
  },
};
const imports = { import: (file) => ({ contents: read(installed.resolve(file)) }) };
const output = JSON.parse(solc.compile(JSON.stringify(input), imports));
for (const error of output.errors ?? []) {
  if (error.severity === "error") throw new Error(error.formattedMessage);
}
for (const file of files) {
  const name = path.basename(file, ".sol");
  const [target, code] = [path.join(contracts, `${name}.hex`), output.contracts[file][name].evm.bytecode.object + "\n"];
  if (!process.argv.includes("--check")) fs.writeFileSync(target, code);
  if (read(target) !== code) throw new Error(`${target} is not what ${file} compiles to`);
}
