// A network on this machine, made and run with the commands that an operator uses.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { closeSync, openSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { basename, join } from "node:path";
import { fileURLToPath } from "node:url";
import type { Exit } from "../record.js";
import { eventually, must, range } from "../util.js";
import type { Crowd } from "./crowd.js";
import { topology } from "./plan.js";

const PROGRAM = fileURLToPath(new URL("../../../../bin/harborline", import.meta.url));
const HOST = "127.0.0.1";
/** The first half is for the genesis, and the rest for successors. */
const PORTS = 280;

/** Runs one command to its end. */
export function harborline(args: string[], env = {}): Promise<{ exit: number; output: string; errors: string }> {
  return new Promise((resolve) => {
    execFile(PROGRAM, args, { env: { ...process.env, ...env } }, (error, output, errors) => {
      resolve({ exit: error ? Number(error.code) || 1 : 0, output, errors });
    });
  });
}

async function isFree(port: number): Promise<boolean> {
  const server = createServer().listen(port, HOST);
  try {
    await once(server, "listening");
  } catch {
    return false;
  }
  await once(server.close(), "close");
  return true;
}

/** Looks below the ports that systems hand out for outgoing connections. */
async function freePorts(): Promise<number> {
  if (process.env.HARBORLINE_TEST_PORT) return Number(process.env.HARBORLINE_TEST_PORT);
  for (;;) {
    const first = randomInt(10_000, 32_000);
    if ((await Promise.all(range(PORTS).map((i) => isFree(first + i)))).every(Boolean)) return first;
  }
}

export class Node {
  #process: ChildProcess | undefined;
  readonly #admin: string;
  readonly #key: string;
  retired = false;

  constructor(
    /** Such as storage:4 or executor:cards:1. */
    readonly seat: string,
    readonly folder: string,
    private readonly onExit: (exit: Exit) => void,
  ) {
    this.#admin = must(/^admin = '(.*)'/m.exec(readFileSync(join(folder, "node.toml"), "utf8"))?.[1]);
    this.#key = readFileSync(join(folder, "node.key"), "utf8").trim();
  }

  /** Under any name, and in its log too. */
  #hasKey(): boolean {
    const files = readdirSync(this.folder, { withFileTypes: true }).filter((entry) => entry.isFile());
    return files.some(({ name }) => readFileSync(join(this.folder, name)).includes(this.#key));
  }

  get data(): string {
    return join(this.folder, "data");
  }

  get running(): boolean {
    return this.#process !== undefined;
  }

  start(): void {
    const log = openSync(join(this.folder, "node.log"), "a");
    // A supervised node ends with the checker, however that ends.
    const child = spawn(PROGRAM, ["node", "--supervised", this.folder], { stdio: ["pipe", log, log] });
    closeSync(log);
    this.#process = child.on("exit", (code, signal) => {
      if (this.#process !== child) return;
      this.#process = undefined;
      this.onExit({
        node: basename(this.folder),
        retired: this.retired,
        status: String(code ?? signal),
        keptKey: this.#hasKey(),
      });
    });
  }

  /** Reports whether a running process died of it. */
  async kill(): Promise<boolean> {
    const child = this.#process;
    this.#process = undefined;
    if (!child?.kill("SIGKILL")) return false;
    await once(child, "exit");
    return child.signalCode === "SIGKILL";
  }

  signal(signal: "SIGSTOP" | "SIGCONT"): boolean {
    return this.#process?.kill(signal) ?? false;
  }

  async answers(path: "healthz" | "readyz", timeoutMs = 1000): Promise<boolean> {
    if (!this.running) return false;
    try {
      const response = await fetch(`http://${this.#admin}/${path}`, { signal: AbortSignal.timeout(timeoutMs) });
      await response.text();
      return response.ok;
    } catch {
      return false;
    }
  }
}

export class LocalNetwork {
  /** The seats' present holders. */
  readonly nodes: Node[] = [];
  readonly retired: Node[] = [];
  readonly genesis: string;
  #nextPort = 0;

  constructor(
    private readonly folder: string,
    private readonly onExit: (exit: Exit) => void,
  ) {
    this.genesis = join(folder, "net", "genesis.json");
  }

  async start(seed: string, crowd?: Crowd): Promise<void> {
    await this.#run("keys", "new", "admin");
    const admin = await this.#run("keys", "show", "admin");
    const firstPort = await freePorts();
    this.#nextPort = firstPort + PORTS / 2;
    writeFileSync(join(this.folder, "topology.toml"), topology(seed, [HOST], firstPort, crowd?.chains([HOST]), admin));
    await this.#run("init", join(this.folder, "topology.toml"), join(this.folder, "net"));
    const folders = join(this.folder, "net", "nodes");
    for (const name of readdirSync(folders).sort()) {
      const seat = name.replace("-", ":").replace(/-(\d+)$/, ":$1");
      this.nodes.push(new Node(seat, join(folders, name), this.onExit));
    }
    for (const node of this.nodes) node.start();
    const unready = await this.unready();
    if (unready.length > 0) throw new Error(`the network did not start: ${unready.join(", ")}`);
  }

  /** Those whose seat starts so, such as "storage" or "executor:cards". */
  role(prefix: string): Node[] {
    return this.nodes.filter(({ seat }) => seat.startsWith(`${prefix}:`));
  }

  /** Waits for every node to be ready, and returns the seats that are not after two minutes. */
  async unready(): Promise<string[]> {
    let waiting = this.nodes;
    await eventually(120, async () => {
      const ready = await Promise.all(waiting.map((node) => node.answers("readyz")));
      waiting = waiting.filter((_, i) => !ready[i]);
      return waiting.length === 0;
    });
    return waiting.map(({ seat }) => seat);
  }

  /**
   * Gives a seat to a new node. The old one is left to notice. Returns a new gateway's URL, and if the key is
   * listed.
   */
  async replace(old: Node): Promise<{ url: string; listed: boolean }> {
    const [role, chain = "", index = ""] = old.seat.split(":");
    const folder = join(this.folder, "net", "nodes", `${old.seat.replaceAll(":", "-")}.${this.retired.length + 1}`);
    const port = this.#nextPort;
    this.#nextPort += 3;
    const url = `http://${HOST}:${port}`;
    const network = ["--genesis", this.genesis];
    const served = role === "gateway" ? ["--url", url] : [];
    const data = role === "executor" ? ["--chain-genesis", join(old.folder, "chain-genesis")] : [];
    // The genesis's gateways may all be gone one day, so keep the way in that the manual describes up to date.
    await this.#run("member", "list", "--save", ...network);
    const key = await this.#run("keygen", folder, "--address", `${HOST}:${port + 1}`, ...network, ...served, ...data);
    const change =
      role === "executor"
        ? ["chain", "replace-executor", chain, index, "--executor", key]
        : ["member", "replace", old.seat, key, ...served];
    old.retired = true;
    this.retired.push(old);
    await this.#run(...change, "--key", "admin", ...network);
    const successor = new Node(old.seat, folder, this.onExit);
    this.nodes[this.nodes.indexOf(old)] = successor;
    successor.start();
    // A gateway that is behind, such as the one just retired, still lists the old key.
    const list = () => this.#run(role === "executor" ? "chain" : "member", "list", "--json", ...network);
    return { url, listed: await eventually(60, async () => (await list()).includes(must(key.split("@")[0]))) };
  }

  async setQuota(chain: string, bytesPerSecond: number): Promise<void> {
    await this.#run("member", "list", "--save", "--genesis", this.genesis);
    await this.#run(
      "chain",
      "set",
      chain,
      "--quota",
      String(bytesPerSecond),
      "--key",
      "admin",
      "--genesis",
      this.genesis,
    );
  }

  async stop(): Promise<void> {
    await Promise.all([...this.nodes, ...this.retired].map((node) => node.kill()));
  }

  async #run(...args: string[]): Promise<string> {
    const env = { HARBORLINE_KEYS: join(this.folder, "keys"), HARBORLINE_PASSPHRASE: "throwaway" };
    const { exit, output, errors } = await harborline(args, env);
    if (exit !== 0) throw new Error(`harborline ${args.join(" ")}: exit ${exit}: ${errors}${output}`);
    return output.trim();
  }
}
