// A network on this machine, made and run with the commands that an operator uses.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, closeSync, mkdirSync, openSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { basename, join } from "node:path";
import { fileURLToPath } from "node:url";
import { PAYROLL } from "../checks/errands.js";
import type { Exit } from "../record.js";
import { eventually, must, range } from "../util.js";
import type { Crowd } from "./crowd.js";
import type { Signer } from "../liar/canonical.js";
import { GUEST, groupOf, topology } from "./plan.js";

export const BIN = fileURLToPath(new URL("../../../../bin", import.meta.url));
const HOST = "127.0.0.1";
/** Those of the genesis come first, and the last ones are for new nodes. */
const [PORTS, LATER_PORTS] = [700, 340];

export interface Site {
  /** Each host's address, and the command that runs a program there. They share this machine's files and processes. */
  hosts: Map<string, string[]>;
  shared: boolean;
  /** Nodes move their data to an archive within seconds. */
  archive: boolean;
  /** It has the chains for errands. */
  errands: boolean;
}
export const THIS_HOST: Site["hosts"] = new Map([[HOST, []]]);

/** Runs one command to its end. */
export function harborline(args: string[], env = {}): Promise<{ exit: number; output: string; errors: string }> {
  return new Promise((resolve) => {
    execFile(join(BIN, "harborline"), args, { env: { ...process.env, ...env } }, (error, output, errors) => {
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
    const first = randomInt(20_000, 32_000);
    if ((await Promise.all(range(PORTS).map((i) => isFree(first + i)))).every(Boolean)) return first;
  }
}

/** The chains that have programs of their own. */
const PROGRAMS: Partial<Record<string, string>> = { [GUEST.name]: "checker-guest", [PAYROLL]: "payroll" };

export class Node {
  #process: ChildProcess | undefined;
  readonly #admin: string;
  readonly key: string;
  retired = false;
  /** For some of its former seats, a slot by which it had surely left. */
  readonly leftBy = new Map<string, number>();
  env: Record<string, string> = {};

  constructor(
    /** Such as storage:4 or executor:cards:1. Only a shared executor has several. */
    public seats: string[],
    readonly folder: string,
    readonly host: string,
    private readonly command: string[],
    private readonly onExit: (exit: Exit) => void,
  ) {
    const port = must(/^admin = '.*:(\d+)'/m.exec(readFileSync(join(folder, "node.toml"), "utf8"))?.[1]);
    this.#admin = `${host}:${port}`;
    this.key = readFileSync(join(folder, "node.key"), "utf8").trim();
  }

  /** Its seats that start so, such as "storage" or "executor:cards". */
  seatsIn(prefix: string): string[] {
    return this.seats.filter((seat) => seat.startsWith(`${prefix}:`));
  }

  /** Under any name, and in its log too. */
  #hasKey(): boolean {
    const files = readdirSync(this.folder, { withFileTypes: true }).filter((entry) => entry.isFile());
    return files.some(({ name }) => readFileSync(join(this.folder, name)).includes(this.key));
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
    const [program, ...args] = [...this.command, "node", "--supervised", this.folder];
    const child = spawn(program, args, { stdio: ["pipe", log, log], env: { ...process.env, ...this.env } });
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

  async metric(name: string): Promise<number> {
    const text = await (await fetch(`http://${this.#admin}/metrics`)).text();
    return Number(new RegExp(`^${name} (.*)$`, "m").exec(text)?.[1] ?? 0);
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

export const seatsOf = (nodes: Node[]): string[] => nodes.flatMap(({ seats }) => seats);

export class LocalNetwork {
  /** The seats' present holders. */
  readonly nodes: Node[] = [];
  readonly retired: Node[] = [];
  readonly genesis: string;
  /** The nodes of the second storage group. The usual faults leave them alone. */
  readonly #added: Node[] = [];
  #nextPort = 0;
  #replaced = 0;

  constructor(
    private readonly folder: string,
    private readonly site: Site,
    private readonly onExit: (exit: Exit) => void,
  ) {
    this.genesis = join(folder, "net", "genesis.json");
  }

  async start(seed: string, crowd?: Crowd): Promise<void> {
    await this.#run("keys", "new", "admin");
    const admin = await this.#run("keys", "show", "admin");
    const firstPort = await freePorts();
    this.#nextPort = firstPort + PORTS - LATER_PORTS;
    const [hosts, guest] = [[...this.site.hosts.keys()], join(this.folder, "guest.json")];
    const extras = {
      crowd: crowd?.chains(hosts),
      admin,
      guest,
      payroll: this.site.errands ? join(this.folder, "payroll.json") : undefined,
      shared: this.site.shared,
    };
    if (extras.payroll) writeFileSync(extras.payroll, "");
    const plan = topology(seed, hosts, firstPort, extras);
    const trusted = range(plan.split("[[chain]]").length - 2).map((i) => i + 1);
    writeFileSync(guest, JSON.stringify({ version: 1, trusted, balance: 0 }));
    writeFileSync(join(this.folder, "topology.toml"), plan);
    await this.#run("init", join(this.folder, "topology.toml"), join(this.folder, "net"));

    type Members = { address: string }[];
    type Genesis = Record<"sequencers" | "storage" | "gateways", Members> & {
      chains: { name: string; executors: Members }[];
    };
    const { sequencers, storage, gateways, chains } = JSON.parse(readFileSync(this.genesis, "utf8")) as Genesis;
    const executors = chains.map(({ name, executors }) => [`executor:${name}`, executors] as const);
    for (const [role, members] of [
      ...executors,
      ...Object.entries({ gateway: gateways, sequencer: sequencers, storage }),
    ]) {
      const group = this.site.shared && groupOf(role.replace("executor:", ""));
      const name = group ? `shared-${group}` : role.replace(":", "-");
      for (const [index, { address }] of members.entries()) {
        const folder = join(this.folder, "net", "nodes", `${name}-${index}`);
        const known = this.nodes.find((node) => node.folder === folder);
        if (known) known.seats.push(`${role}:${index}`);
        else this.nodes.push(this.#node(`${role}:${index}`, folder, must(address.split(":")[0])));
      }
    }
    for (const node of this.role(`executor:${GUEST.name}`)) node.env = { GUEST_LACKS_VERSION_2: "1" };
    for (const node of this.nodes) node.start();
    const unready = await this.unready();
    if (unready.length > 0) throw new Error(`the network did not start: ${unready.join(", ")}`);
  }

  #setArchive(seat: string, folder: string): void {
    if (this.site.archive && !seat.startsWith("gateway")) {
      // A successor takes over its seat's archive.
      const archive = join(this.folder, "net", "archive", seat.replaceAll(":", "-"));
      mkdirSync(archive, { recursive: true });
      appendFileSync(
        join(folder, "node.toml"),
        `\n[archive]\nfolder = ${JSON.stringify(archive)}\nkeep = "0"\nsegment = "64KiB"\n`,
      );
    }
  }

  #node(seat: string, folder: string, host: string): Node {
    this.#setArchive(seat, folder);
    const program = join(BIN, PROGRAMS[must(seat.split(":")[1])] ?? "harborline");
    return new Node([seat], folder, host, [...must(this.site.hosts.get(host)), program], this.onExit);
  }

  /** Takes three ports, of which the first is for a gateway's API. */
  #keygen(folder: string, host: string, ...flags: string[]): Promise<string> {
    const address = `${host}:${this.#nextPort + 1}`;
    this.#nextPort += 3;
    if (this.site.hosts.size > 1) flags.push("--remote-metrics");
    return this.#run("keygen", folder, "--address", address, "--genesis", this.genesis, ...flags);
  }

  /** Of the guest, every key. Of another chain, those that had retired by a slot, or else the first seat's. */
  stolenKeys(chain: string, slot: number): Signer[] {
    const seats = this.role(`executor:${chain}`).map((_, index) => `executor:${chain}:${index}`);
    const keys = seats.flatMap((seat, index) => {
      const node = this.holder(seat);
      const gone = [...this.retired, ...this.nodes].find(({ leftBy }) => (leftBy.get(seat) ?? Infinity) < slot);
      const owner = chain === GUEST.name ? node : (gone ?? (index === 0 ? node : undefined));
      return owner ? [{ index, secret: Buffer.from(owner.key, "hex") }] : [];
    });
    // A statement has just a quorum's signatures.
    return keys.slice(0, Math.floor(seats.length / 2) + 1);
  }

  /** Adds a storage group of the first one's size and starts it, unless that is done. */
  async secondGroup(): Promise<Node[]> {
    if (this.#added.length > 0) return this.#added;
    const first = this.role("storage");
    const [nodes, keys]: [Node[], string[]] = [[], []];
    await this.#run("member", "list", "--save", "--genesis", this.genesis);
    for (const [i, { host }] of first.entries()) {
      const index = first.length + i;
      const folder = join(this.folder, "net", "nodes", `storage-${index}`);
      keys.push(await this.#keygen(folder, host));
      nodes.push(this.#node(`storage:${index}`, folder, host));
    }
    await this.change("member", "add-group", ...keys);
    for (const node of nodes) node.start();
    this.#added.push(...nodes);
    return nodes;
  }

  holder(seat: string): Node {
    return must(this.nodes.find(({ seats }) => seats.includes(seat)));
  }

  /** Those with a seat that starts so. */
  role(prefix: string): Node[] {
    return this.nodes.filter((node) => node.seatsIn(prefix).length > 0);
  }

  /** Waits for every node to be ready, and returns the seats that are not after two minutes. */
  async unready(): Promise<string[]> {
    let waiting = [...this.nodes, ...this.#added];
    await eventually(120, async () => {
      const ready = await Promise.all(waiting.map((node) => node.answers("readyz")));
      waiting = waiting.filter((_, i) => !ready[i]);
      return waiting.length === 0;
    });
    return seatsOf(waiting);
  }

  /**
   * Gives a seat to a new node. The old one is left to notice. Returns a new gateway's URL, and if the key is
   * listed.
   */
  async replace(seat: string): Promise<{ url: string; listed: boolean }> {
    const old = this.holder(seat);
    const [role, chain = "", index = ""] = seat.split(":");
    const folder = join(this.folder, "net", "nodes", `${seat.replaceAll(":", "-")}.${++this.#replaced}`);
    const url = `http://${old.host}:${this.#nextPort}`;
    const network = ["--genesis", this.genesis];
    const served = role === "gateway" ? ["--url", url] : [];
    const home = basename(old.folder).startsWith("shared-") ? join(old.folder, "seats", chain) : old.folder;
    const data = role === "executor" ? ["--chain-genesis", join(home, "chain-genesis")] : [];
    // The genesis's gateways may all be gone one day, so keep the way in that the manual describes up to date.
    await this.#run("member", "list", "--save", ...network);
    const key = await this.#keygen(folder, old.host, ...served, ...data);
    const change =
      role === "executor"
        ? ["chain", "replace-executor", chain, index, "--executor", key]
        : ["member", "replace", seat, key, ...served];
    old.retired = old.seats.length === 1;
    if (old.retired) this.retired.push(old);
    await this.#run(...change, "--key", "admin", ...network);
    const successor = this.#node(seat, folder, old.host);
    old.seats = old.seats.filter((other) => other !== seat);
    this.nodes.splice(this.nodes.indexOf(old), old.retired ? 1 : 0, successor);
    successor.start();
    // A gateway that is behind, such as the one just retired, still lists the old key.
    const list = () => this.#run(role === "executor" ? "chain" : "member", "list", "--json", ...network);
    return { url, listed: await eventually(60, async () => (await list()).includes(must(key.split("@")[0]))) };
  }

  /** Runs a command that changes the registry, as the admin. */
  async change(...args: string[]): Promise<void> {
    const { exit, errors } = await this.tryChange(...args);
    if (exit !== 0) throw new Error(`harborline ${args.join(" ")}: exit ${exit}: ${errors}`);
  }

  async tryChange(...args: string[]): ReturnType<typeof harborline> {
    await this.#run("member", "list", "--save", "--genesis", this.genesis);
    return this.#try([...args, "--key", "admin", "--genesis", this.genesis]);
  }

  async stop(): Promise<void> {
    await Promise.all([...this.nodes, ...this.#added, ...this.retired].map((node) => node.kill()));
  }

  #try(args: string[]): ReturnType<typeof harborline> {
    return harborline(args, { HARBORLINE_KEYS: join(this.folder, "keys"), HARBORLINE_PASSPHRASE: "throwaway" });
  }

  async #run(...args: string[]): Promise<string> {
    const { exit, output, errors } = await this.#try(args);
    if (exit !== 0) throw new Error(`harborline ${args.join(" ")}: exit ${exit}: ${errors}${output}`);
    return output.trim();
  }
}
