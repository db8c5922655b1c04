// In slot 9, chain 1 has taken back all after slot 5. Its gateway goes on showing the old outcome of slot 7.

import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, encode } from "../src/codec.js";
import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import type { Network } from "../src/network.js";
import { originOf, originOn, parseCursor, rollbackOn, showCursor } from "../src/proof/cursor.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";

const change = decode(wire.change, Buffer.from(`0b0100450105${"0".repeat(128)}010100`, "hex"));
const { registry, provenRegistry } = fake.amending({ slot: 9, change });
const submission = fake.submissionOn(1);
const proof = fake.prove(1, 7, submission.id);
const { outcome } = decode(wire.provenOutcome, proof.provenOutcome);
const call = { signer: wire.zeroHash, method: new Uint8Array() };

/** If the outcome stands, the chain has given it again. */
function dial(stands: boolean) {
  const finalHeader = fake.finalHeader(9, { registry });
  const progress = { stage: Stage.FINAL, finalHeader, outcomes: [proof] };
  const methods: fake.Methods = {
    ...fake.answering(() => progress),
    lookup: () => ({ progress }),
    read: () => ({ finalHeader, readings: [fake.readingAt(7)] }),
    history({ cursor, limit }) {
      const data = stands ? encode(wire.listed, { slot: 7, index: 0, time: 1n, ...call, outcome }) : new Uint8Array();
      const asked = { chain: 1, account: wire.zeroHash, oldestFirst: true, cursor: parseCursor(cursor), limit };
      const page = { newest: 9, next: { slot: 10, index: 0 }, more: false, outcomes: wire.listingDigest(data) };
      return { finalHeader, data, signedListing: fake.vouch(wire.listing, { ...asked, ...page }) };
    },
    async *watch() {
      const data = encode(wire.slotOutcomes, { slot: 7, time: 1n, outcomes: [outcome], calls: [call] });
      const span = { ...fake.emptySpan, chain: 1, from: 1, until: 9, outcomes: wire.spanDigest(data) };
      yield await Promise.resolve({ finalHeader, data, signedSpan: fake.vouch(wire.span, span) });
    },
  };
  return fake.dial(methods, () => provenRegistry);
}

test("nothing that a chain has taken back verifies", async () => {
  await assert.rejects(dial(false).lookup(submission.id, ["chain-1"]), { code: "unverified" });
  await assert.rejects(dial(false).submit(submission), { code: "unverified" });
  assert.deepEqual((await dial(false).watch("chain-1", { from: 1 }).next()).value?.outcomes, []);
  const client = dial(false);
  await assert.rejects(client.read(fake.query, { exactly: 7 }), { code: "unverified" });
  await assert.rejects(client.read(fake.query, { exactly: 7 }), { code: "slot_too_old" });
});

test("an outcome that the chain has given again verifies", async () => {
  assert.ok((await dial(true).lookup(submission.id, ["chain-1"])).committed);
  assert.ok((await dial(true).submit(submission)).committed);
  assert.equal((await dial(true).watch("chain-1", { from: 1 }).next()).value?.outcomes.length, 1);
});

/** The cursor that a rollback gives to a follower that had seen a slot. */
const resuming = (slot: number, seen: number) =>
  `${slot}${originOf({ era: fake.network.id, block: seen.toString(16).padStart(16, "0") })}`;

test("the cursor of a rollback is rolled back by a deeper takeback", async () => {
  const want = { code: "rolled_back", rollback: { kept: 5, cursor: resuming(6, 8) } };
  await assert.rejects(
    dial(false)
      .watch("chain-1", { from: resuming(7, 8) })
      .next(),
    want,
  );
  await assert.rejects(dial(false).history("chain-1", { cursor: resuming(7, 8), oldestFirst: true }), want);
  await dial(false)
    .watch("chain-1", { from: resuming(7, 10) })
    .next();
});

test("a cursor from before a takeback is rolled back", async () => {
  const cursor = (slot: number, seen: number) => `${slot}${originOf({ era: fake.network.id, slot: seen })}`;
  const want = { code: "rolled_back", rollback: { kept: 5, cursor: resuming(6, 8) } };
  await assert.rejects(
    dial(false)
      .watch("chain-1", { from: cursor(7, 8) })
      .next(),
    want,
  );
  await assert.rejects(dial(false).history("chain-1", { cursor: cursor(7, 8), oldestFirst: true }), want);
  for (const from of [cursor(6, 8), cursor(7, 9), cursor(6, 0), resuming(6, 8)])
    await dial(false).watch("chain-1", { from }).next();
});

test("a cursor names the takebacks under which it was reached", async () => {
  const page = await dial(true).history("chain-1", { cursor: "1", oldestFirst: true, limit: 1 });
  assert.match(page.next, /-6-9$/);
  assert.match((await dial(true).watch("chain-1", { from: 1 }).next()).value?.next ?? "", /-6-9$/);
});

test("the cursor of a rollback names the takebacks that stand", () => {
  const twice = {
    era: fake.network.id,
    since: () => ({ kept: Infinity, lost: false }),
    takebacks: () => [
      { from: 6, through: 9 },
      { from: 11, through: 14 },
    ],
  } as unknown as Network;
  for (const ending of ["-6-9", ""]) {
    const back = rollbackOn(twice, 1, parseCursor(resuming(13, 12) + ending));
    assert.deepEqual(back?.rollback, { kept: 10, cursor: resuming(11, 12) + "-6-9" });
  }
});

test("a cursor of release 0.4.0 goes back to the start if a recovery may have lost a takeback that it has seen", () => {
  const recovered = {
    era: fake.network.id,
    since: () => ({ kept: 12, lost: true }),
    takebacks: () => [],
    rulesAt: () => 4,
  } as unknown as Network;
  const keptOf = (position: string, slot: number) =>
    rollbackOn(recovered, 1, parseCursor(position + originOf({ era: fake.network.id, slot })))?.rollback?.kept;
  assert.deepEqual([keptOf("10", 13), keptOf("20.3", 20), keptOf("10", 12)], [0, 0, undefined]);
  assert.deepEqual([keptOf("10.0", 13), keptOf("20.03", 20)], [undefined, 12]);
  const judge = { network: recovered, tip: { era: fake.network.id, slot: 13 } } as unknown as Parameters<
    typeof originOn
  >[0];
  assert.match(showCursor({ slot: 10, index: 0, ...originOn(judge, 1) }), /^10\.0-/);
});
