// The Go tests make clients/vectors.json from the Go code, and fail if it differs. These hold this client to it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";

import { platform as web } from "../src/platform/web.js";
import { decode, encode, toUtf8 } from "../src/codec.js";
import { platform as node } from "../src/platform/node.js";
import { merkleClimbAll, verify, verifyFast } from "../src/crypto.js";
import { provesInvalid, sectionRoot } from "../src/proof/erasure.js";
import { Key, Network, parseJson, stringifyJson, Submission } from "../src/index.js";
import { Verifier } from "../src/proof/judge.js";
import { type Claim, verifyEnding, verifyLeg } from "../src/proof/ending.js";
import type { Log } from "../src/proof/inquest.js";
import { verifyPage } from "../src/proof/page.js";
import { verifyReadings } from "../src/proof/read.js";
import { assemble, gather, verifySections } from "../src/proof/saved.js";
import { verifyListing, wantListing } from "../src/proof/listing.js";
import { originOf, parseCursor } from "../src/proof/cursor.js";
import { Joiner, verifySpan } from "../src/proof/span.js";
import { planRead } from "../src/read.js";
import { claimOf } from "../src/stream/connection.js";
import * as frames from "../src/stream/frames.js";
import * as wire from "../src/wire.js";

interface Proof {
  proven_outcome: string;
  signed_attestation: string;
}

const vectors = parseJson(readFileSync(new URL("../../../vectors.json", import.meta.url), "utf8")) as {
  genesis: unknown;
  network_id: string;
  seeds: string[];
  submissions: {
    legs: { chain: string; method: string; args: unknown; memo: string; signer: string }[];
    messages: { from: string; to: string; data: string }[];
    amounts: { name: string; setter: string; min: number; max: number | bigint }[];
    decider: string;
    expiry_ms: number;
    salt: string;
    id: string;
    bytes: string;
  }[];
  zero_signer: { bytes: string; section: string };
  final_header: string;
  final_time_ms: number;
  commit: Proof[];
  abort: Proof[];
  ahead: Record<"holds" | "dropped" | "not_final" | "other_slot", Proof>;
  absence: string;
  log_proofs: {
    pages: string[];
    section: string;
    overview: string;
    cases: {
      submission: string;
      absence_of_chain_3: string;
      copy_slot: number;
      copy_batch: number;
      until_slot: number;
      want: string;
      culprit?: number;
      slot?: number;
      code?: string;
    }[];
  };
  registry: {
    proven_registry: string;
    first_change_digest: string;
    members: Record<"proven_registry" | "by_retired_committee" | "with_retired_key", string>;
  };
  stream: Record<"request" | "reply" | "end" | "request_in_lines" | "reply_in_lines", string>;
  reading: string;
  span: { signed_span: string; data: string };
  listing: { signed_listing: string; data: string };
  cut_spans: { signed_span: string; data: string }[];
  receipt: { proven_slice: string; sections: Record<string, string> };
  sections: { needed: number; shards: number; length: number; root: string }[];
  invalid_proofs: { needed: number; shards: number; length: number; root: string; proof: string; holds: boolean }[];
  signatures: { key: string; digest: string; signature: string; valid: boolean }[];
};

const newNetwork = () => Network.parse(stringifyJson(vectors.genesis));
const network = newNetwork();
const [bundle, other] = [-1, 1].map((i) =>
  Submission.parse(network, hexToBytes(vectors.submissions.at(i)?.bytes ?? "")),
);
assert.ok(bundle && other);
const place = { slot: 7, batch: 1 };
const judgeOf = (known: Network, header = hexToBytes(vectors.final_header), laterMs = 0) =>
  new Verifier(known).judge(header, vectors.final_time_ms + laterMs);
const judge = await judgeOf(network);
const proofs = (list: Proof[]) =>
  list.map((p) => ({
    provenOutcome: hexToBytes(p.proven_outcome),
    signedAttestation: hexToBytes(p.signed_attestation),
  }));
const log: Log = {
  page: (chain, slot) =>
    Promise.any(vectors.log_proofs.pages.map((page) => verifyPage(network, chain, slot, hexToBytes(page)))),
  sections: (_, batches) =>
    Promise.all(
      batches.map(({ place }) =>
        verifySections(network, place, [], {
          provenSlice: hexToBytes(vectors.log_proofs.overview),
          sections: [{ data: hexToBytes(vectors.log_proofs.section), invalidProof: new Uint8Array() }],
        }),
      ),
    ),
};
const ending = async (of: Submission, claim: Partial<Claim>, by = judge) =>
  (await verifyEnding(by, of, { outcomes: [], signedAbsences: [], logProofs: [], ...claim }))(log);
const expectation = (options = {}, seen = 0, of = 1) =>
  planRead(network, [{ chain: "chain-1", name: "balance", args: { of } }], options, seen)[1];

/** Changes each byte of a proof in turn. None may be free to change. */
async function rejectsEveryChange(proof: Uint8Array, check: () => Promise<unknown>): Promise<void> {
  for (const [at, byte] of proof.entries()) {
    proof[at] = byte ^ 1;
    await assert.rejects(check, `byte ${at} may be changed`);
    proof[at] = byte;
  }
  await check();
}

test("the network's id", () => assert.equal(network.id, vectors.network_id));

test("submissions", () => {
  for (const { legs, messages, amounts, decider, expiry_ms, salt, id, bytes } of vectors.submissions) {
    const draft = {
      legs: legs.map((leg) => ({ ...leg, memo: hexToBytes(leg.memo) })),
      messages: messages.map((message) => ({ ...message, data: hexToBytes(message.data) })),
      amounts,
      decider: decider === "-" ? null : decider || undefined,
      expiry: new Date(expiry_ms),
      salt: hexToBytes(salt),
    };
    const built = Submission.build(network, draft, ...vectors.seeds.map((seed) => Key.fromSeed(seed)));
    assert.equal(built.id, id);
    assert.deepEqual(built.toBytes(), hexToBytes(bytes));
    assert.equal(Submission.build(network, built.toDraft()).id, id);
  }
});

test("the signer of all zeros, for whom anyone can sign", async () => {
  const { bytes, section } = vectors.zero_signer;
  assert.throws(() => Submission.parse(network, hexToBytes(bytes)), /malformed.*all zeros/);
  const legs = [{ chain: "chain-1", method: "ping", signer: wire.zeroHash }];
  assert.throws(() => Submission.build(network, { legs }), /malformed.*all zeros/);
  const time = decode(wire.submission, hexToBytes(bytes)).header.expiry;
  assert.equal((await gather(network, { slot: 7, time, byChain: new Map([[1, hexToBytes(section)]]) })).size, 0);
});

test("under the rules of 0.1.0 a section ends at the first header with a start time", async () => {
  const found = async (version: number) => {
    const network = Network.parse(stringifyJson({ ...(vectors.genesis as object), version }));
    const entries = [0, 1, 0].map((start) => {
      const draft = { legs: [{ chain: "chain-1", method: "ping" }], notBefore: new Date(start) };
      const { header, legs } = decode(wire.submission, Submission.build(network, draft, Key.generate()).encoded);
      return encode(wire.entry, { header, leg: legs[0] ?? assert.fail() });
    });
    return (
      await gather(network, {
        slot: 7,
        time: BigInt(Date.now()) * 1000n,
        byChain: new Map([[1, Buffer.concat(entries)]]),
      })
    ).size;
  };
  assert.deepEqual([await found(1), await found(2)], [1, 3]);
});

test("a co-signer sees arguments as the chain will, or not at all", () => {
  const offer = (args: string | Uint8Array) => {
    const leg = { chain: "chain-1", method: "transfer", args: typeof args === "string" ? toUtf8(args) : args };
    return Submission.build(network, { legs: [leg] }, Key.generate());
  };
  for (const args of [
    '{"amount":1,"Amount":900000}',
    '{"amount":1,"amount" :900000}',
    '{"amount":1,"\\u0061mount":900000}',
    '{"send":[{"to":"m"}],"send":[{"chain":2,"amount":500}]}',
    '{"send":[{"stake":1,"\u017fta\u212ae":2}]}',
    '{"amount":9007199254740993.0}',
    '{"amount":1e400}',
    '{"note":"\\ud800"}',
    '{"amount":1}{"amount":2}',
    Uint8Array.of(0x22, 0xff, 0x22),
  ]) {
    assert.throws(() => offer(args).toDraft(), { code: "malformed" }, String(args));
    assert.deepEqual(
      offer(args).toDraft({ rawArgs: true }).legs[0]?.args,
      typeof args === "string" ? toUtf8(args) : args,
    );
  }
  const shown = offer('{"a":{"a":"}","b":"a"},"b":[{"a":"\u{1f600}"},{"a":9007199254740993}]}').toDraft().legs[0]?.args;
  assert.deepEqual(shown, { a: { a: "}", b: "a" }, b: [{ a: "\u{1f600}" }, { a: 9007199254740993n }] });
});

test("a final header", async () => {
  const header = hexToBytes(vectors.final_header);
  assert.equal((await judgeOf(network, header, 60_000)).slot, 400);
  await assert.rejects(judgeOf(network, header, 60_001), /old by this computer's clock/);
  await rejectsEveryChange(header, () => judgeOf(network, header));
});

test("a commit", async () => {
  const [commit, abort] = [proofs(vectors.commit), proofs(vectors.abort)];
  const check = (outcomes = commit, of = bundle) => ending(of, { outcomes });
  const { committed, slot, legs } = (await check()) ?? assert.fail();
  assert.deepEqual([committed, slot, legs[0]?.place, legs[0]?.index], [true, 300, place, 14]);
  assert.deepEqual(legs[1]?.result, { left: 9007199254740993n });
  assert.deepEqual(legs[1].events, [{ name: "paid", data: { amount: 3 } }]);
  await assert.rejects(check([]), /one word for each chain/);
  await assert.rejects(check(commit.slice(0, 1)), /one word for each chain/);
  await assert.rejects(check([...commit.slice(0, 1), ...commit.slice(0, 1)]), /lacks the outcome/);
  await assert.rejects(check([...commit.slice(0, 1), ...abort]), /both a commit and an abort/);
  await assert.rejects(check(commit, other), /another submission/);
});

test("one chain's abort", async () => {
  const [abort = assert.fail()] = proofs(vectors.abort);
  const check = () => verifyLeg(judge, bundle.id, abort);
  const { committed, reason, culprit } = await check();
  assert.deepEqual([committed, culprit], [false, "chain-3"]);
  assert.deepEqual(reason, { cause: "failed", code: "sold_out", detail: "none left\ufffd" });
  await assert.rejects(ending(bundle, { outcomes: [abort] }), /one word for each chain/);
  for (const part of [abort.provenOutcome, abort.signedAttestation]) await rejectsEveryChange(part, check);
});

test("an outcome that was signed ahead counts only with the proof of its own block", async () => {
  const check = ([proof = assert.fail()]: ReturnType<typeof proofs>) => verifyLeg(judge, bundle.id, proof);
  const holds = proofs([vectors.ahead.holds]);
  const { committed, slot, root } = await check(holds);
  assert.deepEqual([committed, slot, root], [true, 300, wire.zeroHash]);
  await assert.rejects(check(proofs([vectors.ahead.dropped])), /not shown to be final/);
  await assert.rejects(check(proofs([vectors.ahead.other_slot])), /not shown to be final/);
  await assert.rejects(check(proofs([vectors.ahead.not_final])), /quorum/);
  await rejectsEveryChange(holds[0]?.signedAttestation ?? assert.fail(), () => check(holds));
});

const absences = () => ({ signedAbsences: [hexToBytes(vectors.absence), hexToBytes(vectors.absence)] });

test("an absence", async () => {
  await assert.rejects(ending(bundle, absences()), /lacks the word/);
  await assert.rejects(ending(other, absences()), /another submission/);
});

test("proofs from the log", async () => {
  for (const vector of vectors.log_proofs.cases) {
    const copy = vector.copy_slot > 0 ? { slot: vector.copy_slot, batch: vector.copy_batch } : undefined;
    const absence = hexToBytes(vector.absence_of_chain_3);
    const claim = { signedAbsences: [absence], logProofs: [{ chain: 2, copy, until: vector.until_slot }] };
    const check = () => ending(Submission.parse(network, hexToBytes(vector.submission)), claim);
    if (vector.want === "invalid") {
      await assert.rejects(check, /a yes from each|not given the bundle|copy's deadline/);
    } else if (vector.want === "expired") {
      assert.equal(await check(), undefined);
      await rejectsEveryChange(absence, check);
    } else {
      const { reason, culprit, slot } = (await check()) ?? assert.fail();
      assert.deepEqual(
        [reason.cause, reason.code, culprit, slot],
        [vector.want, vector.code, `chain-${vector.culprit ?? 0}`, vector.slot],
      );
    }
  }
});

test("a proof from the log reads no batch that was given up, and names no reason that it may hide", async () => {
  const amended = Object.assign(newNetwork(), { isGivenUp: () => true });
  const withoutSections: Log = { ...log, sections: () => Promise.reject(new Error("it is lost")) };
  let ended = 0;
  for (const vector of vectors.log_proofs.cases) {
    const copy = vector.copy_slot > 0 ? { slot: vector.copy_slot, batch: vector.copy_batch } : undefined;
    const logProofs = [{ chain: 2, copy, until: vector.until_slot }];
    const claim = { outcomes: [], signedAbsences: [hexToBytes(vector.absence_of_chain_3)], logProofs };
    const subject = Submission.parse(amended, hexToBytes(vector.submission));
    const check = async () => (await verifyEnding(await judgeOf(amended), subject, claim))(withoutSections);
    if (copy || vector.want === "invalid") {
      await assert.rejects(check, /a yes from each|not given the bundle|copy's deadline/);
    } else {
      const { committed, reason, culprit, place } = (await check()) ?? assert.fail();
      assert.deepEqual([committed, reason.cause, culprit, place.slot], [false, "disputed", undefined, 0]);
      ended++;
    }
  }
  assert.ok(ended > 0);
});

test("a reading", async () => {
  const reading = hexToBytes(vectors.reading);
  const check = (...asked: Parameters<typeof expectation>) => verifyReadings(judge, expectation(...asked), [reading]);
  const [{ result, time } = assert.fail()] = (await check({ exactly: 300 })).readings;
  assert.deepEqual([result, time.getTime()], [5, vectors.final_time_ms]);
  await assert.rejects(check({}, 0, 2), /another question/);
  for (const stale of [() => check({}, 301), () => check({ atLeast: 301 }), () => check({ exactly: 299 })]) {
    await assert.rejects(stale, /stale/);
  }
  await rejectsEveryChange(reading, check);
});

test("a span", async () => {
  const [signed, data] = [hexToBytes(vectors.span.signed_span), hexToBytes(vectors.span.data)];
  const check = async (chain = 2, from = 100) =>
    new Joiner(parseCursor(String(from))).take(await verifySpan(judge, chain, signed, data));
  const { until, outcomes = [] } = (await check()) ?? {};
  assert.equal(until, 400);
  assert.deepEqual(
    outcomes.map(({ slot, index }) => [slot, index]),
    [
      [280, 0],
      [300, 0],
      [300, 1],
    ],
  );
  assert.equal(outcomes[2]?.id, bundle.id);
  await assert.rejects(check(1), /another chain/);
  await assert.rejects(check(2, 99), /does not start/);
  await rejectsEveryChange(signed, check);
  await rejectsEveryChange(data, check);
});

test("a slot that takes several spans is handed on whole", async () => {
  const [first, second, third] = await Promise.all(
    vectors.cut_spans.map(({ signed_span, data }) => verifySpan(judge, 2, hexToBytes(signed_span), hexToBytes(data))),
  );
  assert.ok(first && second && third);
  const cursor = new Joiner(parseCursor("100"));
  assert.equal(cursor.take(first), undefined);
  for (const wrong of [first, third]) assert.throws(() => cursor.take(wrong), /does not start/);
  assert.throws(() => cursor.take({ ...second, nextPage: 1 }), /does not start/);
  assert.throws(() => cursor.take({ ...second, bytes: 1 << 30 }), /over 1 GiB/);
  assert.equal(cursor.take(second), undefined);
  const { from, until, outcomes = [] } = cursor.take(third) ?? {};
  assert.deepEqual([from, until, outcomes.map(({ index }) => index)], [100, 400, [0, 1, 2]]);
  assert.throws(() => new Joiner(parseCursor("")).take(second), /does not start/);
});

test("a listing", async () => {
  const [signedListing, data] = [hexToBytes(vectors.listing.signed_listing), hexToBytes(vectors.listing.data)];
  const finalHeader = hexToBytes(vectors.final_header);
  const asked = { account: bundle.signers[1], cursor: "350.2", limit: 1 };
  const check = (options = {}, chain = 2, atLeast = 400) =>
    verifyListing(judge, wantListing(chain, { ...asked, ...options }, atLeast), { signedListing, data, finalHeader });
  const { outcomes, ...page } = await check();
  assert.deepEqual(page, { next: `300.014${originOf(judge.tip)}`, more: true, slot: 400 });
  assert.deepEqual(
    outcomes.map(({ id, index, signer, method, time }) => [id, index, signer, method, Number(time)]),
    [[bundle.id, 14, asked.account, "tüür", vectors.final_time_ms]],
  );
  for (const other of [{ account: undefined }, { cursor: "350" }, { limit: 2 }, { oldestFirst: true }]) {
    await assert.rejects(check(other), /another question/);
  }
  await assert.rejects(check({}, 1), /another question/);
  await assert.rejects(check({}, 2, 401), /stale/);
  await rejectsEveryChange(signedListing, check);
  await rejectsEveryChange(data, check);
});

test("a receipt", async () => {
  const provenSlice = hexToBytes(vectors.receipt.proven_slice);
  const sections = Object.values(vectors.receipt.sections).map((data) => ({
    data: hexToBytes(data),
    invalidProof: new Uint8Array(),
  }));
  const check = (at = place) => verifySections(network, at, [], { provenSlice, sections });
  const found = (await gather(network, await check())).get(bundle.id);
  assert.deepEqual(found && assemble(network, found)?.toBytes(), bundle.toBytes());
  await assert.rejects(check({ slot: 8, batch: 1 }), /does not have the place/);
  await assert.rejects(check({ slot: 7, batch: 0 }), /does not have the place/);
  await rejectsEveryChange(provenSlice, check);
  for (const { data } of sections) await rejectsEveryChange(data.subarray(-4), check);
  sections.pop();
  await assert.rejects(check, /withheld/);
});

test("a registry", async () => {
  const proof = hexToBytes(vectors.registry.proven_registry);
  await rejectsEveryChange(proof, () => newNetwork().learn(proof));
  const [first] = decode(wire.provenRegistry, proof).amendments;
  assert.equal(first && wire.change.digest(first.change, network.id), vectors.registry.first_change_digest);

  const amended = newNetwork();
  await Promise.all([amended.learn(proof), amended.learn(proof)]);
  assert.deepEqual([amended.changes, amended.chain("chain-4").id, amended.chains.length], [3, 4, 4]);
  // The old executors speak for no slot, not even for those before one of them was replaced.
  const judge = await judgeOf(amended);
  await assert.rejects(ending(bundle, { outcomes: proofs(vectors.commit) }, judge), /quorum/);
  await assert.rejects(ending(bundle, absences(), judge), /quorum/);
  await assert.rejects(
    verifySpan(judge, 2, hexToBytes(vectors.span.signed_span), hexToBytes(vectors.span.data)),
    /quorum/,
  );
  await assert.rejects(verifyReadings(judge, expectation(), [hexToBytes(vectors.reading)]), /quorum/);
});

test("changes of members", async () => {
  const { proven_registry, by_retired_committee, with_retired_key } = vectors.registry.members;
  const proof = hexToBytes(proven_registry);
  await rejectsEveryChange(proof, () => newNetwork().learn(proof));
  await assert.rejects(newNetwork().learn(hexToBytes(by_retired_committee)), /not of the sequencers/);
  await assert.rejects(newNetwork().learn(hexToBytes(with_retired_key)), /quorum/);

  const amended = newNetwork();
  await Promise.all([amended.learn(proof), amended.learn(proof)]);
  assert.deepEqual([amended.changes, amended.gateways], [8, ["https://added.example"]]);
  // The first committee still speaks for its own slots.
  const { header, finality } = decode(wire.provenSlice, hexToBytes(vectors.receipt.proven_slice));
  await amended.checkFinal(header, finality);
  // But not for outcomes that were signed ahead, whose block it could pass for final though it was dropped.
  const [ahead = assert.fail()] = proofs([vectors.ahead.holds]);
  const known = newNetwork();
  const earlier = await judgeOf(known);
  await verifyLeg(earlier, bundle.id, ahead);
  await known.learn(proof);
  await assert.rejects(verifyLeg(earlier, bundle.id, ahead), /not of the newest epoch/);
});

test("section roots", () => {
  for (const vector of vectors.sections) {
    assert.equal(
      sectionRoot(
        vector,
        Uint8Array.from({ length: vector.length }, (_, i) => i * i + 1),
      ),
      vector.root,
    );
  }
});

test("proofs that a section is invalid", () => {
  for (const vector of vectors.invalid_proofs) {
    const { shards } = decode(wire.shardAnswer, hexToBytes(vector.proof));
    assert.equal(provesInvalid(vector, vector, shards), vector.holds);
  }
});

test("signatures", async () => {
  for (const { key, digest, signature, valid } of vectors.signatures) {
    assert.equal(verify(key, digest, hexToBytes(signature)), valid);
    assert.equal(await verifyFast(key, digest, hexToBytes(signature)), valid);
  }
});

test("both platforms hash and sign alike", async () => {
  for (const seed of vectors.seeds.map(hexToBytes)) {
    const [a, b] = [node.signer(seed), web.signer(seed)];
    assert.equal(node.sha256(seed), web.sha256(seed));
    assert.deepEqual(Uint8Array.from(a.publicKey), b.publicKey);
    for (const signature of [a.sign(seed), await a.signAsync(seed), await b.signAsync(seed)]) {
      assert.deepEqual(Uint8Array.from(signature), b.sign(seed));
    }
  }
});

test("the stream's frames", async () => {
  const [request, options] = [hexToBytes(vectors.stream.request), { atLeast: 300 }];
  const [read, expected] = planRead(network, [{ chain: "chain-1", name: "balance", args: { of: 1 } }], options, 0);
  const submits = [{ tag: 1, provisional: true, resent: true, submission: bundle.toBytes() }];
  assert.deepEqual(
    encode(frames.request, { ping: 77, submits, reads: [{ tag: 5, ...read }], cancels: [9, 2 ** 40] }),
    request,
  );
  assert.equal(decode(frames.reply, hexToBytes(vectors.stream.end)).end[0]?.code, "unauthorized");
  assert.deepEqual(decode(frames.request, hexToBytes(vectors.stream.request_in_lines)).follows, [[], [1, 2]]);
  const { lines } = decode(frames.reply, hexToBytes(vectors.stream.reply_in_lines));
  assert.deepEqual(lines, { waiting: [2], outOfTurn: [300] });

  const encoded = hexToBytes(vectors.stream.reply);
  const reply = decode(frames.reply, encoded);
  assert.deepEqual(encode(frames.reply, reply), encoded);
  const ended = (tag: number, of = reply) =>
    ending(bundle, claimOf(of, of.endings.find((e) => e.tag === tag) ?? assert.fail()));
  for (const tag of [1, 300])
    assert.deepEqual(
      (await ended(tag))?.legs.map(({ index }) => index),
      [14, 14],
    );
  await assert.rejects(ended(2), /one word for each chain/);
  assert.equal((await verifyReadings(judge, expected, reply.answers[0]?.readings ?? [])).slot, 300);

  const [shared = assert.fail(), ...others] = reply.groups;
  const group = encode(wire.group, shared);
  await rejectsEveryChange(group, async () => ended(1, { ...reply, groups: [decode(wire.group, group), ...others] }));
  const leaves = shared.outcomes.map(({ index, outcome }) => ({ index, hash: wire.outcome.digest(outcome) }));
  for (const wrong of [[], leaves.toReversed(), [...leaves, ...leaves.slice(-1)], leaves.slice(1)]) {
    assert.equal(merkleClimbAll(wrong, 11, shared.proof), undefined);
  }
  assert.equal(merkleClimbAll(leaves, 11, [...shared.proof, wire.zeroHash]), undefined);
});
