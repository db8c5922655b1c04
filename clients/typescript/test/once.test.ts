import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { decode, encode, fromUtf8, toUtf8 } from "../src/codec.js";
import { digest } from "../src/crypto.js";
import { expired } from "../src/fate.js";
import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import { Client, type Draft, Key, type Leg, Network, Submission } from "../src/index.js";
import { prepare } from "../src/prepare.js";
import { groupOfOne } from "../src/proof/ending.js";
import { gather } from "../src/proof/saved.js";
import * as frames from "../src/stream/frames.js";
import * as wire from "../src/wire.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { refusing, rejectsWith } from "./support.js";

const key = Key.generate();
const legs = [1, 3].map((id) => ({ chain: `chain-${id}`, method: "pay" }));
const repeatable: Draft = { legs, salt: new Uint8Array(8).fill(1), expiry: new Date(Date.now() + 60_000) };

async function amended(chain: NonNullable<wire.Amendment["change"]["chain"]>): Promise<Network> {
  const network = Network.parse(fake.genesis);
  await network.learn(fake.amending({ slot: 100, change: { revision: 1, expiry: 0n, chain } }).provenRegistry);
  return network;
}

test("a draft with a salt and an expiry never gets a second id", async () => {
  const { id } = Submission.build(fake.network, repeatable, key);
  const later = await amended({ ...fake.network.chain(3), contended: true });
  assert.throws(() => Submission.build(later, repeatable, key), { code: "malformed", refused: false });
  assert.equal(Submission.build(later, { ...repeatable, decider: null }, key).id, id);
});

test("prepare keeps the state out of such a draft", async (t) => {
  const reading = (result: unknown) => {
    const readings = legs.map(({ chain }, i) => {
      return { chain, slot: 1, time: new Date(), root: "", reason: undefined, result: i === 0 ? result : {} };
    });
    return () => Promise.resolve({ label: "final" as const, slot: 1, readings });
  };
  const sending = reading({ sent: [{ to: 3, data: "AQ==" }] });
  await rejectsWith(prepare(fake.network, sending, repeatable, [key]), "malformed", "unknown");
  await prepare(fake.network, reading({}), repeatable, [key]);

  const client = fake.dial({});
  t.mock.method(client, "read", reading({ code: "insufficient" }));
  await rejectsWith(client.prepare(repeatable, key), "would_abort", "unknown");
  await rejectsWith(client.prepare({ legs }, key), "would_abort", "refused");
});

test("only a submission's own call says refused", async () => {
  const cutOff = new Client(fake.network, { gateways: ["no url"], retryForMs: 0 });
  const shown = fake.submissionOn(1);
  shown.toDraft();
  await rejectsWith(cutOff.submit(shown), "unavailable", "declined");

  const later = await amended({ ...fake.network.chain(3), name: "extra" });
  const onExtra = Submission.build(later, { legs: [{ chain: "extra", method: "pay" }] }, key);
  onExtra.toBytes();
  await rejectsWith(fake.dial({}).submit(onExtra), "unknown_chain", "unknown");
  await rejectsWith(fake.dial({}).lookup(onExtra.id, ["extra"]), "unknown_chain", "unknown");
});

/** A client whose gateway saves each submission, and says no more. */
function saving(): Client {
  return fake.dial({
    async *follow(_, { signal }) {
      yield { progress: { stage: Stage.SAVED, place: { slot: 7n, batch: 1 } } };
      await once(signal, "abort");
    },
  });
}

test("a signal or a callback brings no other submission's fate", async () => {
  const isUnknown = (cause: unknown) => ({ code: "outcome_unknown", refused: false, declined: false, cause });
  const others = expired();
  const control = new AbortController();
  const options = { signal: control.signal, verifySaved: false, onSaved: () => control.abort(others) };
  const s = fake.submissionOn(1);
  await assert.rejects(saving().submit(s, options), isUnknown(others));
  await assert.rejects(saving().save(s, options), isUnknown(others));
  await assert.rejects(saving().lookup(s.id, s.chains, options), isUnknown(others));

  const throwing = (error: Error) => ({
    verifySaved: false,
    onSaved() {
      throw error;
    },
  });
  await assert.rejects(saving().submit(s, throwing(others)), isUnknown(others));

  const ofADatabase = Object.assign(new Error("no connection"), { code: "ECONNREFUSED" });
  const saved = fake.submissionOn(1);
  await assert.rejects(saving().submit(saved, throwing(ofADatabase)), (error) => error === ofADatabase);
  const cutOff = new Client(fake.network, { gateways: ["no url"], retryForMs: 0 });
  await rejectsWith(cutOff.submit(saved), "unavailable", "declined");
});

test("prepare signs the draft as it was given", async (t) => {
  const client = fake.dial({});
  const readings = legs.map(({ chain }) => {
    return { chain, slot: 1, time: new Date(), root: "", reason: undefined, result: {} };
  });
  t.mock.method(client, "read", () => Promise.resolve({ label: "final" as const, slot: 1, readings }));
  const [args, bytes, expiry] = [{ to: "bob" }, Buffer.from("12345678"), new Date(Date.now() + 60_000)];
  const amount = { name: "price", setter: "chain-1", min: 1, max: 2 };
  const draft: Draft = {
    legs: [
      { chain: "chain-1", method: "pay", args, memo: bytes },
      { chain: "chain-3", method: "pay", args: bytes },
    ],
    messages: [{ from: "chain-1", to: "chain-3", data: args }],
    ...{ amounts: [amount], decider: null, salt: bytes, expiry },
  };
  const [{ id }, prepared] = [client.build(draft, key), client.prepare(draft, key)];
  args.to = "eve";
  amount.max++;
  bytes.reverse();
  expiry.setTime(expiry.getTime() + 1);
  draft.legs.pop();
  assert.equal((await prepared).id, id);
});

test("a call asks what it was given", async () => {
  const asked: unknown[] = [];
  const hear = (request: unknown): never => {
    asked.push(request);
    throw refusing("malformed");
  };
  const client = fake.dial({
    read: ({ queries }) => hear(queries.map(({ arguments: args }) => args.case === "rawArgs" && fromUtf8(args.value))),
    history: ({ cursor }) => hear(cursor),
    lookup: ({ chain }) => hear(chain),
    fetch: ({ place }) => hear(place?.slot),
  });
  const [args, options, chains, place] = [{ of: 1 }, { cursor: "1" }, ["chain-1"], { slot: 1, batch: 0 }];
  const calls = [
    () => client.read([{ chain: "chain-1", name: "balance", args }]),
    () => client.history("chain-1", options),
    () => client.lookup(wire.zeroHash, chains),
    () => client.fetch(wire.zeroHash, place, "chain-1"),
    () => client.fetchBatch(place),
  ];
  const give = (n: number) => ([args.of, options.cursor, chains[0], place.slot] = [n, `${n}`, `chain-${n}`, n]);
  for (const call of calls) {
    const made = (give(1), call());
    give(2);
    await rejectsWith(made, "malformed");
  }
  assert.deepEqual(asked, [['{"of":1}'], "1", "chain-1", 1n, 1n]);
});

test("what executors skip is not saved", async () => {
  const { header, legs } = decode(wire.submission, fake.submissionOn(1).toBytes());
  const byChain = new Map([[1, encode(wire.entry, { header, leg: legs[0] ?? assert.fail() })]]);
  const found = async (time: bigint) => (await gather(fake.network, { slot: 7, time, byChain })).size;
  const times = [header.notBefore - 1n, header.notBefore, header.expiry, header.expiry + 1n];
  assert.deepEqual(await Promise.all(times.map(found)), [0, 1, 1, 0]);
});

test("no other value is signed than was given", () => {
  const values = [new Map([[1, 2]]), new Set([1]), new Date(NaN), [undefined], () => 1, new Uint16Array(1)];
  const wrong = [
    { memo: "invoice 17" },
    { method: "\ud800" },
    { args: new Map() },
    ...values.map((v) => ({ args: { v } })),
  ];
  for (const fields of wrong) {
    const leg = { chain: "chain-1", method: "pay", ...fields } as Leg;
    assert.throws(() => Submission.build(fake.network, { legs: [leg] }, key), { code: "malformed" });
  }
  const salt = "12345678" as unknown as Uint8Array;
  assert.throws(() => Submission.build(fake.network, { legs, salt }, key), { code: "malformed" });
});

test("a field that JSON would leave out is refused", () => {
  class Payment {
    to = "bob";
    pay = undefined;
    describe() {
      return this.to;
    }
  }
  class WithGetter extends Payment {
    #amount = 5;
    get amount() {
      return this.#amount;
    }
  }
  class Explicit extends WithGetter {
    toJSON() {
      return { to: this.to, amount: this.amount };
    }
  }
  const build = (args: unknown) =>
    Submission.build(fake.network, { ...repeatable, legs: [{ chain: "chain-1", method: "pay", args }] }, key).id;
  for (const args of [new WithGetter(), { inner: new (class extends WithGetter {})() }, Object.create({ amount: 5 })]) {
    assert.throws(() => build(args), { code: "malformed", message: /amount/ });
  }
  assert.equal(build(new Payment()), build({ to: "bob" }));
  assert.equal(build(new Explicit()), build({ to: "bob", amount: 5 }));
});

test("a place that no slot can be does not fail its frame", () => {
  const place = { slot: 2n ** 60n + 1n, batch: 0 };
  const { group } = groupOfOne(fake.prove(1, 9, wire.zeroHash, { place }));
  assert.deepEqual(decode(frames.reply, replyWith({ groups: [group] })).groups[0]?.outcomes[0]?.outcome.place, place);
});

test("an application's name that is not UTF-8 is hashed as it came", async () => {
  const change = { revision: 0, expiry: 0n, chain: { ...fake.network.chain(3), name: "extra", app: "cafX" } };
  const spoil = (data: Uint8Array) => data.with(Buffer.from(data).indexOf(toUtf8("cafX")) + 3, 0xe9);
  const link = spoil(encode(wire.registryLink, { before: wire.zeroHash, amendment: { slot: 100, change } }));
  const registry = { changes: 1, digest: digest("harborline/registry/1", link) };
  const amendments = [{ slot: 100, change, handover: [] }];
  const network = Network.parse(fake.genesis);
  await network.learn(spoil(encode(wire.provenRegistry, { ...fake.finalize({ slot: 100, registry }), amendments })));
  assert.equal(network.chain("extra").app, "caf\ufffd");
});

test("a refused connection proves nothing once a transport of the program's has had the submission", async () => {
  const fail = () => Promise.reject(Object.assign(new Error("no connection"), { code: "ECONNREFUSED" }));
  const dial = (unary: () => Promise<never>, timeoutMs?: number) =>
    new Client(fake.network, {
      gateways: ["fake"],
      retryForMs: 0,
      timeoutMs,
      transport: () => ({ unary, stream: fail }),
    });
  await rejectsWith(dial(fail).submit(fake.submissionOn(1)), "unavailable", "refused");
  const retrying = dial(() => Promise.reject(new Error("it takes no such call")), 1000);
  await rejectsWith(retrying.submit(fake.submissionOn(1)), "timeout", "unknown");
});
