import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { encode, toUtf8 } from "../src/codec.js";
import { changeKeys, ethereumAccount, issuePass, Key, Network, Submission } from "../src/index.js";
import { fromJsonBytes } from "../src/json.js";
import { dryRun, type Read } from "../src/try.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";

const [network, key] = [Network.parse(fake.genesis), Key.generate()];
const withArgs = (args: string) =>
  Submission.build(network, { legs: [{ chain: "chain-1", method: "pay", args: toUtf8(args) }] }, key);
const rebuilt = (s: Submission) => Submission.build(network, structuredClone(s.toDraft()), key);

test("the draft of a submission with microseconds builds to its id", () => {
  const { header, legs } = withArgs("{}").body;
  const times = { expiry: header.expiry + 123n, notBefore: header.notBefore + 999n };
  const other = Submission.parse(network, encode(wire.submission, { header: { ...header, ...times }, legs }));
  assert.equal(rebuilt(other).id, other.id);
});

test("the draft of arguments that another client wrote builds to their id", () => {
  for (const args of ["", "null", '{"to": "\\u003c"}', '{"b":1,"2":1.0}', '{"b":1}']) {
    const other = withArgs(args);
    assert.equal(rebuilt(other).id, other.id, args);
  }
});

test("the draft of a number that build refuses builds to its id, until the arguments are changed", () => {
  for (const args of ['{"a":1e20}', "[-1E+17]", "1.5e16"]) {
    const other = withArgs(args);
    assert.equal(rebuilt(other).id, other.id, args);
  }
  const draft = withArgs('{"a":1e20}').toDraft();
  const changed = (args: unknown) =>
    Submission.build(network, { ...draft, legs: draft.legs.map((leg) => ({ ...leg, args })) }, key);
  assert.deepEqual(changed({ a: 2 }).body.legs[0]?.args, toUtf8('{"a":2}'));
  assert.throws(() => changed({ a: 2e20 }), { code: "malformed" });
});

test("arguments that are changed in a draft are signed as changed", () => {
  const draft = withArgs('{"amount": 1}').toDraft();
  const legs = draft.legs.map((leg) => ({ ...leg, args: { amount: 2 } }));
  assert.deepEqual(Submission.build(network, { ...draft, legs }, key).body.legs[0]?.args, toUtf8('{"amount":2}'));
});

/** Has the chain answer a dry run with this text. */
function tried(answer: string) {
  const readings = [{ chain: "chain-1", result: fromJsonBytes(toUtf8(answer)) }];
  const read = (() => Promise.resolve({ slot: 7, readings })) as unknown as Read;
  return dryRun(network, read, withArgs("{}"), false);
}

test("a dry run keeps a leg whose result or event has a number that would be rounded", async () => {
  const [rate, large] = ['{"rate":1.333333333333333333,"n":9007199254740993}', "9007199254740993"];
  const events = `[{"name":"a","data":${rate}},{"name":"b","data":${large}}]`;
  const run = await tried(`{"code":"no","detail":"1.333333333333333333","result":${rate},"events":${events},"fuel":5}`);
  assert.deepEqual(run.failure, {
    chain: "chain-1",
    code: "no",
    detail: "1.333333333333333333",
    result: toUtf8(rate),
    events: [
      { name: "a", data: toUtf8(rate) },
      { name: "b", data: BigInt(large) },
    ],
    holds: [],
    fuel: 5,
  });
});

test("an answer that is no dry run does not pass for one that succeeded", async () => {
  for (const answer of ["", "null", "[]", "7", "{"]) await assert.rejects(tried(answer), { code: "malformed" }, answer);
});

test("a chain that migrates refuses a dry run with its own code, and is worth a retry", async () => {
  const readings = [{ chain: "chain-1", reason: { cause: "failed", code: "migrating", detail: "step 1" } }];
  const read = (() => Promise.resolve({ slot: 7, readings })) as unknown as Read;
  await assert.rejects(dryRun(network, read, withArgs("{}"), false), {
    code: "migrating",
    chain: "chain-1",
    retryable: true,
  });
});

test("a further call is refused if it says what its leg cannot honour", async () => {
  const call = { chain: "chain-1", method: "pay" };
  const draftWith = (more: object) => ({ legs: [{ ...call, then: [{ ...call, ...more }] }] });
  const { account } = Key.generate();
  for (const more of [
    { chain: "chain-2" },
    { then: [call] },
    { account },
    { signer: account },
    { memo: toUtf8("a") },
  ]) {
    assert.throws(() => Submission.build(network, draftWith(more), key), { code: "malformed" });
    await assert.rejects(fake.dial({}).prepare(draftWith(more), key), { code: "malformed" });
  }
  Submission.build(network, draftWith({ then: [], memo: undefined }), key);
  Submission.build(network, draftWith({ signer: key.account, account: key.account }), key);
});

test("a field that a draft does not have is refused", async () => {
  const [leg, { account }] = [{ chain: "chain-1", method: "pay" }, Key.generate()];
  for (const draft of [{ legs: [leg], account }, { legs: [{ ...leg, from: account }] }]) {
    assert.throws(() => Submission.build(network, draft, key), { code: "malformed" });
    await assert.rejects(fake.dial({}).prepare(draft, key), { code: "malformed" });
  }
});

test("a field that a part of a draft, a change of keys or a pass does not have is refused", () => {
  const legs = ["chain-1", "chain-2"].map((chain) => ({ chain, method: "pay" }));
  const terms = { chain: "chain-1", signer: key.account, expiry: new Date(), calls: 1, bytes: 1, periodSeconds: 1 };
  const build = (parts: object) => Submission.build(network, { legs, ...parts }, key);
  for (const make of [
    (more: object) => build({ messages: [{ from: "chain-1", to: "chain-2", data: {}, ...more }] }),
    (more: object) => build({ amounts: [{ name: "a", setter: "chain-1", min: 1, max: 2, ...more }] }),
    (more: object) => build({ micros: { expiry: 1, notBefore: 1, ...more } }),
    (more: object) => changeKeys({ account: key.account, chains: ["chain-1"], ...more }),
    (more: object) => issuePass(network, key, { ...terms, ...more }),
  ]) {
    make({});
    assert.throws(() => make({ remove_all: true }), { code: "malformed", message: /remove_all/ });
  }
});

test("a wallet is given no text that it would show in another order", () => {
  const signer = ethereumAccount(`0x${"12".repeat(20)}`);
  const typed = (method: string, args: string) =>
    Submission.build(network, { legs: [{ chain: "chain-1", method, args: toUtf8(args), signer }] }).typedData(signer);
  assert.throws(() => typed("pay", '{"note":"\u202e","amount":900}'), { code: "malformed" });
  assert.throws(() => typed("pay\u2067", "{}"), { code: "malformed" });
  typed("pay", '{"note":"\u200f\u05d0\u200e \u061c"}');
  typed("pay", '{"note":"\u05d0 \\u202e"}');
});

test("a draft with a salt and no expiry makes another id each time, also within a millisecond", (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const draft = { legs: [{ chain: "chain-1", method: "pay" }], salt: new Uint8Array(8) };
  assert.equal(new Set(Array.from({ length: 100 }, () => Submission.build(network, draft, key).id)).size, 100);
});

test("a submission that is built for a drill counts only there", () => {
  const drill = Network.parse(fake.genesis.replace("{", '{"drill": true,'));
  const rehearsed = Submission.build(drill, { legs: [{ chain: "chain-1", method: "pay" }] }, key);
  assert.throws(() => Submission.parse(network, encode(wire.submission, rehearsed.body)), { code: "wrong_network" });
  const named = createHash("sha256").update("harborline/drill/1\0").update(network.id, "hex").digest("hex");
  assert.equal(rehearsed.header.network, named);
  const real = withArgs("{}");
  assert.equal(Submission.parse(drill, real.toBytes()).id, real.id);
  const unsigned = Submission.build(network, real.toDraft());
  assert.throws(() => Submission.parse(drill, unsigned.toBytes()), { code: "wrong_network" });
});
