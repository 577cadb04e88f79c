// Judges a final batch of `run`: who was paid and slashed, and where the time went.
//
// The one honest prover has one slot and proves every job, so every job is on the critical path.
// Each millisecond from the seal to finality is Coppice's, unless the honest backend was working,
// or the honest prover had no job while a cheater held one.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { readFileSync } = require("node:fs");

const MAX_OWN_SHARE = 0.01;
const batch = process.argv[2];
const url = process.env.COPPICE_RPC_URL.replace("https", "http");

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const get = async (path) => (await fetch(`${url}/v1/${path}`)).json();
const address = (name) =>
  execFileSync("coppice", ["wallet", "address", "--account", name]).toString().trim().toLowerCase();
const names = new Map(["honest", "staller", "forger"].map((name) => [address(name), name]));

// Every offer and lease of a job. One that is still open has no end.
async function attemptsAt(job) {
  const { open, ended, next } = await get(`jobs/${batch}/${job.replace(".", "/")}`);
  assert.equal(next, null, `job ${job} has more than one page of attempts`);
  return [...ended, ...open].map((it) => ({
    job,
    prover: names.get(it.prover),
    isClaimed: Boolean(it.term),
    outcome: it.outcome ? Object.keys(it.outcome)[0] : "open",
    from: Number(it.offered_at),
    to: Number(it.ended_at ?? Infinity),
  }));
}

// The milliseconds that lie in at least one of the intervals.
function covered(intervals) {
  let [total, end] = [0, 0];
  for (const { from, to } of [...intervals].sort((a, b) => a.from - b.from)) {
    total += Math.max(0, to - Math.max(from, end));
    end = Math.max(end, to);
  }
  return total;
}

async function main() {
  const { record } = await get(`batches/${batch}`);
  const pattern = new RegExp(`(?:executed|proved) ${batch}/(\\S+) for \\S+ in (\\d+) ms`, "g");
  const calls = [...readFileSync("honest.log", "utf8").matchAll(pattern)];
  const jobs = [...new Set(calls.map((call) => call[1]))];
  const attempts = (await Promise.all(jobs.map(attemptsAt))).flat().sort((a, b) => a.from - b.from);
  const [honest, stalled, forged] = [...names.values()].map((name) =>
    attempts.filter((it) => it.prover === name),
  );

  const seconds = (milliseconds) => (milliseconds / 1000).toFixed(1).padStart(9);
  console.log("job  prover   offered    ended  outcome");
  for (const { job, prover, from, to, outcome } of attempts) {
    const times = [from, to].map((at) => (at < Infinity ? seconds(at - attempts[0].from) : "".padEnd(9)));
    console.log(`${job.padEnd(4)} ${prover.padEnd(7)}${times.join("")}  ${outcome}`);
  }
  const won = new Map(honest.filter((it) => it.outcome === "won").map((it) => [it.job, it]));
  assert.equal(won.size, 2 * record.admission.leaves - 1, "the honest prover did not win every job");
  assert.equal((await get(`provers/${address("honest")}`)).tally.slashed, "0", "the honest prover lost stake");
  assert(forged.some((it) => it.outcome === "forged"), "the forger was not slashed");
  assert(stalled.some((it) => it.isClaimed), "the staller held no lease");

  const total = record.finality.at - record.sealed_at;
  const backend = sum(calls.map((call) => Number(call[2])));
  const untilWon = attempts.map((it) => ({ ...it, to: Math.min(it.to, won.get(it.job).to) }));
  const cheaters = covered(untilWon) - covered(honest);
  const own = total - backend - cheaters;
  const parts = { "seal to final": total, "the backend": backend, "waiting for cheaters": cheaters, Coppice: own };
  console.log();
  for (const [name, time] of Object.entries(parts)) {
    console.log(`${name.padEnd(21)}${seconds(time)} s ${((100 * time) / total).toFixed(2).padStart(7)}%`);
  }
  assert(own < MAX_OWN_SHARE * total, "Coppice's own part is too large");
}

main();
