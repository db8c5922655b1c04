// The load: users who submit, resend, send rubbish and read.
import { setTimeout as sleep } from "node:timers/promises";
import { HarborlineError, type Key, type Network, Submission } from "@harborline/client";
import { signaturesIn } from "../liar/canonical.js";
import type { Attempt, Draft, Sent } from "../record.js";
import { now } from "../record.js";
import { must, Random, sha256 } from "../util.js";
import { type Gateway, type RawProgress, stageOf } from "./gateway.js";
import { copyOfLibrary } from "./library-copy.js";
import { CHAINS } from "./plan.js";
import type { Session } from "./session.js";
import { SCARCE, Sponsor } from "./sponsor.js";
import { TagStream } from "./tags.js";
import { Workload } from "./workload.js";

/** Beyond this many unfinished tasks the load waits. */
const MOST_TASKS = 1500;

/** Signs what the users send by hand. */
const byHand = await copyOfLibrary();

export class Users {
  readonly workload: Workload;
  readonly #random: Random;
  readonly #keys: Map<string, Key>;
  readonly #sponsor: Sponsor;
  readonly #keysByHand: Map<string, Key>;
  readonly #network: Network;
  readonly #otherNetwork: Network;
  readonly #streams = new Map<Gateway, TagStream>();
  #state: "running" | "finishing" | "ended" = "running";
  tasks = 0;
  /** A sample of the submissions that have had an ending. */
  readonly ended: Buffer[] = [];

  constructor(
    private readonly session: Session,
    keys: Key[],
  ) {
    this.#random = new Random(`${session.seed}/load`);
    this.#keys = new Map(keys.map((key) => [key.account, key]));
    this.workload = new Workload(this.#random, [...this.#keys.keys()], (chain) => session.idOf(chain));
    this.#sponsor = new Sponsor(session, this.workload.rider);
    this.#keysByHand = new Map(keys.map((key) => [key.account, byHand.Key.fromSeed(key.exportSeed())]));
    this.#network = byHand.Network.parse(session.genesis);
    this.#otherNetwork = byHand.Network.parse(
      JSON.stringify({ ...(JSON.parse(session.genesis) as object), name: "other" }),
    );
  }

  /** Offers about rate submissions a second, in lulls and bursts. */
  async run(rate: number): Promise<void> {
    const pace = new Random(`${this.session.seed}/pace`);
    while (this.#state === "running") {
      const perTick = (rate / 50) * pace.pick([0.2, 0.5, 0.5, 1, 1, 3]);
      for (let ticks = pace.between(10, 60); ticks > 0; ticks--) {
        const tick = sleep(20);
        for (let due = perTick + pace.fraction(); due >= 1 && this.#wantsMore(); due--) this.#act();
        await tick;
      }
    }
  }

  /** Starts nothing new. What may have been ordered is still pursued. */
  finish(): void {
    this.#state = "finishing";
  }

  giveUp(): void {
    this.#state = "ended";
  }

  /** Reports whether a new bundle on every chain commits through this gateway. */
  async probe(gateway: Gateway): Promise<boolean> {
    const { id, bytes } = this.#sign(this.workload.probe(), 60_000, { probe: gateway.index });
    return (
      (await this.#pursue(id, must(CHAINS[0]).name, bytes, gateway, this.#random, { loyal: true })) === "committed"
    );
  }

  /** Sends a draft until it has an ending, and returns that. */
  send(draft: Draft, marks: Partial<Sent> = {}): Promise<string | undefined> {
    const { id, bytes } = this.#sign(draft, 60_000, marks);
    return this.#start(
      this.#pursue(id, must(draft.legs[0]).chain, bytes, this.session.anyGateway(), this.session.random),
    );
  }

  /** Hands a submission to someone who may or may not pass it on, and then finds out its ending. */
  async sendElsewhere<T>(draft: Draft, lifeMs: number, send: (submission: Submission) => Promise<T>) {
    const signed = this.#sign(draft, lifeMs, {});
    const [start, submission] = [now(), Submission.parse(this.session.network, signed.bytes)];
    const content = await this.#start(send(submission));
    this.#findEnding(draft, signed, start);
    return { id: signed.id, content };
  }

  /** Has a client library sign and send some calls of one user in turn, and give back their bytes. Then it finds their endings. */
  async sendSeries(sender: string, send: (unsigned: Submission[], key: Key) => Promise<Buffer[]>): Promise<void> {
    const [drafts, start] = [this.workload.series(), now()];
    const unsigned = drafts.map((draft) =>
      Submission.build(this.session.network, {
        ...draft,
        expiry: new Date(Date.now() + 60_000),
        passes: this.#sponsor.passesFor(draft),
      }),
    );
    const sent = await this.#start(send(unsigned, must(this.#keys.get(must(drafts[0]?.legs[0]).signer))));
    for (const [i, draft] of drafts.entries()) {
      const signed = this.#record(draft, must(unsigned[i]).id, must(sent[i]), { expiry: start + 60_000, sender });
      this.#findEnding(draft, signed, start);
    }
  }

  #findEnding(draft: Draft, { id, bytes }: { id: string; bytes: Buffer }, start: number): void {
    const { session } = this;
    session.recorder.add("attempt", { id, gateway: -1, start, stages: [], error: { message: "sent elsewhere" } });
    void this.#start(
      this.#pursue(id, must(draft.legs[0]).chain, bytes, session.anyGateway(), session.random, { mayBeOrdered: true }),
    );
  }

  get running(): boolean {
    return this.#state === "running";
  }

  #wantsMore(): boolean {
    return this.#state === "running" && this.tasks < MOST_TASKS;
  }

  #start<T>(task: Promise<T>): Promise<T> {
    this.tasks++;
    return task.finally(() => this.tasks--);
  }

  #act(): void {
    const random = this.#random;
    const draft = this.workload.draft();
    // Each task has choices of its own, so that timing does not change what later ones send.
    const own = new Random(String(random.fraction()));
    void this.#start(random.chance(0.02) ? this.#sendRubbish(draft, own) : this.#submit(draft, own));
    if (random.chance(0.01)) void this.#start(this.#try(draft));
    if (random.chance(0.03)) void this.#start(this.#ride(this.workload.ride(), new Random(String(random.fraction()))));
    if (!random.chance(0.3)) return;
    const near = Math.max(1, this.session.slot + random.between(-20, 20));
    const want = random.pick([{}, {}, { provisional: true }, { atLeastSlot: near }, { exactlySlot: near }]);
    void this.#start(this.session.read(this.workload.queries(), want));
  }

  #build(draft: Draft, lifeMs: number, network = this.#network, passes = this.#sponsor.passesFor(draft)): Submission {
    const keys = [...new Set(draft.legs.map(({ signer }) => must(this.#keysByHand.get(signer))))];
    return byHand.Submission.build(network, { ...draft, expiry: new Date(Date.now() + lifeMs), passes }, ...keys);
  }

  #sign(draft: Draft, lifeMs: number, marks: Partial<Sent>, memo?: Uint8Array): { id: string; bytes: Buffer } {
    const expiry = now() + lifeMs;
    const padded = { ...draft, legs: draft.legs.map((leg, i) => (i === 0 ? { ...leg, memo } : leg)) };
    const submission = this.#build(padded, lifeMs);
    return this.#record(draft, submission.id, Buffer.from(submission.toBytes()), { expiry, ...marks }, memo?.length);
  }

  #record(draft: Draft, id: string, bytes: Buffer, marks: Partial<Sent> & { expiry: number }, memoBytes = 0) {
    const [digest, size] = [sha256(bytes).toString("hex"), bytes.length - memoBytes];
    this.session.recorder.add("sent", { ...draft, id, digest, size, ...marks });
    return { id, bytes };
  }

  async #submit(draft: Draft, random: Random): Promise<void> {
    const { session } = this;
    const stale = random.chance(0.01);
    // Some expire just as they are being ordered.
    const lifeMs = stale ? -300_000 : random.chance(0.03) ? random.between(0, 150) : 60_000;
    const memo = random.chance(0.005)
      ? new Uint8Array(random.between(1, 200_000)).fill(random.between(0, 255))
      : undefined;
    const signed = now();
    const { id, bytes } = this.#sign(draft, lifeMs, stale ? { stale } : {}, memo);

    if (random.chance(0.01)) {
      // A copy with a wrong signature has the same id, and must not use it up.
      const forged = Buffer.from(bytes);
      const at = random.pick(signaturesIn(bytes));
      forged.writeUInt8(forged.readUInt8(at) ^ 1, at);
      await this.#attempt(id, forged, random.pick(session.gateways), "Submit", "bad_signature");
    }
    const copies = random.chance(0.1) ? session.gateways : [random.skewed(session.gateways)];
    const chain = random.pick(draft.legs).chain;
    await Promise.all(copies.map((gateway) => this.#pursue(id, chain, bytes, gateway, random, { signed })));
    if (random.chance(0.05)) {
      await sleep(random.between(0, 5000));
      await this.#pursue(id, chain, bytes, random.pick(session.gateways), random);
    }
  }

  /** The rider tries with its scarce pass, or with none. Its calls expire soon, so that they do not pile up. */
  async #ride(draft: Draft, random: Random): Promise<void> {
    const gateway = random.skewed(this.session.gateways);
    if (random.chance(0.2)) {
      const submission = this.#build(draft, 300_000, this.#network, []);
      await this.#attempt(submission.id, Buffer.from(submission.toBytes()), gateway, "Submit", "no_pass");
    } else {
      const { id, bytes } = this.#sign(draft, 3000, { pass: SCARCE });
      await this.#pursue(id, must(draft.legs[0]).chain, bytes, gateway, random);
    }
  }

  /** Resends until there is an answer. While every attempt was refused it may give up, which tests the refusals. */
  async #pursue(
    id: string,
    chain: string,
    bytes: Buffer,
    gateway: Gateway,
    random: Random,
    { loyal = false, mayBeOrdered = false, signed = 0 } = {},
  ): Promise<string | undefined> {
    const { session } = this;
    for (let tries = 1; this.#state !== "ended"; tries++, gateway = loyal ? gateway : random.pick(session.gateways)) {
      const { stages, error } = await this.#attempt(
        id,
        bytes,
        gateway,
        random.pick(["Follow", "Follow", "Submit", "Stream"]),
      );
      // A later copy is saved at its own place, and then gets the outcome and place of the first.
      const placed = stages.filter(({ stage }) => stage !== "expired");
      session.saved.push(...placed.map(({ place }) => ({ id, chain, place })));
      const saved = placed[0];
      const last = stages.at(-1);
      if (last?.outcomes[0]?.cause === "committed") {
        session.lastCommitted = Math.max(session.lastCommitted, signed);
        // A read straight after an outcome is the hardest case for freshness.
        if (random.chance(0.1)) await session.read([{ chain, name: "balance", args: { account: "0".repeat(64) } }]);
      }
      if (last?.byLog && last.stage === "final") await this.#verifyEnding(bytes);
      if (last?.stage === "final" || last?.stage === "expired") {
        if (session.random.chance(last.cause === "committed" || last.cause === "failed" ? 0.02 : 0.2))
          this.ended.push(bytes);
        return last.outcomes[0]?.cause;
      }
      mayBeOrdered ||= saved !== undefined || !error?.retryAfter || error.code === "outcome_unknown";
      if (!mayBeOrdered && random.chance(0.5)) break;
      await sleep(random.between(50, Math.min(tries * 200, 1500)));
    }
    return undefined;
  }

  async #attempt(id: string, bytes: Buffer, gateway: Gateway, method: string, flaw?: string): Promise<Attempt> {
    const attempt: Attempt = { id, gateway: gateway.index, start: now(), flaw, stages: [] };
    if (method === "Stream") {
      const { recorder } = this.session;
      if (!this.#streams.get(gateway)?.open) this.#streams.set(gateway, new TagStream(gateway, recorder));
      await must(this.#streams.get(gateway)).submit(attempt, bytes);
      recorder.add("attempt", attempt);
      return attempt;
    }
    const early = method === "Submit" && this.session.random.chance(0.1);
    const request = { submission: bytes.toString("base64"), ...(early && { waitFor: "STAGE_SAVED" }) };
    const replies =
      method === "Follow"
        ? gateway.stream<RawProgress>(method, request)
        : [await gateway.call<RawProgress>(method, request)];
    for await (const { body, error } of replies) {
      attempt.error = error;
      if (!body) continue;
      const stage = stageOf(body);
      attempt.stages.push(stage);
      if (stage.stage === "saved" && this.session.random.chance(0.05)) {
        void this.#start(this.session.fetch(id, stage.place, "at once", gateway));
      }
    }
    this.session.recorder.add("attempt", attempt);
    return attempt;
  }

  /** Has the client library check an ending that rests on the log. */
  async #verifyEnding(bytes: Buffer): Promise<void> {
    const submission = Submission.parse(this.session.network, bytes);
    const of = `an ending by the log: ${submission.id}`;
    try {
      await this.session.library().submit(submission);
      this.session.recorder.add("proof", { of });
    } catch (error) {
      if (!(error instanceof HarborlineError)) throw error;
      if (error.code === "unverified") this.session.recorder.add("proof", { of, rejected: error.message });
    }
  }

  async #sendRubbish(draft: Draft, random: Random): Promise<void> {
    const flaw = random.pick(["malformed", "malformed", "too_large", "wrong_network", "expiry_too_far"]);
    const network = flaw === "wrong_network" ? this.#otherNetwork : this.session.network;
    const submission = this.#build(draft, flaw === "expiry_too_far" ? 3_600_000 : 60_000, network);
    let bytes = Buffer.from(submission.toBytes());
    if (flaw === "too_large") bytes = Buffer.concat([bytes, Buffer.alloc(256 * 1024)]);
    if (flaw === "malformed") bytes = bytes.subarray(0, random.between(0, bytes.length - 1));
    await this.#attempt(submission.id, bytes, random.pick(this.session.gateways), "Submit", flaw);
  }

  async #try(draft: Draft): Promise<void> {
    const { recorder } = this.session;
    try {
      const submission = Submission.parse(this.session.network, this.#build(draft, 60_000).toBytes());
      const { slot, legs } = await this.session.library().try(submission);
      recorder.add("trial", { ...draft, slot, codes: legs.map(({ code }) => code) });
      recorder.add("proof", { of: `a dry run at slot ${slot}` });
    } catch (error) {
      if (!(error instanceof HarborlineError)) throw error;
      if (error.code === "unverified") recorder.add("proof", { of: "a dry run", rejected: error.message });
    }
  }
}
