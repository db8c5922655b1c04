// Faults from a seed, within docs/reference/faults.md. Each one records the evidence that it took hold.
import { cpSync, existsSync, readdirSync, renameSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { PAYROLL, WAGES } from "../checks/errands.js";
import { type Fault, now } from "../record.js";
import { eventually, inParallel, must, Random } from "../util.js";
import { Changes, during } from "./changes.js";
import type { Users } from "./users.js";
import { type LocalNetwork, type Node, seatsOf } from "./nodes.js";
import { askStatus } from "./observers.js";
import { CHAINS, GUEST } from "./plan.js";
import type { Session } from "./session.js";
import { cpuMs, Starvation } from "./starvation.js";

/** Bytes a second: far less than the load brings, and the default. */
const [LOW_QUOTA, USUAL_QUOTA] = [1000, 192 * 2 ** 20];
/** How long a dead chain stays dead past the deadline. */
const HEARING_SLOTS = 220;

// prettier-ignore
export const USUAL_FAULTS = [
  "kill", "pause", "wipe", "old-disk", "blackout", "sequencers", "storage", "dead-chains", "stall", "storm", "members",
  "slow-chain", "quota",
] as const;
export const ALL_FAULTS = [
  ...USUAL_FAULTS,
  "succession",
  "growth",
  "migration",
  "state-limit",
  "neighbour",
  "errands",
] as const;
export type Kind = (typeof ALL_FAULTS)[number];

type Action = "kill" | "pause" | "wipe" | "old disk";
interface Outage {
  name: string;
  action: Action;
  nodes: Node[];
  expect: Fault["expect"];
  chains?: string[];
  meanwhile?: () => Promise<unknown>;
}

/**
 * The names and sizes of a folder's files. Like all file work here it blocks: step by step, the load would
 * starve it.
 */
function contents(folder: string): string {
  const names = readdirSync(folder, { recursive: true, encoding: "utf8" }).sort();
  const files = names.map((name) => [name, statSync(join(folder, name), { throwIfNoEntry: false })] as const);
  return files.flatMap(([name, file]) => (file?.isFile() ? [`${name} ${file.size}`] : [])).join();
}

/** A signal takes a moment to stop every thread. */
const silent = (node: Node, forMs?: number) => eventually(10, async () => !(await node.answers("healthz", forMs)));

const all = async (nodes: Node[], step: (node: Node) => Promise<boolean> | boolean) =>
  (await Promise.all(nodes.map(async (node) => step(node)))).every(Boolean);

/** The chains that have no quorum without these nodes. */
const stoppedWith = (nodes: Node[]) =>
  CHAINS.map(({ name }) => name).filter((name) => nodes.flatMap((node) => node.seatsIn(`executor:${name}`)).length > 1);

export class Faults {
  readonly #random: Random;
  readonly #changes: Changes;

  constructor(
    private readonly session: Session,
    private readonly network: LocalNetwork,
    users: Users,
  ) {
    this.#random = new Random(`${session.seed}/faults`);
    this.#changes = new Changes(session, network, users, this.#random);
  }

  async #close(fault: Fault): Promise<boolean> {
    fault.unready = await this.network.unready();
    this.session.recorder.add("fault", fault);
    console.error(`slot ${fault.startSlot}: ${fault.name}, ${fault.action}: ${fault.nodes.join(" ")}`);
    return fault.unready.length === 0;
  }

  /** Does each of the faults once, in a random order. It stops early, with false, if the network does not recover. */
  async round(chosen: readonly Kind[]): Promise<boolean> {
    const random = this.#random;
    const { network } = this;
    const halt = () => random.pick<Action>(["kill", "pause"]);
    const tolerated = (action: Action) => () =>
      this.#outage({ name: "every layer", action, nodes: this.#tolerated(action), expect: "progress" });
    const kinds: Record<Kind, () => Promise<Fault>> = {
      kill: tolerated("kill"),
      pause: tolerated("pause"),
      wipe: tolerated("wipe"),
      "old-disk": tolerated("old disk"),
      blackout: () =>
        this.#outage({ name: "all at once", action: "kill", nodes: [...network.nodes], expect: "nothing" }),
      sequencers: () => {
        const nodes = random.some(network.role("sequencer"), random.pick([3, 3, 5, 7]));
        return this.#outage({ name: "no sequencer quorum", action: halt(), nodes, expect: "no saves" });
      },
      storage: () => {
        // Of a batch's 9 signers, 4 are left even if 5 nodes are down.
        const nodes = random.some(network.role("storage"), random.between(4, 5));
        const meanwhile = () => this.#fetchSome();
        return this.#outage({ name: "no storage quorum", action: halt(), nodes, expect: "no saves", meanwhile });
      },
      "dead-chains": () => {
        const hot = random.pick(CHAINS.slice(0, 4));
        const struck = [...new Set([hot, random.pick([hot, ...CHAINS])])].map(({ name }) => name);
        const action = random.pick<Action>(["kill", "pause", "wipe"]);
        const nodes = [...new Set(struck.flatMap((chain) => network.role(`executor:${chain}`)))];
        const chains = stoppedWith(nodes);
        return this.#outage({ name: "whole chains", action, nodes, expect: "dead chains", chains });
      },
      stall: () => {
        // For about the report age, so that the hot chain's unconfirmed work may have to run again.
        const nodes = random.some(network.role("executor:exchange"), random.between(2, 3));
        return this.#outage({ name: "stalled exchange", action: "pause", nodes, expect: "nothing" });
      },
      storm: async () => {
        // Any nodes at all, and again before the last ones have recovered.
        const strike = () => {
          const nodes = random.some(network.nodes, random.between(5, 35));
          return this.#outage({ name: "storm", action: halt(), nodes, expect: "nothing" });
        };
        for (let i = 0; i < 2; i++) this.session.recorder.add("fault", await strike());
        return strike();
      },
      members: () => this.#replace(),
      "slow-chain": () => this.#slowChain(),
      quota: () => this.#lowQuota(),
      succession: () => this.#changes.succession(),
      growth: () => this.#changes.growth(),
      migration: () => this.#changes.migration(),
      "state-limit": () => this.#changes.stateLimit(),
      neighbour: () => this.#changes.neighbour(),
      errands: async () => {
        const strike = (chain: string) => {
          const [action, nodes] = [random.pick<Action>(["kill", "pause", "wipe"]), network.role(`executor:${chain}`)];
          const meanwhile = () => sleep(random.between(0, 8000));
          return this.#outage({ name: "a chain of errands", action, nodes, expect: "nothing", meanwhile });
        };
        await this.#close(await strike(WAGES));
        return strike(PAYROLL);
      },
    };
    for (const kind of random.some(chosen)) {
      await sleep(random.between(500, 2500));
      if (!(await this.#close(await kinds[kind]()))) return false;
    }
    return true;
  }

  /** Up to as many of each role as may be down. */
  #tolerated(action: Action): Node[] {
    const random = this.#random;
    const some = (role: string, most: number) =>
      random.some(this.network.role(role), random.chance(0.6) ? most : random.between(1, most));
    const drawn = [
      ...some("sequencer", 2),
      ...some("storage", 3),
      ...random.some(CHAINS, random.between(2, CHAINS.length)).flatMap(({ name }) => some(`executor:${name}`, 1)),
      ...(action === "kill" || action === "pause" ? some("gateway", 2) : []),
    ];
    return drawn.reduce<Node[]>((down, node) => (stoppedWith([...down, node]).length > 0 ? down : [...down, node]), []);
  }

  async #outage({ name, action, nodes, expect, chains, meanwhile }: Outage): Promise<Fault> {
    const { session } = this;
    const evidence: Fault["evidence"] = {};
    evidence["they answered before"] = await all(nodes, (node) => eventually(30, () => node.answers("healthz")));
    if (action === "old disk") await this.#copyDisks(nodes);
    const before = session.slot;

    if (action === "pause") {
      evidence["they were stopped"] = await all(nodes, (node) => node.signal("SIGSTOP"));
      evidence["they fell silent"] = await all(nodes, silent);
    } else {
      evidence["they died of SIGKILL"] = await all(nodes, (node) => node.kill());
    }
    if (action === "wipe" || action === "old disk") {
      evidence["their disks lost data"] = await all(nodes, ({ data }) => {
        const newest = contents(data);
        rmSync(data, { recursive: true });
        if (action === "wipe") return newest !== "" && !existsSync(data);
        renameSync(`${data}.old`, data);
        return newest !== contents(data);
      });
    }

    const start = now();
    // No bundle that is ordered after a dead chain's startSlot may commit, so that must be read after the kill.
    await askStatus(session, expect === "dead chains" ? 30_000 : undefined);
    const startSlot = Math.max(before, session.slot);
    await Promise.all([sleep(this.#random.between(500, 3000)), meanwhile?.()]);
    if (expect === "progress") await eventually(30, () => session.lastCommitted > start);
    let missedSlots: number | undefined;
    if (expect === "dead chains") {
      missedSlots = await this.#outlast(startSlot + session.params.deadline_slots);
      evidence["it outlasted the deadline"] = missedSlots !== undefined;
    }
    const [end, endSlot] = [now(), session.slot];

    for (const node of nodes) {
      if (action === "pause") node.signal("SIGCONT");
      else node.start();
    }
    const seats = seatsOf(nodes);
    const times = { start, end, startSlot, endSlot, missedSlots };
    return { name, action, nodes: seats, expect, chains, ...times, evidence, unready: [] };
  }

  /**
   * Waits until senders can have heard of a deadline. They run in this process, and neither ask nor listen while the
   * machine starves it. So the slots of that time do not count, and are returned.
   */
  async #outlast(deadline: number): Promise<number | undefined> {
    const { session } = this;
    if (!(await eventually(90, () => session.slot > deadline))) return undefined;
    const [starvation, first] = [new Starvation(now(), cpuMs()), session.slot];
    let missed = 0;
    const outlasted = await eventually(120, () => {
      missed = Math.round((session.slot - first) * starvation.share(now(), cpuMs()));
      return session.slot - missed > deadline + HEARING_SLOTS;
    });
    return outlasted ? missed : undefined;
  }

  /** Copies each disk as it is at one moment, and lets the nodes get ahead of the copies. */
  async #copyDisks(nodes: Node[]): Promise<void> {
    for (const node of nodes) {
      node.signal("SIGSTOP");
      await silent(node, 100);
      cpSync(node.data, `${node.data}.old`, { recursive: true });
      node.signal("SIGCONT");
    }
    await this.network.unready();
    await sleep(this.#random.between(1000, 4000));
    // An executor writes only at a checkpoint.
    const ahead = ({ data }: Node) => contents(data) !== contents(`${data}.old`);
    await eventually(120, () => nodes.every(ahead));
  }

  async #fetchSome(): Promise<void> {
    const { session } = this;
    const sample =
      session.saved.length === 0 ? [] : Array.from({ length: 64 }, () => session.random.pick(session.saved));
    await inParallel(32, sample, ({ id, place }) => eventually(15, () => session.fetch(id, place, "storage down")));
  }

  /** Lets a chain's executors run only in snatches, so that it lags and is shed but does not die. */
  async #slowChain(): Promise<Fault> {
    const random = this.#random;
    const nodes = this.network.role(`executor:${random.pick(CHAINS.slice(0, 4)).name}`);
    const stoppedMs = random.between(700, 3000);
    const snatches = Math.ceil(8000 / stoppedMs);
    return during(this.session, { name: "slow chain", action: "stutter", nodes: seatsOf(nodes) }, async (evidence) => {
      for (let i = 0; i < snatches; i++) {
        evidence[`they were stopped, ${i + 1}`] = await all(nodes, (node) => node.signal("SIGSTOP"));
        await sleep(stoppedMs);
        for (const node of nodes) node.signal("SIGCONT");
        await sleep(random.between(5, 60));
      }
    });
  }

  async #lowQuota(): Promise<Fault> {
    const { name } = must(CHAINS[0]);
    const lasts = this.#random.between(4000, 7000);
    await this.network.change("chain", "set", name, "--quota", String(LOW_QUOTA));
    const fault = await during(this.session, { name: "low quota", action: "set", nodes: [name] }, () => sleep(lasts));
    await this.network.change("chain", "set", name, "--quota", String(USUAL_QUOTA));
    return { ...fault, chains: [name], quota: LOW_QUOTA };
  }

  #replace(): Promise<Fault> {
    const { session } = this;
    const nodes: string[] = [];
    return during(session, { name: "members", action: "replace", nodes }, async (evidence) => {
      for (const role of this.#random.some(["sequencer", "storage", "executor", "gateway"], 2)) {
        const seat = this.#random.pick(seatsOf(this.network.role(role)).filter((seat) => !seat.includes(GUEST.name)));
        const { url, listed } = await this.network.replace(seat);
        if (role === "gateway") must(session.gateways[Number(seat.split(":")[1])]).url = url;
        evidence[`the registry has the new key of ${seat}`] = listed;
        nodes.push(seat);
        await this.network.unready();
      }
    });
  }
}
