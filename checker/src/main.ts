import { randomBytes } from "node:crypto";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { judge, passes, report, tally } from "./checks/judge.js";
import { load, Recorder } from "./record.js";
import { Crowd } from "./run/crowd.js";
import { topology } from "./run/plan.js";
import { run } from "./run/run.js";

const USAGE = `checker/check [flags]

  --seed TEXT         of the accounts, the load and the faults (default: a fresh one)
  --rounds N          how often to do every kind of fault, from 1 to 20 (default 3)
  --rate N            submissions a second, on average (default 300)
  --crowd N           also send N a second, and at times 8 N, to four more chains (default: none)
  --topology HOSTS    print this seed's topology for these hosts, separated by commas, and do nothing else
  --genesis FILE      check a network that was made from that topology and runs elsewhere
  --seconds N         how long to load such a network (default 180)
  --record FILE       judge a record again`;

const text = { type: "string" } as const;
const { values: flags } = parseArgs({
  options: {
    seed: text,
    rounds: text,
    rate: text,
    crowd: text,
    topology: text,
    genesis: text,
    seconds: text,
    record: text,
    help: { type: "boolean" },
  },
});

function count(name: "rounds" | "rate" | "crowd" | "seconds", otherwise: number, most: number): number {
  const value = Number(flags[name] ?? otherwise);
  if (!Number.isInteger(value) || value < 1 || value > most) throw new Error(`--${name} must be from 1 to ${most}`);
  return value;
}

async function judgeFile(path: string): Promise<boolean> {
  const record = await load(path);
  const verdicts = judge(record);
  console.log(`${report(verdicts)}\n\n${tally(record)}`);
  console.log(`\n${passes(verdicts) ? "PASSED" : "FAILED"}: seed ${record.setup[0]?.seed ?? ""}, record ${path}`);
  return passes(verdicts);
}

async function main(): Promise<boolean> {
  if (flags.record !== undefined) return judgeFile(flags.record);
  if ((flags.topology ?? flags.genesis) !== undefined && flags.seed === undefined) {
    throw new Error("--topology and --genesis need the same --seed, since it makes the accounts");
  }
  const seed = flags.seed ?? randomBytes(6).toString("hex");
  const crowd = flags.crowd === undefined ? 0 : count("crowd", 0, 100_000);
  if (flags.help || flags.topology !== undefined) {
    const hosts = flags.topology?.split(",");
    const crowded = hosts && crowd > 0 ? new Crowd("crowd", seed, crowd, 1).chains(hosts) : "";
    console.log(hosts ? topology(seed, hosts, 7400, crowded) : USAGE);
    return true;
  }
  const sizes = {
    crowd,
    rounds: count("rounds", 3, 20),
    rate: count("rate", 300, 10_000),
    seconds: count("seconds", 180, 3600),
  };

  const runs = fileURLToPath(new URL("../../runs", import.meta.url));
  mkdirSync(runs, { recursive: true });
  const folder = mkdtempSync(join(runs, "run-"));
  const path = join(folder, "record.jsonl");
  console.error(`seed ${seed}, record ${path}`);
  const recorder = new Recorder(path);
  try {
    await run({ seed, folder, genesis: flags.genesis, ...sizes }, recorder);
  } finally {
    await recorder.close();
  }
  const passed = await judgeFile(path);
  // After a failure the nodes' logs and disks are evidence.
  if (passed) rmSync(join(folder, "net"), { recursive: true, force: true });
  return passed;
}

try {
  process.exit((await main()) ? 0 : 1);
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exit(2);
}
