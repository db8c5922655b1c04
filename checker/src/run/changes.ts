// The longer scenarios, in which an operator or a chain's owner changes the network under load.
import { setTimeout as sleep } from "node:timers/promises";
import { type Fault, now } from "../record.js";
import { eventually, inParallel, must, type Random, range } from "../util.js";
import { type LocalNetwork, seatsOf } from "./nodes.js";
import { askStatus } from "./observers.js";
import { CHAINS, GUEST } from "./plan.js";
import type { Session } from "./session.js";
import type { Users } from "./users.js";
import { GUEST_KEYS } from "./workload.js";

/** How far the guest's state may grow under its lowered limit, and the size of the entries that fill that. */
const [ROOM, ENTRY] = [400_000, 30_000];

/** Records a stretch of time, and what the work learns of it. */
export async function during(
  session: Session,
  { name, action, nodes }: Pick<Fault, "name" | "action" | "nodes">,
  work: (evidence: Fault["evidence"], fault: Fault) => Promise<unknown>,
): Promise<Fault> {
  const times = { start: now(), startSlot: session.slot, end: 0, endSlot: 0 };
  const fault: Fault = { name, action, nodes, expect: "nothing", ...times, evidence: {}, unready: [] };
  await work(fault.evidence, fault);
  await askStatus(session);
  return Object.assign(fault, { end: now(), endSlot: session.slot });
}

export class Changes {
  #migrated = false;
  #nextKey = GUEST_KEYS;

  constructor(
    private readonly session: Session,
    private readonly network: LocalNetwork,
    private readonly users: Users,
    private readonly random: Random,
  ) {}

  /** Replaces every executor of one chain, a seat at a time. */
  succession(): Promise<Fault> {
    const { session, network } = this;
    const { name } = this.random.pick(CHAINS.slice(0, 4));
    const role = `executor:${name}`;
    const seats = this.random.some(network.role(role).flatMap((node) => node.seatsIn(role)));
    return during(session, { name: "succession", action: "replace", nodes: seats }, async (evidence) => {
      for (const seat of seats) {
        const old = network.holder(seat);
        evidence[`the registry has the new key of ${seat}`] = (await network.replace(seat)).listed;
        await askStatus(session);
        old.leftBy.set(seat, session.slot);
        await network.unready();
      }
      session.succeeded = name;
    });
  }

  /** Adds a storage group, and has new batches go to it alone while the first is down, and then to all. */
  growth(): Promise<Fault> {
    const { session, network } = this;
    const first = network.role("storage");
    return during(session, { name: "growth", action: "add-group", nodes: [] }, async (evidence, fault) => {
      const nodes = await network.secondGroup();
      fault.nodes = seatsOf(nodes);
      await network.unready();
      await network.change("member", "use-groups", "1");
      await sleep(2000);
      // Four leave the first group without a quorum, and still able to serve its batches.
      const paused = this.random.some(first, 4);
      for (const node of paused) node.signal("SIGSTOP");
      await sleep(200);
      const start = now();
      fault.claims = {
        "work commits on the new group alone": await eventually(30, () => session.lastCommitted > start),
      };
      for (const node of paused) node.signal("SIGCONT");
      evidence["the group runs"] = nodes.every(({ running }) => running);
      await network.unready();
      await network.change("member", "use-groups");
      await sleep(2000);
      // The other faults are sized for one group.
      await network.change("member", "use-groups", "0");
    });
  }

  /** Tries the guest's version 2 before and after its executors have it, and kills one while the state migrates. */
  migration(): Promise<Fault> {
    const { session, network, random } = this;
    const nodes = random.some(network.role(`executor:${GUEST.name}`));
    return during(session, { name: "migration", action: "upgrade", nodes: [GUEST.name] }, async (evidence, fault) => {
      const claims: Record<string, boolean> = (fault.claims = {});
      const refuses = async (version: string) => {
        const { exit, errors } = await network.tryChange("chain", "upgrade", GUEST.name, version);
        claims[`version ${version} is refused, ${Object.keys(claims).length + 1}: ${errors}`] = exit === 4;
      };
      await refuses("3");
      if (this.#migrated) return;
      const fill = (key: number) => this.users.send(this.users.workload.put({ key, count: 2000, size: 1 }));
      for (let key = 0; key < GUEST_KEYS; key += 2000) {
        evidence[`entries from ${key} were filled`] = await eventually(
          60,
          async () => (await fill(key)) === "committed",
        );
      }
      for (const node of nodes) {
        await refuses("2");
        await node.kill();
        node.env = {};
        node.start();
        await network.unready();
      }
      let said = "";
      claims["version 2 is taken once all have it"] = await eventually(30, async () => {
        const { exit, output } = await network.tryChange("chain", "upgrade", GUEST.name, "2");
        said = output;
        return exit === 0;
      });
      const slot = (fault.versionSlot = Number(/from slot (\d+)/.exec(said)?.[1]));
      this.#migrated = true;
      const strike = eventually(60, () => session.slot >= slot).then(async () => {
        await must(nodes[0]).kill();
        must(nodes[0]).start();
      });
      const { workload } = this.users;
      for (const giveUpAt = now() + 60_000; session.slot < slot + 150 && now() < giveUpAt;) {
        await sleep(15);
        void this.users.send(workload.guestDraft());
        void session.read([workload.guestQuery()]);
      }
      await strike;
    });
  }

  /** Lowers the guest's limit on state to a little more than it holds, fills that room twice over, and raises it. */
  async stateLimit(): Promise<Fault> {
    const { session, network, users } = this;
    let held = 0;
    await eventually(30, async () => {
      const { body } = await session
        .anyGateway()
        .call<{ chains: { name: string; stateLimitBytes?: string; stateBytes?: string }[] }>("Status", {});
      const chain = body?.chains.find(({ name }) => name === GUEST.name);
      held = Number(chain?.stateBytes ?? 0);
      return chain?.stateLimitBytes !== undefined;
    });
    const keys = range(Math.ceil((2 * ROOM) / ENTRY)).map(() => this.#nextKey++);
    const put = (size: number) => inParallel(4, keys, (key) => users.send(users.workload.put({ key, count: 1, size })));
    const fault = await during(session, { name: "state-limit", action: "set", nodes: [GUEST.name] }, async () => {
      await network.change("chain", "set", GUEST.name, "--state-limit", String(held + ROOM));
      for (const size of [ENTRY, ENTRY, ENTRY / 4, ENTRY, 0]) await put(size);
      await network.change("chain", "set", GUEST.name, "--state-limit", "2GiB");
    });
    return { ...fault, room: ROOM };
  }

  /** The guest stops with false claims open on the other chains, beside work that has nothing to do with it. */
  neighbour(): Promise<Fault> {
    const { session, network, users } = this;
    const nodes = network.role(`executor:${GUEST.name}`);
    return during(session, { name: "neighbour", action: "pause", nodes: [GUEST.name] }, async (evidence) => {
      evidence["they were stopped"] = nodes.every((node) => node.signal("SIGSTOP"));
      for (let i = 0; i < 200; i++) void users.send(users.workload.falseClaim());
      const [until, giveUpAt] = [session.slot + session.params.deadline_slots + 50, now() + 60_000];
      for (; session.slot < until && now() < giveUpAt;) {
        await sleep(25);
        void users.send(users.workload.bystander(), { bystander: true });
      }
      for (const node of nodes) node.signal("SIGCONT");
    });
  }
}
