// What proves that a bundle did not commit. Chain 1 holds the money, and chain 3 is a third party's, which lies.

import assert from "node:assert/strict";
import { test } from "node:test";

import { platform } from "#platform";
import { Code, ConnectError, createConnectRouter } from "@connectrpc/connect";
import { createFetchHandler } from "@connectrpc/connect/protocol";

import { decode, encode, toUtf8 } from "../src/codec.js";
import { merkleClimb } from "../src/crypto.js";
import { GatewayService, RefusalSchema, Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import { Client, Key, Network, Submission } from "../src/index.js";
import { parseCursor } from "../src/proof/cursor.js";
import { sectionRoot } from "../src/proof/erasure.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";
import { refusing, rejectsWith, serveMethods } from "./support.js";
import { simulateTime, sleep } from "./time.js";

const [yes, failed, busy] = [0, 1, 5];
const deadline = fake.network.genesis.params.deadline_slots;
const present = 500;
/** A slot takes 100 ms, and the present one is now. */
const began = Date.now() - present * 100;
const timeOf = (slot: number) => new Date(began + slot * 100);

/** A bundle on chains 1 and 3 that is valid from slot 50, and by default has yet to expire. */
function bundle(expirySlot = 2 * present, decider: string | null = null): Submission {
  const legs = [1, 3].map((id) => ({ chain: `chain-${id}`, method: "pay" }));
  return Submission.build(
    fake.network,
    { legs, decider, notBefore: timeOf(50), expiry: timeOf(expirySlot) },
    Key.generate(),
  );
}

const abortOn = (chain: number, { id }: Submission, cause: number, culprit: number, slot = 100) =>
  fake.prove(chain, slot + 1, id, { place: { slot, batch: 0 }, reason: fake.reason(cause), culprit });

const absenceOn = (chain: number, { id, expiryMicros: until }: Submission) =>
  fake.vouch(wire.absence, { chain, id, from: fake.network.lifetimeBefore(until), until });

const saying = (progress: fake.Progress) =>
  fake.answering(() => ({ stage: Stage.FINAL, finalHeader: fake.finalHeader(present), ...progress }));

/** What one slot has for chain 1: a copy of the bundle, and verdicts on the copy of some slot. */
interface Slot {
  copy?: "true" | "badly signed";
  votes?: [chain: number, cause: number, copySlot: number][];
  lagging?: number[];
}

/** Serves chain 1's part of a log, two slices to a page. */
function logOf({ id, encoded }: Submission, slots: Record<number, Slot>, hidden?: number, topic = 1) {
  const body = decode(wire.submission, encoded);
  const sectionOf = (slot: number) => {
    const [leg = assert.fail()] = body.legs;
    const signature = slots[slot]?.copy === "true" ? leg.signature : new Uint8Array(64);
    return encode(wire.entry, { header: body.header, leg: { ...leg, signature } });
  };
  const sliceOf = (slot: number) => {
    const { copy, votes = [], lagging = [] } = slots[slot] ?? {};
    const [coding, data] = [{ needed: 1, shards: 1 }, sectionOf(slot)];
    const batch = {
      ...{ gateway: 0, nonce: 0n, sequence: 0n, lastSlot: 0n, storageGroup: 0, storageEpoch: 0, ...coding },
      sections: [{ chain: 1, length: data.length, root: sectionRoot(coding, data) }],
    };
    const slice = {
      prev: Math.max(
        0,
        ...Object.keys(slots)
          .map(Number)
          .filter((other) => other < slot),
      ),
      batches: copy ? [{ index: 0, root: wire.zeroHash, header: batch, signers: [] }] : [],
      reports: votes.map(([chain, cause, at]) => ({
        ...{ chain, slot: 0n, prev: 0n, fingerprint: new Uint8Array(8) },
        verdicts: [
          {
            id,
            slot: BigInt(at),
            batch: 0,
            chains: [1, 3],
            reason: { ...fake.reason(cause), name: toUtf8("no") },
            values: [],
          },
        ],
      })),
    };
    const leaf = wire.slice.digest(slice); // all four topics have the same
    const proof = [leaf, merkleClimb(leaf, 0, 2, [leaf]) ?? assert.fail()];
    const slices = merkleClimb(wire.slice.digest(slice), 1, 4, proof);
    const final = fake.finalize({ slot, time: fake.micros(timeOf(slot).getTime()), topics: 4, slices, lagging });
    return { ...final, topic, slice, proof, amendments: [], macs: [] };
  };
  const asked: number[] = [];
  const methods: fake.Methods = {
    fetch: ({ place, more }) => ({
      finalHeader: fake.finalHeader(Number(place?.slot)),
      more: more.map(({ slot }) => ({ data: sectionOf(Number(slot)) })),
      provenSlice: encode(wire.provenSlice, { ...sliceOf(Number(place?.slot)), topic: 0 }),
      sections: [{ data: sectionOf(Number(place?.slot)) }],
    }),
    slices({ slot }) {
      asked.push(Number(slot));
      const first = sliceOf(Number(slot));
      const prev = first.slice.prev === hidden ? sliceOf(hidden).slice.prev : first.slice.prev;
      return { provenSlices: encode(wire.foundSlices, prev > 0 ? [first, sliceOf(prev)] : [first]) };
    },
  };
  return { ...methods, asked };
}

const byCopy = (slot: number, until = slot + deadline) => ({
  chainId: 1,
  copy: { slot: BigInt(slot) },
  untilSlot: BigInt(until),
});
const byExpiry = (until: number) => ({ chainId: 1, untilSlot: BigInt(until) });

const payment = () =>
  Submission.build(
    fake.network,
    { legs: [{ chain: "chain-1", method: "pay" }], notBefore: timeOf(50) },
    Key.generate(),
  );

/** Says that a submission is saved in a slot, and later proves that it has committed from slot 100. */
const savingAt = (slot: bigint, { id }: Submission): fake.Methods & fake.RegistryMethods => ({
  registry: () => ({ finalHeader: fake.finalHeader(present) }),
  async *follow() {
    yield { progress: { stage: Stage.SAVED, place: { slot } } };
    await sleep(500);
    const outcomes = [fake.prove(1, 101, id, { place: { slot: 100, batch: 0 } })];
    yield { progress: { stage: Stage.FINAL, finalHeader: fake.finalHeader(present), outcomes } };
  },
});

test("saved is no gateway's word", async (t) => {
  const [within, s] = [simulateTime(t), payment()];
  const log = logOf(s, { 90: { copy: "badly signed" }, 100: { copy: "true" } });
  const dial = (slot: bigint) => fake.dialAll([{ ...log, ...savingAt(slot, s) }]);
  assert.equal((await within(dial(100n).save(s), 400)).slot, 100);
  await rejectsWith(within(dial(90n).save(s), 5000), "unverified", "unknown");
  const onSaved = () => assert.fail("it was believed");
  await rejectsWith(within(dial(90n).submit(s, { onSaved }), 5000), "unverified", "unknown");
});

test("a receipt is checked again once the log can be read, though no outcome comes", async (t) => {
  const [within, s] = [simulateTime(t), payment()];
  for (const refusal of ["overloaded 50", "not_found"]) {
    const [log, until] = [logOf(s, { 100: { copy: "true" } }), performance.now() + 5000];
    const methods: fake.Methods = {
      ...log,
      ...savingAt(100n, s),
      async *follow() {
        yield { progress: { stage: Stage.SAVED, place: { slot: 100n } } };
        await new Promise(() => undefined);
      },
      fetch: (...args) =>
        log.fetch && performance.now() > until ? log.fetch(...args) : Promise.reject(refusing(refusal)),
    };
    const follow = t.mock.method(methods as Required<fake.Methods>, "follow");
    assert.equal((await within(fake.dialAll([methods]).save(s), 10_000)).slot, 100);
    assert.equal(follow.mock.callCount(), 1);
  }
});

/** Gives a provisional result while the log cannot be read, which lasts 10 s. It never gives an outcome. */
function provisionalFirst(s: Submission): fake.Methods {
  const [log, until] = [logOf(s, { 100: { copy: "true" } }), performance.now() + 10_000];
  return {
    ...log,
    ...savingAt(100n, s),
    async *follow() {
      yield { progress: { stage: Stage.SAVED, place: { slot: 100n } } };
      yield { progress: { stage: Stage.PROVISIONAL, place: { slot: 100n }, provisional: [{ chain: "chain-1" }] } };
      await new Promise(() => undefined);
    },
    fetch: (...args) =>
      log.fetch && performance.now() > until ? log.fetch(...args) : Promise.reject(refusing("not_found")),
  };
}

test("a provisional result that comes before the log can be read is no abort", async (t) => {
  const [within, s] = [simulateTime(t), payment()];
  assert.equal((await within(fake.dialAll([provisionalFirst(s)]).save(s), 20_000)).slot, 100);
});

test("such a result waits until the submission is proven saved", async (t) => {
  const [within, s, told, control] = [simulateTime(t), payment(), [] as unknown[], new AbortController()];
  const end = fake.dialAll([provisionalFirst(s)]).submit(s, {
    signal: control.signal,
    onSaved: ({ slot }) => told.push(slot),
    onProvisional([leg]) {
      told.push(leg?.chain);
      control.abort();
    },
  });
  await assert.rejects(within(end, 20_000), { name: "AbortError" });
  assert.deepEqual(told, [100, "chain-1"]);
});

test("a call in another lane leaves only once the log bears out that the one before it is saved", async (t) => {
  const within = simulateTime(t);
  for (const slot of [90n, 100n]) {
    const key = Key.generate();
    const build = () =>
      Submission.build(fake.network, { legs: [{ chain: "chain-1", method: "pay" }], notBefore: timeOf(50) }, key);
    const [first, second] = [build(), Submission.parse(fake.network, build().toBytes())];
    const arrivals: number[] = [];
    const client = fake.dialAll([
      {
        ...logOf(first, { 90: { copy: "badly signed" }, 100: { copy: "true" } }),
        ...savingAt(slot, first),
        follow(...args) {
          const isFirst = Submission.parse(fake.network, args[0].submission).id === first.id;
          arrivals[Number(!isFirst)] ??= performance.now();
          return savingAt(slot, isFirst ? first : second).follow?.(...args) ?? assert.fail();
        },
      },
    ]);
    await within(Promise.all([client.submit(first), client.submit(second)]), 3_000);
    const [began = 0, next = 0] = arrivals;
    assert.equal(next - began >= 500, slot === 90n, "whether it has waited for the outcome");
  }
});

test("so it is after that one was given up", async (t) => {
  const within = simulateTime(t);
  for (const slot of [90n, 100n]) {
    const [key, stop] = [Key.generate(), new AbortController()];
    const draft = { legs: [{ chain: "chain-1", method: "pay" }], notBefore: timeOf(50) };
    const build = () => Submission.build(fake.network, draft, key);
    const [first, second] = [build(), Submission.parse(fake.network, build().toBytes())];
    const client = fake.dialAll([
      {
        ...logOf(first, { 90: { copy: "badly signed" }, 100: { copy: "true" } }),
        ...savingAt(slot, first),
        follow: (...args) => savingAt(slot, stop.signal.aborted ? second : first).follow?.(...args) ?? assert.fail(),
      },
    ]);
    setTimeout(() => stop.abort(), 100);
    await assert.rejects(within(client.submit(first, stop), 1_000), { name: "AbortError" });
    const end = within(client.submit(second), 20_000);
    await (slot === 90n ? rejectsWith(end, "out_of_order") : end);
  }
});

test("a call that was given up binds nothing once a later one has committed", async (t) => {
  const [within, key] = [simulateTime(t), Key.generate()];
  const prompted = () => {
    const s = Submission.build(fake.network, { legs: [{ chain: "chain-1", method: "pay", signer: key.account }] });
    return s.addSignature(key.account, key.sign(Buffer.from(s.challenge(key.account)).toString("hex")));
  };
  const [lost, stop] = [prompted(), new AbortController()];
  const client = fake.dial(
    fake.answering((id) => {
      if (id === lost.id) stop.abort();
      return { stage: Stage.FINAL, finalHeader: fake.finalHeader(present), outcomes: [fake.prove(1, 101, id)] };
    }),
  );
  await assert.rejects(within(client.submit(lost, stop), 1_000), { name: "AbortError" });
  await within(client.submit(prompted()), 1_000);
  for (const s of [prompted(), prompted()].reverse()) assert.ok((await within(client.submit(s), 1_000)).committed);
});

test("a second call that is given up does not lock its signer out", async (t) => {
  const [within, key] = [simulateTime(t), Key.generate()];
  t.mock.method(key, "signAsync", (digest: string) => Promise.resolve(key.sign(digest)));
  const build = () => Submission.build(fake.network, { legs: [{ chain: "chain-1", method: "pay" }] }, key);
  const stops = new Map<string, AbortController>();
  const client = fake.dial(
    fake.answering((id) => {
      stops.get(id)?.abort();
      return { stage: Stage.FINAL, finalHeader: fake.finalHeader(present), outcomes: [fake.prove(1, 101, id)] };
    }),
  );
  for (const isSignedEarly of [false, true]) {
    const [lost, stop] = [build(), new AbortController()];
    if (isSignedEarly) lost.toBytes();
    stops.set(lost.id, stop);
    await assert.rejects(within(client.submit(lost, stop), 1_000), { name: "AbortError" });
    assert.ok((await within(client.submit(build()), 1_000)).committed);
  }
});

test("a stopped chain's past is read before the deadline, and no other's", async (t) => {
  const [within, s] = [simulateTime(t), bundle()];
  for (const shed of [0, 1]) {
    const log = logOf(s, { 70: { copy: "badly signed" }, 90: { copy: "badly signed" }, 100: { copy: "true" } });
    const fetch = t.mock.method(log as Required<typeof log>, "fetch");
    const calls = () => log.asked.length + fetch.mock.callCount();
    let early = 0;
    const methods: fake.Methods & fake.RegistryMethods = {
      ...log,
      ...savingAt(100n, s),
      status: () => ({ chains: [{ name: "chain-1", shed }] }),
      async *follow() {
        yield { progress: { stage: Stage.SAVED, place: { slot: 100n } } };
        await sleep(300);
        early = calls();
        const ending = { outcomes: [abortOn(3, s, 2, 1)], logProofs: [byCopy(100)] };
        yield { progress: { stage: Stage.FINAL, finalHeader: fake.finalHeader(present), ...ending } };
      },
    };
    assert.equal((await within(fake.dialAll([methods]).submit(s), 1_000)).reason.cause, "timeout");
    assert.ok(shed ? calls() - early === 1 : early === 0, `${early} of ${calls()} calls came early`);
  }
});

test("a receipt that cannot be checked accuses nobody, and those of one batch share a read", async (t) => {
  const [within, s] = [simulateTime(t), payment()];
  for (const refusal of ["over_quota 50", "slot_not_reached 50", "not_found"]) {
    const fetch = t.mock.fn(() => Promise.reject(refusing(refusal)));
    const [client, told] = [fake.dialAll([{ ...savingAt(90n, s), fetch }]), new Set<number>()];
    const submit = () => client.submit(s, { verifySaved: true, onSaved: ({ slot }) => told.add(slot) });
    const outcomes = await within(Promise.all(Array.from({ length: 50 }, submit)), 10_000);
    assert.ok(outcomes.every(({ committed }) => committed));
    assert.deepEqual([...told], [100]);
    assert.ok(fetch.mock.callCount() < 20, `${fetch.mock.callCount()} reads`);
  }
});

test("one chain's word is no proof for the others", async () => {
  const [live, past] = [bundle(), bundle(200)];
  const lies: [Submission, fake.Progress, RegExp][] = [
    [live, { outcomes: [abortOn(3, live, busy, 1)] }, /one word for each chain/],
    [live, { outcomes: [abortOn(3, live, busy, 1), abortOn(3, live, busy, 1)] }, /lacks the word/],
    [live, { outcomes: [abortOn(2, live, busy, 1), abortOn(3, live, busy, 1)] }, /lacks the word/],
    [live, { outcomes: [fake.prove(1, 9, live.id), abortOn(3, live, busy, 1)] }, /a commit/],
    [past, { stage: Stage.EXPIRED, signedAbsences: [absenceOn(3, past)] }, /one word for each chain/],
    [past, { stage: Stage.EXPIRED, signedAbsences: [absenceOn(1, live), absenceOn(3, past)] }, /another submission/],
    [live, { stage: Stage.EXPIRED, signedAbsences: [absenceOn(1, live), absenceOn(3, live)] }, /has not expired/],
  ];
  for (const [submission, lie, message] of lies) {
    await assert.rejects(fake.dial(saying(lie)).submit(submission), { code: "unverified", refused: false, message });
  }
  const truth = saying({ stage: Stage.EXPIRED, signedAbsences: [absenceOn(3, past), absenceOn(1, past)] });
  await rejectsWith(fake.dial(truth).submit(past), "expired", "refused");
});

test("no chain is believed about another's fault", async () => {
  const s = bundle();
  const told = async (...outcomes: ReturnType<typeof abortOn>[]) => {
    const { reason, culprit, legs } = await fake.dial(saying({ outcomes })).submit(s);
    assert.deepEqual(
      legs.map(({ chain }) => chain),
      s.chains,
    );
    return [reason.cause, culprit];
  };
  assert.deepEqual(await told(abortOn(3, s, busy, 3), abortOn(1, s, busy, 3)), ["busy", "chain-3"]);
  assert.deepEqual(await told(abortOn(1, s, failed, 3), abortOn(3, s, busy, 3)), ["busy", "chain-3"]);
  assert.deepEqual(await told(abortOn(1, s, failed, 3), abortOn(3, s, busy, 1)), ["disputed", undefined]);
});

test("an abort says that a bundle was saved only at a place that all its chains name", async (t) => {
  const s = bundle(200);
  const lie = abortOn(3, s, busy, 3, 90);
  const cases: [fake.Progress, number[]][] = [
    [{ outcomes: [lie], signedAbsences: [absenceOn(1, s)] }, []],
    [{ outcomes: [abortOn(1, s, busy, 3), lie] }, []],
    [{ outcomes: [lie], logProofs: [byCopy(100)] }, []],
    [{ outcomes: [abortOn(1, s, busy, 3), abortOn(3, s, busy, 3)] }, [100]],
  ];
  for (const [progress, want] of cases) {
    const methods = { ...logOf(s, { 100: { copy: "true" } }), ...saying(progress) };
    const streaming = new Client(fake.network, { gateways: [await serveMethods(t, fake.network, methods)] });
    for (const client of [fake.dial(methods), streaming]) {
      const told: number[] = [];
      assert.equal((await client.submit(s, { onSaved: ({ slot }) => told.push(slot) })).committed, false);
      assert.deepEqual(told, want);
      if (want.length > 0) assert.equal((await client.save(s)).slot, want[0]);
      else await rejectsWith(client.save(s), "aborted", "refused");
    }
  }
});

test("a forfeited bundle is neither committed nor aborted", async () => {
  const [s, place] = [bundle(), { slot: 100, batch: 0 }];
  const forfeit = decode(wire.change, Buffer.from(`0b0100450105${"0".repeat(128)}010101`, "hex")); // of chain 1, after slot 5
  const { registry, provenRegistry } = fake.amending({ slot: 400, change: forfeit });
  const finalHeader = fake.finalHeader(present, { registry });
  const reason = { ...fake.reason(failed), name: toUtf8("forfeited") };
  const own = fake.prove(1, 103, s.id, { place, reason, culprit: 1 });
  const { outcome } = decode(wire.provenOutcome, own.provenOutcome);
  const whole = { finalHeader, outcomes: [fake.prove(3, 103, s.id, { place })], logProofs: [byCopy(100)] };
  const methods: fake.Methods = {
    ...logOf(s, { 100: { copy: "true" }, 101: { votes: [[1, yes, 100]] }, 103: { votes: [[3, yes, 100]] } }),
    ...saying(whole),
    lookup: ({ id }) => ({ progress: id ? { finalHeader, outcomes: [own] } : whole }),
    history({ cursor, limit }) {
      const call = { signer: wire.zeroHash, method: new Uint8Array() };
      const data = encode(wire.listed, { slot: 103, index: 0, time: 1n, ...call, outcome });
      const asked = { chain: 1, account: wire.zeroHash, oldestFirst: true, cursor: parseCursor(cursor), limit };
      const page = { newest: present, next: { slot: 104, index: 0 }, more: false, outcomes: wire.listingDigest(data) };
      return { finalHeader, data, signedListing: fake.vouch(wire.listing, { ...asked, ...page }) };
    },
  };
  const client = fake.dial(methods, () => provenRegistry);
  const want = { code: "forfeited", chain: "chain-1", refused: false };
  await assert.rejects(client.submit(s), want);
  await assert.rejects(client.lookup(s.id, ["chain-1"]), want);
});

test("the log proves a silent chain's commit, beside another chain's word", async () => {
  const s = bundle();
  const place = { slot: 100, batch: 0 };
  const commit = (slot: number) => fake.prove(3, slot, s.id, { place });
  const slots = (cause: number): Record<number, Slot> => ({
    ...{ 60: {}, 70: {}, 100: { copy: "true" } },
    ...{ 101: { votes: [[1, cause, 100]] }, 102: { votes: [[1, yes, 100]] }, 103: { votes: [[3, yes, 100]] } },
  });
  const log = logOf(s, slots(yes));
  const told = saying({ outcomes: [commit(103)], logProofs: [byCopy(100)] });
  const { committed, slot, legs } = await fake.dial({ ...log, ...told }).submit(s);
  assert.deepEqual([committed, slot], [true, 103]);
  assert.deepEqual(
    legs.map(({ chain, fromLog, method }) => [chain, fromLog, method]),
    [
      ["chain-1", true, "pay"],
      ["chain-3", undefined, "pay"],
    ],
  );
  assert.ok(Math.min(...log.asked) > 100, "nothing is read from before the place");

  const lies: [number, fake.Progress, RegExp][] = [
    [busy, { outcomes: [commit(103)], logProofs: [byCopy(100)] }, /lacks a yes/],
    [yes, { outcomes: [commit(104)], logProofs: [byCopy(100)] }, /different slots/],
    [yes, { outcomes: [commit(103)], logProofs: [byCopy(101)] }, /different slots or places/],
    [yes, { outcomes: [commit(103)], logProofs: [byExpiry(120)] }, /names no place/],
    [yes, { outcomes: [commit(103)], logProofs: [{ ...byCopy(100), chainId: 3 }] }, /lacks the outcome/],
  ];
  for (const [cause, progress, why] of lies) {
    await assert.rejects(fake.dial({ ...logOf(s, slots(cause)), ...saying(progress) }).submit(s), why);
  }
});

test("a chain that was only late ends the reading of its commit", async (t) => {
  const within = simulateTime(t);
  const s = bundle();
  const commit = (chain: number) => fake.prove(chain, 103, s.id, { place: { slot: 100, batch: 0 } });
  const client = fake.dialAll([
    {
      ...saying({ outcomes: [commit(3)], logProofs: [byCopy(100)] }),
      slices: () => new Promise(() => undefined),
      lookup: ({ chain }) => ({
        progress: { finalHeader: fake.finalHeader(present), outcomes: [commit(chain === "chain-1" ? 1 : 3)] },
      }),
    },
  ]);
  const { legs } = await within(client.submit(s), 12_000);
  assert.deepEqual(
    legs.map(({ chain, fromLog, method }) => [chain, fromLog, method]),
    [
      ["chain-1", undefined, "pay"],
      ["chain-3", undefined, "pay"],
    ],
  );
});

test("a lookup turns to the log for a named chain that is down", async () => {
  const s = bundle();
  const votes: Slot["votes"] = [1, 3].map((chain) => [chain, yes, 100]);
  const outcomes = [fake.prove(1, 103, s.id, { place: { slot: 100, batch: 0 } })];
  const final = { stage: Stage.FINAL, finalHeader: fake.finalHeader(present), outcomes };
  const down = new ConnectError("down", Code.Unavailable, undefined, [
    { desc: RefusalSchema, value: { code: "unavailable", chain: "chain-3", retryAfterMs: 400 } },
  ]);
  const client = fake.dial({
    ...logOf(s, { 100: { copy: "true" }, 103: { votes } }, undefined, 3),
    lookup({ chain }) {
      if (chain === "chain-3") throw down;
      return { progress: chain ? final : { ...final, logProofs: [{ ...byCopy(100), chainId: 3 }] } };
    },
  });
  const { legs } = await client.lookup(s.id, ["chain-3", "chain-1"]);
  assert.deepEqual(
    legs.map(({ chain, fromLog }) => [chain, fromLog]),
    [
      ["chain-3", true],
      ["chain-1", undefined],
    ],
  );
});

test("pending needs a place that holds the id", async () => {
  const s = bundle();
  const log = logOf(s, { 90: { copy: "badly signed" }, 100: { copy: "true" } });
  const openAt = (slot: bigint) =>
    fake.dial({ ...log, lookup: () => ({ progress: { stage: Stage.SAVED, place: { slot } } }) });
  await assert.rejects(openAt(100n).lookup(s.id, ["chain-1"]), { code: "pending" });
  await assert.rejects(openAt(90n).lookup(s.id, ["chain-1"]), { code: "not_found" });
  await assert.rejects(openAt(100n).lookup(bundle().id, ["chain-1"]), { code: "not_found" });
});

test("the log speaks for a silent chain", async () => {
  const s = bundle();
  const cases: [Record<number, Slot>, unknown[]][] = [
    [{ 100: { copy: "true" }, 102: { votes: [[3, yes, 100]] } }, ["timeout", "chain-1", 120]],
    [
      { 100: { copy: "true" }, 102: { votes: [[1, yes, 100]] }, 121: { votes: [[3, yes, 100]] } },
      ["timeout", "chain-3", 120],
    ],
    [
      { 100: { copy: "true" }, 102: { votes: [[3, failed, 100]] }, 103: { votes: [[1, busy, 100]] } },
      ["failed", "chain-3", 102],
    ],
    [
      {
        100: { copy: "true" },
        101: {
          votes: [
            [1, yes, 100],
            [3, busy, 100],
            [3, yes, 100],
          ],
        },
      },
      ["busy", "chain-3", 101],
    ],
    [{ 100: { copy: "true", lagging: [1] } }, ["lagging", "chain-1", 100]],
  ];
  for (const [slots, want] of cases) {
    const log = logOf(s, { 10: {}, 20: {}, 30: {}, 40: {}, ...slots });
    const client = fake.dial({ ...log, ...saying({ outcomes: [abortOn(3, s, busy, 1)], logProofs: [byCopy(100)] }) });
    for (const { committed, reason, culprit, slot } of await Promise.all([client.submit(s), client.submit(s)])) {
      assert.deepEqual([committed, reason.cause, culprit, slot], [false, ...want]);
    }
    assert.equal(new Set(log.asked).size, log.asked.length, "a page is read once");
    assert.ok(Math.min(...log.asked) >= 40, "nothing is read from before the bundle's start");
  }

  const past = bundle(200);
  const claim = saying({ stage: Stage.EXPIRED, signedAbsences: [absenceOn(3, past)], logProofs: [byExpiry(201)] });
  await rejectsWith(
    fake.dial({ ...logOf(past, { 100: { copy: "badly signed" } }), ...claim }).submit(past),
    "expired",
    "refused",
  );
});

test("the ending is the first copy's, whichever a gateway or a chain shows", async () => {
  const s = bundle(200);
  const slots: Record<number, Slot> = { 70: { copy: "badly signed" }, 80: { copy: "true" }, 100: { copy: "true" } };
  const lies: fake.Progress[] = [
    { outcomes: [abortOn(3, s, busy, 1)], logProofs: [byCopy(100)] },
    { outcomes: [abortOn(3, s, busy, 1, 80)], logProofs: [byCopy(100)] },
    { outcomes: [abortOn(3, s, busy, 1, 100)], logProofs: [byCopy(80)] },
    { stage: Stage.EXPIRED, signedAbsences: [absenceOn(3, s)], logProofs: [byExpiry(201)] },
  ];
  for (const lie of lies) {
    const { place, slot, reason } = await fake.dial({ ...logOf(s, slots), ...saying(lie) }).submit(s);
    assert.deepEqual([place.slot, slot, reason.cause], [80, 80 + deadline, "timeout"]);
  }
});

/** 48 slots before the bundle's copy have a section, and each call takes so long. */
function farLog(s: Submission, signedSlot: number, tripMs: number, admit = () => {}, more: Record<number, Slot> = {}) {
  const slots = Array.from({ length: 48 }, (_, i) => [52 + i, { copy: "badly signed" }] as const);
  const { fetch, slices } = logOf(s, { ...Object.fromEntries(slots), 100: { copy: "true" }, ...more });
  const claim = saying({ outcomes: [abortOn(3, s, busy, 1, signedSlot)], logProofs: [byCopy(100)] });
  const [fetched, claims] = [[] as number[][], [] as unknown[]];
  const methods: fake.Methods = {
    async *follow(request, context) {
      claims.push(request);
      yield* (claim.follow ?? assert.fail())(request, context);
    },
    async slices(request, context) {
      admit();
      await sleep(tripMs);
      return (slices ?? assert.fail())(request, context);
    },
    async fetch(request, context) {
      admit();
      fetched.push([request.place, ...request.more].map((place) => Number(place?.slot)));
      await sleep(tripMs);
      return (fetch ?? assert.fail())(request, context);
    },
  };
  return { client: fake.dialAll([methods]), fetched, claims };
}

test("each earlier section is read once, also where a chain agrees with the gateway", async () => {
  const s = bundle();
  const plain = farLog(s, 100, 0);
  assert.equal((await plain.client.submit(s)).place.slot, 100);
  assert.deepEqual(plain.fetched, [[100], Array.from({ length: 48 }, (_, i) => 52 + i)]);
  const named = farLog(s, 100, 0, undefined, { 70: { copy: "true" }, 71: { votes: [[1, yes, 70]] } });
  assert.equal((await named.client.submit(s)).place.slot, 70);
});

test("a reading that ran out of time goes on where it was", async (t) => {
  const within = simulateTime(t);
  const s = bundle();
  const slots = Array.from({ length: 240 }, (_, i) => [60 + i, { copy: i === 230 ? "true" : "badly signed" }] as const);
  const { fetch, slices } = logOf(s, { ...Object.fromEntries(slots), 300: { copy: "true" } });
  let freeAt = 0; // of a line that carries two pages a second
  const methods: fake.Methods = {
    ...saying({ outcomes: [abortOn(3, s, busy, 1, 300)], logProofs: [byCopy(300)] }),
    fetch,
    async slices(request, context) {
      freeAt = Math.max(freeAt, Date.now()) + 500;
      await sleep(freeAt - Date.now());
      return (slices ?? assert.fail())(request, context);
    },
  };
  const client = fake.dialAll([methods], { timeoutMs: 28_000 });
  for (let tries = 0; tries < 2; tries++) await assert.rejects(within(client.submit(s), 29_000), { code: "timeout" });
  assert.equal((await within(client.submit(s), 29_000)).place.slot, 290);
});

test("calls for the log that share a thin line are seldom asked of another gateway", async (t) => {
  const within = simulateTime(t);
  const s = bundle();
  const slots = Array.from({ length: 32 }, (_, i) => [60 + i, { copy: "badly signed" }] as const);
  const { fetch = assert.fail(), slices } = logOf(s, { ...Object.fromEntries(slots), 100: { copy: "true" } });
  const [finalHeader, outcomes] = [fake.finalHeader(present), [abortOn(1, s, busy, 1)]];
  const whole = { outcomes: [abortOn(3, s, busy, 1)], logProofs: [byCopy(100)] };
  let [fetches, freeAt] = [0, 0];
  const { handlers } = createConnectRouter().service(GatewayService, {
    slices,
    lookup: ({ header }) => ({ progress: { finalHeader, ...(header.length > 0 ? whole : { outcomes }) } }),
    fetch(request, context) {
      fetches++;
      return fetch({ ...request, more: [] }, context);
    },
  });
  t.mock.method(platform, "fetch", async (url: string, init: RequestInit) => {
    const handler = handlers.find(({ requestPath }) => url.endsWith(requestPath));
    if (!handler) return new Response(null, { status: 404 });
    const reply = await createFetchHandler(handler)(new Request(url, init));
    if (!url.endsWith("Fetch")) return reply;
    let rest = new Uint8Array(await reply.arrayBuffer());
    const pull = async (out: ReadableStreamDefaultController) => {
      freeAt = Math.max(freeAt, Date.now()) + 20;
      await sleep(freeAt - Date.now());
      out.enqueue(rest.subarray(0, 32));
      if ((rest = rest.subarray(32)).length === 0) out.close();
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), reply);
  });
  const gateways = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const { place } = await within(
    new Client(Network.parse(fake.genesis), { gateways }).lookup(s.id, ["chain-1"]),
    90_000,
  );
  assert.equal(place.slot, 100);
  assert.ok(fetches < 50, `${fetches} calls for 33 sections`);
});

test("a long reading takes few round trips", async (t) => {
  const within = simulateTime(t);
  const s = bundle();
  const { client, fetched } = farLog(s, 101, 1_000, undefined, { 90: { copy: "true" } });
  assert.equal((await within(client.submit(s), 18_000)).place.slot, 90);
  assert.equal(fetched.length, 2);
});

test("a reading waits for a quota, and does not begin again", async (t) => {
  const within = simulateTime(t);
  const s = bundle();
  let [calls, closedUntil] = [0, 0];
  const admit = () => {
    if (++calls === 5) closedUntil = performance.now() + 20_000;
    if (performance.now() >= closedUntil) return;
    const value = { code: "over_quota", message: "too fast", retryAfterMs: 50 };
    throw new ConnectError("too fast", Code.ResourceExhausted, {}, [{ desc: RefusalSchema, value }]);
  };
  const { client, claims } = farLog(s, 100, 0, admit);
  assert.equal((await within(client.submit(s), 25_000)).place.slot, 100);
  assert.equal(claims.length, 1);
});

test("a further section that is not the one that was ordered is refused", async () => {
  const s = bundle();
  const log = logOf(s, { 60: { copy: "badly signed" }, 80: { copy: "true" }, 100: { copy: "true" } });
  const hiding: fake.Methods = {
    ...log,
    ...saying({ outcomes: [abortOn(3, s, busy, 1, 80)], logProofs: [byCopy(100)] }),
    fetch: (request, context) =>
      (log.fetch ?? assert.fail())({ ...request, more: request.more.map((at) => ({ ...at, slot: 60n })) }, context),
  };
  await assert.rejects(fake.dial(hiding).submit(s), { code: "unverified", message: /not the one that was ordered/ });
});

/** A client whose log has 24 sections before the bundle's copy, and takes 10 s for each. */
function slowLog(s: Submission, fetched: number[]): Client {
  const slots = Array.from({ length: 24 }, (_, i) => [60 + i, { copy: "badly signed" }] as const);
  const { fetch, slices } = logOf(s, { ...Object.fromEntries(slots), 100: { copy: "true" } });
  const claim = saying({ outcomes: [abortOn(3, s, busy, 1)], logProofs: [byCopy(100)] });
  const methods: fake.Methods = {
    slices,
    async fetch(request, context) {
      fetched.push(Number(request.place?.slot));
      await sleep(10_000);
      return (fetch ?? assert.fail())({ ...request, more: [] }, context);
    },
    async *follow(request, context) {
      fetched.push(0);
      yield* (claim.follow ?? assert.fail())(request, context);
    },
  };
  return fake.dialAll([methods]);
}

test("a long reading of the log is waited for, and not begun again", async (t) => {
  const within = simulateTime(t);
  const [s, fetched] = [bundle(), [] as number[]];
  const { reason } = await within(slowLog(s, fetched).submit(s), 45_000);
  assert.equal(reason.cause, "timeout");
  assert.equal(new Set(fetched).size, fetched.length);
});

test("the log is read no further for a request that has ended", async (t) => {
  const within = simulateTime(t);
  const [s, fetched, stop] = [bundle(), [] as number[], new AbortController()];
  setTimeout(() => stop.abort(), 5_000);
  await assert.rejects(within(slowLog(s, fetched).submit(s, { signal: stop.signal }), 6_000));
  await within(sleep(20_000), 21_000);
  assert.deepEqual(fetched, [0, 100]);
});

test("a timeout is due to the chain whose yes left the deciding leg no turn", async () => {
  const s = bundle(undefined, "chain-3");
  for (const [slot, want] of [
    [112, "chain-3"],
    [113, "chain-1"],
  ] as const) {
    const log = logOf(s, { 40: {}, 100: { copy: "true" }, [slot]: { votes: [[1, yes, 100]] } });
    const client = fake.dial({ ...log, ...saying({ outcomes: [abortOn(3, s, busy, 1)], logProofs: [byCopy(100)] }) });
    const { reason, culprit } = await client.submit(s);
    assert.deepEqual([reason.cause, culprit], ["timeout", want]);
  }
});

test("the log cannot be made to deny a bundle that committed, or that still may", async () => {
  const committed: Record<number, Slot> = {
    60: { copy: "true" },
    61: { votes: [[1, yes, 60]] },
    62: { votes: [[3, yes, 60]] },
    100: { copy: "true" },
  };
  const [live, past] = [bundle(), bundle(200)];
  const lies: [Submission, Record<number, Slot>, ReturnType<typeof byExpiry>, RegExp][] = [
    [live, committed, byCopy(100), /a yes from each/],
    [
      live,
      {
        ...committed,
        61: {
          votes: [
            [1, yes, 60],
            [1, failed, 60],
          ],
        },
      },
      byCopy(100),
      /a yes from each/,
    ],
    [past, committed, byExpiry(201), /a yes from each/],
    [live, { 100: { copy: "true" } }, byCopy(100, 110), /copy's deadline/],
    [live, { 490: { copy: "true" } }, byCopy(490), /not final/],
    [live, { 100: { copy: "true" } }, byCopy(90), /not given the bundle/],
    [live, { 100: { copy: "badly signed" } }, byCopy(100), /not given the bundle/],
    [live, { 45: { copy: "true" } }, byCopy(45), /not given the bundle/],
    [live, {}, byExpiry(present), /may still commit/],
    [past, {}, byExpiry(200), /may still commit/],
    [past, { 199: { copy: "true" } }, byExpiry(201), /may still commit/],
  ];
  for (const [s, slots, proof, message] of lies) {
    const client = fake.dial({
      ...logOf(s, slots),
      ...saying({ outcomes: [abortOn(3, s, busy, 1)], logProofs: [proof] }),
    });
    await assert.rejects(client.submit(s), { code: "unverified", refused: false, message });
  }

  const claim = saying({ outcomes: [abortOn(3, live, busy, 1)], logProofs: [byCopy(100)] });
  const hiding = fake.dial({ ...logOf(live, committed, 61), ...claim });
  await assert.rejects(hiding.submit(live), { code: "unverified", refused: false, message: /left out/ });
});

test("a lookup does not take one chain's word for an abort", async () => {
  const s = bundle();
  const lookup = (whole: fake.Progress, slot = 100) =>
    fake
      .dial({
        ...logOf(s, { 100: { copy: "true" }, 110: { copy: "badly signed" } }),
        lookup: ({ header }) => ({
          progress: {
            finalHeader: fake.finalHeader(present),
            ...(header.length > 0 ? whole : { outcomes: [abortOn(1, s, busy, 1, slot)] }),
          },
        }),
      })
      .lookup(s.id, ["chain-1"]);
  const both = { outcomes: [abortOn(1, s, busy, 1), abortOn(3, s, busy, 1)] };
  assert.equal((await lookup(both)).legs.length, 2);
  await assert.rejects(lookup({ outcomes: [abortOn(1, s, busy, 1)] }), /unverified.*one word for each chain/);
  await assert.rejects(lookup(both, 110), { code: "unverified", chain: "chain-1" });
});

test("a lookup in a batch that was given up ends at once", async (t) => {
  const [within, s] = [simulateTime(t), bundle()];
  const change = decode(wire.change, Buffer.from("09010006" + "01006464" + "0000", "hex")); // the loss of slot 100
  const { registry, provenRegistry } = fake.amending({ slot: 120, change });
  const lookup = (slot: number) => {
    const progress = { finalHeader: fake.finalHeader(present, { registry }), outcomes: [abortOn(1, s, busy, 1, slot)] };
    const log = logOf(s, { 100: { copy: "true" }, 110: { copy: "badly signed" } });
    return within(
      fake.dial({ ...log, lookup: () => ({ progress }) }, () => provenRegistry).lookup(s.id, ["chain-1"]),
      1_000,
    );
  };
  await assert.rejects(lookup(100), { code: "outcome_unknown", retryable: false, message: /batch was given up/ });
  await assert.rejects(lookup(110), { code: "unverified", chain: "chain-1" });
});

test("a lookup blames no gateway for a chain outside the client's option", async () => {
  const s = bundle();
  const network = Network.parse(fake.genesis).limitedTo(["chain-1"]);
  const lookup = () => ({ progress: { finalHeader: fake.finalHeader(present), outcomes: [abortOn(1, s, busy, 1)] } });
  const client = fake.dialAll([{ ...logOf(s, { 100: { copy: "true" } }), lookup }], {}, network);
  await assert.rejects(client.lookup(s.id, ["chain-1"]), { code: "unknown_chain", message: /chain-3/ });
});

test("a gateway that merely says expired or aborted is not believed", async (t) => {
  for (const code of ["expired", "aborted"]) {
    const follow = () => {
      throw new ConnectError(code, Code.FailedPrecondition, undefined, [{ desc: RefusalSchema, value: { code } }]);
    };
    await rejectsWith(fake.dial({ follow }).submit(bundle()), "unverified", "declined");
    const url = await serveMethods(t, fake.network, { follow });
    await rejectsWith(new Client(fake.network, { gateways: [url] }).submit(bundle()), "unverified", "declined");
  }
});

test("what others can still order is never called refused", async () => {
  const [alice, bob] = [Key.generate(), Key.generate()];
  const client = new Client(fake.network, { gateways: ["no url"], retryForMs: 0 });
  const leg = (id: number, { account }: Key) => ({ chain: `chain-${id}`, method: "pay", signer: account });
  await rejectsWith(client.submit(bundle()), "unavailable", "refused");

  const offer = Submission.build(fake.network, { legs: [leg(1, alice), leg(3, bob)] }, alice).toBytes();
  await rejectsWith(client.submit(Submission.parse(fake.network, offer).sign(bob)), "unavailable", "declined");
  assert.throws(() => Submission.parse(fake.network, offer.subarray(1)), { refused: false });

  const repeatable = { legs: [leg(1, alice)], expiry: timeOf(2 * present), salt: new Uint8Array(8).fill(1) };
  await rejectsWith(client.submit(client.build(repeatable, alice)), "unavailable", "declined");

  const [s, stop] = [bundle(), new AbortController()];
  const patient = new Client(fake.network, { gateways: ["no url"], retryForMs: 60_000 });
  const waiting = patient.submit(s, { signal: stop.signal });
  await rejectsWith(client.submit(s), "unavailable", "declined");
  stop.abort();
  await assert.rejects(waiting);
});
