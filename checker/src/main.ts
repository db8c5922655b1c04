import { randomBytes } from "node:crypto";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { judge, passes, report, tally } from "./checks/judge.js";
import { load, Recorder } from "./record.js";
import { Crowd } from "./run/crowd.js";
import { ALL_FAULTS, type Kind, USUAL_FAULTS } from "./run/faults.js";
import { THIS_HOST } from "./run/nodes.js";
import { topology } from "./run/plan.js";
import { run } from "./run/run.js";

const USAGE = `checker/check [flags]

  --seed TEXT         of the accounts, the load and the faults (default: a fresh one)
  --rounds N          how often to do each fault, from 1 to 20 (default 3)
  --faults NAMES      "all", or some of these, separated by commas (default: all but the last six):
                      ${ALL_FAULTS.join(" ")}
  --rate N            submissions a second, on average (default 300)
  --crowd N           also send N a second, and at times 8 N, to four more chains (default: none)
  --crowd peak        also send the benchmark's peak load, to 40 more chains
  --signed-ahead      fail unless some outcome was signed ahead
  --shared            run the eight chains on two groups of shared executors
  --archive           have the nodes archive their data within seconds
  --host ADDRESS=CMD  run a share of the nodes at this address, through this command; repeatable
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
    faults: text,
    "signed-ahead": { type: "boolean", default: false },
    shared: { type: "boolean", default: false },
    archive: { type: "boolean", default: false },
    host: { ...text, multiple: true },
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

function chosenFaults(): readonly Kind[] {
  if (flags.faults === undefined) return USUAL_FAULTS;
  if (flags.faults === "all") return ALL_FAULTS;
  return flags.faults.split(",").map((name) => {
    const kind = ALL_FAULTS.find((known) => known === name);
    if (!kind) throw new Error(`--faults: there is no fault "${name}"`);
    return kind;
  });
}

function chosenHosts(): Map<string, string[]> {
  const hosts = flags.host?.map((host) => {
    const [, address, command = ""] = /^([\d.]+)=(.*)$/.exec(host) ?? [];
    if (!address) throw new Error("--host must be ADDRESS=COMMAND");
    return [address, command.split(" ").filter(Boolean)] as const;
  });
  return hosts ? new Map(hosts) : THIS_HOST;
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
  const crowd = flags.crowd === undefined ? 0 : flags.crowd === "peak" ? ("peak" as const) : count("crowd", 0, 100_000);
  if (flags.help || flags.topology !== undefined) {
    const hosts = flags.topology?.split(",");
    const crowded = hosts && crowd !== 0 ? new Crowd("crowd", seed, crowd, 1).chains(hosts) : "";
    console.log(hosts ? topology(seed, hosts, 7400, { crowd: crowded, shared: flags.shared }) : USAGE);
    return true;
  }
  const faults = chosenFaults();
  const chosen = {
    signedAhead: flags["signed-ahead"],
    errands: faults.includes("errands"),
    archive: flags.archive,
    shared: flags.shared,
    faults,
    hosts: chosenHosts(),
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
    await run({ seed, folder, genesis: flags.genesis, ...chosen }, recorder);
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
