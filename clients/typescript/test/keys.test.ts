// Whose signatures count, and for which slots.

import assert from "node:assert/strict";
import { test } from "node:test";

import { encode } from "../src/codec.js";
import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";
import { rejectsWith } from "./support.js";

const present = 1_000_000;
const commits = (slot: number, finalHeader = () => fake.finalHeader(present)) =>
  fake.answering((id, { legs }) => ({
    stage: Stage.FINAL,
    outcomes: legs.map(({ chain }) => fake.prove(chain, slot, id)),
    finalHeader: finalHeader(),
  }));
const reads = (slot: number, timeMs?: number): fake.Methods => ({
  read: () => ({ readings: [fake.readingAt(slot, timeMs)], finalHeader: fake.finalHeader(slot) }),
});

// With one seat replaced, the forgers are that retired key and the chain's one liar. They date their word to slot 9.
for (const [name, seats] of Object.entries({ "one retired key and one liar": 1, "retired keys alone": 3 })) {
  test(`retired keys cannot answer for a new submission: ${name}`, async () => {
    const { provenRegistry } = fake.replacing(seats);
    const client = fake.dial({ ...commits(9), ...reads(9) }, () => provenRegistry);
    await client.refresh();
    await rejectsWith(client.read(fake.query), "unverified");
    assert.ok((await client.submit(fake.submissionOn(3))).committed);
    await rejectsWith(client.submit(fake.submissionOn(1)), "unverified", "unknown");
    await rejectsWith(client.read(fake.query, { exactly: 9 }), "unverified");
  });
}

test("a gateway cannot hide a replacement behind its final header", async () => {
  const { registry } = fake.replacing(3);
  const unsigned = fake.finalize({ slot: present });
  unsigned.finality.votes[0]?.signature.fill(0);
  for (const [name, finalHeader] of Object.entries({
    none: new Uint8Array(),
    "not signed": encode(wire.finalHeader, unsigned),
    "from before the replacement": fake.finalHeader(99, { time: fake.micros(Date.now() - 120_000) }),
    "of a registry that it does not show": fake.finalHeader(present, { registry }),
    "before the outcome": fake.finalHeader(8),
  })) {
    const submitted = fake.dial(commits(9, () => finalHeader)).submit(fake.submissionOn(1));
    await assert.rejects(submitted, { code: "unverified" }, name);
  }
});

test("an answer that was signed just before a replacement is asked for again", async () => {
  const { registry, provenRegistry } = fake.replacing(3);
  let asked = 0;
  const client = fake.dial(
    fake.answering((id) => ({
      stage: Stage.FINAL,
      outcomes: [fake.prove(asked++ === 0 ? 1 : 2, 9, id)],
      finalHeader: fake.finalHeader(present, { registry }),
    })),
    () => (asked === 0 ? new Uint8Array() : provenRegistry),
  );
  await assert.rejects(client.submit(fake.submissionOn(1)), /unverified.*lacks the outcome of one of its chains/);
  assert.equal(asked, 2);
});

test("one chain cannot break a client's reads of others", async () => {
  const client = fake.dial({ ...commits(2 ** 52), ...reads(present) });
  await client.read(fake.query);
  await assert.rejects(client.submit(fake.submissionOn(3)), /unverified.*not final/);
  assert.equal((await client.read(fake.query)).slot, present);
});

test("a default read is no older than an outcome or a span that the client has had, nor than a minute", async () => {
  const span = { chain: 2, from: 1, until: present, ...fake.emptySpan };
  const gateway: fake.Methods = {
    ...commits(present),
    ...reads(present - 1),
    async *watch() {
      yield await Promise.resolve({ signedSpan: fake.vouch(wire.span, span), finalHeader: fake.finalHeader(present) });
    },
  };
  const [paying, following] = [fake.dial(gateway), fake.dial(gateway)];
  await Promise.all([paying.read(fake.query), following.read(fake.query)]);
  await paying.submit(fake.submissionOn(2));
  for await (const { until } of following.watch("chain-2", { from: 1 })) if (until === present) break;
  for (const client of [paying, following]) await assert.rejects(client.read(fake.query), /unverified.*stale/);

  const past = fake.dial(reads(9, Date.now() - 120_000));
  await assert.rejects(past.read(fake.query), /unverified.*s old/);
  assert.equal((await past.read(fake.query, { exactly: 9 })).slot, 9);
});

test("a client that is older than the network's rules says so", async () => {
  const change = { revision: 0, expiry: 0n, rules: wire.newestRules + 1, clientFormat: wire.clientFormat + 1 };
  const { registry, provenRegistry } = fake.amending({ slot: 100, change });
  const gateway = commits(9, () => fake.finalHeader(present, { registry }));
  const dial = (methods = gateway) => fake.dial(methods, () => provenRegistry);
  await rejectsWith(dial().submit(fake.submissionOn(1)), "outdated", "unknown");

  const saving = dial({
    async *follow() {
      yield await Promise.resolve({ progress: { stage: Stage.SAVED, place: { slot: 7n, batch: 1 } } });
    },
    fetch: () => ({}),
  });
  await rejectsWith(saving.submit(fake.submissionOn(1), { verifySaved: true }), "outdated", "unknown");

  const client = dial();
  await rejectsWith(client.refresh(), "outdated");
  await rejectsWith(client.submit(fake.submissionOn(1)), "outdated", "refused"); // once it knows, it sends nothing
});
