// Shows that the tests can fail. In a scratch copy it weakens src/ in one place at a time, and lists
// the changes that no forge test notices. `node tools/mutate.mjs [TEXT]` tries the lines that have TEXT.
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const AT_ONCE = 4;
const home = fileURLToPath(new URL("..", import.meta.url));

/** Each is a pattern, and what takes its place. */
const CHANGES = [
  [/(?<=require\()(?=.)/g, "true || "],
  [/ && /g, " || "],
  [/ >= /g, " > "],
  [/ <= /g, " < "],
  [/ > /g, " >= "],
  [/(?<!function) (whileLive|nonReentrant)\b(?!\()/g, ""],
  // A whole statement that checks something, or writes something.
  [/^ +(_require|_append|Committee\.require|bridge\.require)\w*\(.*\);$/g, ""],
  [/^ +(checkpoint\w+|consumedCount|committee|deposited|(paid|isRefunded)\[.*\]|last|current) \+?= .*;$/g, ""],
];

function* mutants(text) {
  for (const file of readdirSync(join(home, "src"))) {
    const lines = readFileSync(join(home, "src", file), "utf8").split("\n");
    for (const [index, line] of lines.entries()) {
      if (line.trim().startsWith("//") || !line.includes(text)) continue;
      for (const [pattern, replacement] of CHANGES) {
        for (const match of line.matchAll(pattern)) {
          const changed = line.slice(0, match.index) + replacement + line.slice(match.index + match[0].length);
          const name = `${file}:${index + 1}: ${changed.trim() || `without ${line.trim()}`}`;
          yield { file, name, source: lines.map((it, at) => (at === index ? changed : it)).join("\n") };
        }
      }
    }
  }
}

async function judge({ file, source }, copy) {
  cpSync(join(home, "src"), join(copy, "src"), { recursive: true });
  rmSync(join(copy, "target"), { recursive: true, force: true });
  writeFileSync(join(copy, "src", file), source);
  const options = ["test", "--root", copy, "--threads", "1", "--json"];
  const env = { ...process.env, FOUNDRY_INVARIANT_SHRINK_RUN_LIMIT: "0" };
  const output = await new Promise((resolve) => {
    execFile(join(home, "tools/forge"), options, { env, maxBuffer: 1 << 30 }, (_, stdout) => resolve(stdout));
  });
  const tests = Object.values(JSON.parse(output)).flatMap((suite) => Object.entries(suite.test_results));
  const failed = tests.filter(([, result]) => result.status === "Failure").map(([name]) => name);
  if (failed.length === 0) return "MISSED";
  const byInvariant = failed.filter((name) => name.startsWith("invariant")).length;
  return byInvariant === 0 ? "unit" : byInvariant === failed.length ? "invariant" : "both";
}

const queue = mutants(process.argv[2] ?? "");
async function work(_, number) {
  const copy = join(home, "target", `mutant-${number}`);
  rmSync(copy, { recursive: true, force: true });
  mkdirSync(copy, { recursive: true });
  for (const part of ["test", "foundry.toml"]) cpSync(join(home, part), join(copy, part), { recursive: true });
  for (const part of ["node_modules", "tools"]) symlinkSync(join(home, part), join(copy, part));
  for (const mutant of queue) {
    const verdict = await judge(mutant, copy);
    console.log(verdict.padEnd(10), mutant.name);
    if (verdict === "MISSED") process.exitCode = 1;
  }
  rmSync(copy, { recursive: true });
}
await Promise.all(Array.from({ length: AT_ONCE }, work));
