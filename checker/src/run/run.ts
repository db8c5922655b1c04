// One run: load and faults, then a calm in which everything is asked for again.
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { HarborlineError } from "@harborline/client";
import { now, type Recorder, VERSION } from "../record.js";
import { eventually, groupBy, inParallel, must, range } from "../util.js";
import { Liar, type StolenKeys } from "../liar/liar.js";
import { askHistory, askOldEnding, sendInOrder, visitLiar } from "./believers.js";
import { Crowd } from "./crowd.js";
import { Errands } from "./errands.js";
import { Faults, type Kind } from "./faults.js";
import { type RawProgress, stageOf } from "./gateway.js";
import { harborline, LocalNetwork, type Site } from "./nodes.js";
import { askBooks, askRoots, askStatus, watch } from "./observers.js";
import { BALANCE, CHAINS, keysOf } from "./plan.js";
import { Session } from "./session.js";
import { Users } from "./users.js";

export interface Options extends Site {
  seed: string;
  folder: string;
  rate: number;
  rounds: number;
  /** The run needs an outcome that was signed ahead. */
  signedAhead: boolean;
  faults: readonly Kind[];
  /** The submissions a second of other people's load, or 0. */
  crowd: number | "peak";
  /** A network that runs elsewhere, and how long to load it. */
  genesis: string | undefined;
  seconds: number;
}

/** The longest wait for anything once the faults are over. */
const PATIENCE_SECONDS = 120;
const LONGEST_FAULT_SECONDS = 40;

export async function run(options: Options, recorder: Recorder): Promise<void> {
  const seconds =
    options.genesis === undefined
      ? (options.rounds * options.faults.length + 2) * LONGEST_FAULT_SECONDS
      : options.seconds + 60;
  const crowd =
    options.crowd !== 0 ? new Crowd(join(options.folder, "crowd"), options.seed, options.crowd, seconds) : undefined;
  if (options.genesis !== undefined) {
    return exercise(
      options,
      options.genesis,
      recorder,
      crowd,
      () => [],
      () => sleep(options.seconds * 1000),
    );
  }
  const network = new LocalNetwork(options.folder, options, (exit) => recorder.add("exit", exit));
  try {
    await network.start(options.seed, crowd);
    await exercise(
      options,
      network.genesis,
      recorder,
      crowd,
      network.stolenKeys.bind(network),
      async (session, users) => {
        const faults = new Faults(session, network, users);
        for (let round = 0; round < options.rounds && (await faults.round(options.faults)); round++);
        if (options.archive) await requirePacks(network);
      },
    );
    await eventually(60, () => !network.retired.some((node) => node.running));
    for (const { folder } of network.retired.filter((node) => node.running)) {
      recorder.add("exit", { node: basename(folder), retired: true, status: "still running", keptKey: true });
    }
  } finally {
    await network.stop();
  }
}

async function exercise(
  options: Options,
  genesis: string,
  recorder: Recorder,
  crowd: Crowd | undefined,
  stolenKeys: StolenKeys,
  faults: (session: Session, users: Users) => Promise<unknown>,
): Promise<void> {
  const { seed, rate, genesis: outside, signedAhead } = options;
  const session = new Session(seed, genesis, recorder);
  const { chains, accounts } = session;
  const keys = keysOf(seed);
  const { deadline_slots: deadline, report_age_slots: reportAge, patience_slots: patience } = session.params;
  const local = outside === undefined;
  recorder.add("setup", {
    version: VERSION,
    seed,
    chains: chains.map((chain) => ({ ...chain, id: session.idOf(chain.name) })),
    accounts,
    balance: BALANCE,
    deadline,
    reportAge,
    patience,
    heartbeat: session.params.heartbeat_slots,
    local,
    asked: [...(local ? ["guest", ...options.faults] : []), ...(signedAhead ? ["signed-ahead"] : [])],
  });
  await requireUnused(session, must(accounts[1]));

  crowd?.start(genesis);
  if (crowd && !(await eventually(PATIENCE_SECONDS, () => crowd.isSending(session)))) {
    throw new Error("the crowd sends nothing: see crowd/bench.log beside the record");
  }

  let [lastSlot, giveUpAt] = [Infinity, Infinity];
  const done = (until: number) => until >= lastSlot || now() > giveUpAt;
  const repeat = async (ms: number, look: () => Promise<unknown>) => {
    while (lastSlot === Infinity) await Promise.all([look(), sleep(ms)]);
  };
  const users = new Users(session, keys);
  const liar = new Liar(session, stolenKeys);
  const liarUrl = await liar.listen();
  let [visits, series] = [0, 0];
  const withLibrary = async (ms: number, use: () => Promise<unknown>) => {
    while (users.running) await Promise.all([use(), sleep(ms)]);
  };
  const believers = Promise.all([
    withLibrary(250, () => verifyOne(session)),
    withLibrary(400, () => askHistory(session)),
    withLibrary(1000, () => sendInOrder(session, users, liarUrl, series++)),
    ...range(6).map(() => withLibrary(600, () => visitLiar(session, users, liar, liarUrl, visits++))),
  ]);
  const background = [
    users.run(rate),
    repeat(250, () => askStatus(session)),
    repeat(3000, () => askBooks(session)),
    ...chains.map(({ name }) => repeat(2000, () => askRoots(session, name, Math.max(0, session.slot - 250)))),
    ...chains.map(({ name }) => watch(session, "live", name, done)),
  ];
  const errands = local && options.errands ? new Errands(session).run(() => users.running) : undefined;
  console.error("the load has begun");
  await sleep(2000);
  await faults(session, users);
  await sleep(2000);

  if (crowd && !crowd.stop()) throw new Error("the crowd left early: see crowd/bench.log beside the record");
  console.error("the faults are over; asking for everything again");
  users.finish();
  await believers;
  liar.close();
  await eventually(PATIENCE_SECONDS, () => users.tasks === 0);
  const probes = Promise.all(session.gateways.map((gateway) => eventually(60, () => users.probe(gateway))));
  await Promise.race([probes, sleep(PATIENCE_SECONDS * 1000)]);
  users.giveUp();
  await eventually(PATIENCE_SECONDS, () => users.tasks === 0);
  await Promise.all([askAgain(session, users), errands]);
  await askStatus(session);
  // Beyond any slot that a read may have seen.
  [lastSlot, giveUpAt] = [session.slot + 2, now() + PATIENCE_SECONDS * 1000];
  recorder.add("end", { slot: lastSlot });
  await Promise.all([...background, ...chains.map(({ name }) => watch(session, "late", name, done))]);
  await Promise.all(chains.map(({ name }) => askRoots(session, name, 0)));

  const { exit, output, errors } = await harborline(["audit", "--json", "--genesis", genesis]);
  const { batches = 0 } = JSON.parse(output || "{}") as { batches?: number };
  recorder.add("audit", { exit, batches, output: output + errors });
}

/** What is asked for again must have to come from a pack. */
async function requirePacks(network: LocalNetwork): Promise<void> {
  const slotOf = () => must(network.role("storage")[0]).metric("harborline_packs_slot");
  if (!(await eventually(PATIENCE_SECONDS, async () => (await slotOf()) > 0))) throw new Error("no pack was made");
  console.error(`history is packed up to slot ${await slotOf()}`);
}

/** The model starts from the genesis, so the network must be this seed's, and must not have been loaded before. */
async function requireUnused(session: Session, account: string): Promise<void> {
  const queries = CHAINS.map(({ name }) => ({ chain: name, name: "balance", args: { account } }));
  const unused = await eventually(30, async () => {
    const { answer } = await session.read(queries);
    return answer?.readings.every(({ result }) => (result as { balance?: number }).balance === BALANCE) ?? false;
  });
  if (!unused) throw new Error("the network does not answer, is not of this seed's topology, or has been used");
}

async function askAgain(session: Session, users: Users): Promise<void> {
  // One deadline for all, so that a network which has stopped does not cost a wait for each question.
  let giveUpAt = now() + PATIENCE_SECONDS * 1000;
  const insist = async (ask: () => Promise<boolean>) => {
    if (now() < giveUpAt && (await eventually(30, ask))) giveUpAt = now() + PATIENCE_SECONDS * 1000;
  };
  const saved = [...groupBy(session.saved, ({ id, place }) => `${id} ${place.slot} ${place.batch}`).values()];
  await inParallel(48, saved, ([first]) => insist(() => session.fetch(must(first).id, must(first).place, "end")));

  const sample = range(Math.min(2000, session.saved.length)).map(() => session.random.pick(session.saved));
  await inParallel(32, sample, ({ id, chain }) =>
    insist(async () => {
      const [gateway, start] = [session.anyGateway(), now()];
      const { body, error } = await gateway.call<RawProgress>("Lookup", { id, chain });
      session.recorder.add("lookup", { gateway: gateway.index, start, id, chain, stage: body && stageOf(body), error });
      return !error || (error.code !== undefined && !error.retryAfter);
    }),
  );
  const ended = session.random.some(users.ended, Math.min(200, users.ended.length));
  await inParallel(8, ended, (bytes) => insist(() => askOldEnding(session, bytes)));
  await inParallel(4, range(12), () => insist(() => askHistory(session, true)));
  for (const chain of session.chains)
    await insist(async () => !(await session.read(users.workload.everything(chain))).error);
  await insist(() => askBooks(session));
}

/** Has the client library check the proofs of one recent submission against the genesis. */
async function verifyOne(session: Session): Promise<void> {
  const saved = session.saved.at(-1);
  if (!saved) return;
  const { id, place, chain } = saved;
  const library = session.library();
  const asks = {
    outcome: () => library.lookup(id, [chain]),
    data: () => library.fetch(id, place, chain),
    span: async () => {
      const spans = library.watch(chain, { from: place.slot, signal: AbortSignal.timeout(8000) });
      for await (const { until } of spans) if (until >= place.slot) return;
    },
    "state after": () => library.read([{ chain, name: "balance", args: { account: id } }]),
  };
  for (const [what, ask] of Object.entries(asks)) {
    const of = `${what}: ${id}`;
    try {
      await ask();
      session.recorder.add("proof", { of });
    } catch (error) {
      if (error instanceof DOMException && error.name === "TimeoutError") continue;
      if (!(error instanceof HarborlineError)) throw error;
      if (error.code === "unverified") session.recorder.add("proof", { of, rejected: error.message });
    }
  }
}
