// Other people's load: the benchmark's, on chains of its own. Nothing of it is recorded or judged. It makes the
// layers that all chains share busy, and at times floods them.
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { setPriority } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { Random } from "../util.js";
import type { Session } from "./session.js";

const PROGRAM = fileURLToPath(new URL("../../../../bin/harborline-bench", import.meta.url));
const PEAK = fileURLToPath(new URL("../../../../workloads/peak.toml", import.meta.url));
const FLOOD = 8;

function floods(seed: string, rate: number, seconds: number): string {
  const random = new Random(`${seed}/crowd`);
  const lines = [
    `name = "crowd"\nusers = 20000`,
    "[chains]\nexchange = 1\ncards = 1\npayments = 1\npoints = 1",
    "[traffic]\nsize_median = 280\nsize_p99 = 700",
  ];
  for (let left = seconds; left > 0;) {
    const [steady, flood] = [random.between(8, 20), random.between(2, 8)];
    lines.push(`[[phase]]\nseconds = ${steady}\nrate = ${rate}`);
    lines.push(`[[phase]]\nseconds = ${flood}\nrate = ${rate * FLOOD}`);
    left -= steady + flood;
  }
  return lines.join("\n") + "\n";
}

export class Crowd {
  readonly #workload: string;
  #process: ChildProcess | undefined;

  /** For so many seconds it offers the rate, and about a quarter of the time a flood. Or it offers the peak load. */
  constructor(
    private readonly folder: string,
    seed: string,
    rate: number | "peak",
    seconds: number,
  ) {
    mkdirSync(folder, { recursive: true });
    this.#workload = join(folder, "workload.toml");
    const peak = () => readFileSync(PEAK, "utf8").replace(/^seconds = .*/m, `seconds = ${seconds}`);
    writeFileSync(this.#workload, rate === "peak" ? peak() : floods(seed, rate, seconds));
  }

  /** Writes its chains' genesis data, and returns their part of a topology. */
  chains(hosts: string[]): string {
    const prepared = resolve(this.folder, "chains");
    execFileSync(PROGRAM, ["prepare", this.#workload, prepared, "--hosts", hosts.join()]);
    const topology = readFileSync(join(prepared, "topology.toml"), "utf8");
    const chains = topology.slice(topology.indexOf("[[chain]]"));
    return chains.replaceAll(
      /^genesis = '(.*)'/gm,
      (_, name: string) => `genesis = ${JSON.stringify(join(prepared, name))}`,
    );
  }

  start(genesis: string): void {
    const log = openSync(join(this.folder, "bench.log"), "a");
    const child = spawn(PROGRAM, ["run", this.#workload, "--genesis", genesis], { stdio: ["ignore", log, log] });
    // Its own backlog must not keep the checker from listening.
    if (child.pid) setPriority(child.pid, 19);
    process.on("exit", () => child.kill("SIGKILL"));
    this.#process = child;
  }

  async isSending(session: Session): Promise<boolean> {
    const { body } = await session
      .anyGateway()
      .call<{ executors?: { outcomes?: string }[] }>("Roots", { chain: "payments-0" });
    return body?.executors?.some(({ outcomes }) => Number(outcomes) > 0) ?? false;
  }

  /** Reports whether it was still running. */
  stop(): boolean {
    return this.#process?.kill("SIGKILL") ?? false;
  }
}
