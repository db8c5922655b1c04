import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, encode } from "../src/codec.js";
import { parseCursor } from "../src/proof/cursor.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

const account = "1".repeat(64);
const { outcome } = decode(wire.provenOutcome, fake.prove(1, 7, fake.submissionOn(1).id).provenOutcome);

for (const { followers, hidden, mostPages } of [
  { followers: 1, hidden: 100, mostPages: 20 },
  { followers: 100, hidden: 3, mostPages: 25 * 7 },
]) {
  test(`idle followers read little history and miss nothing: ${followers}`, async (t) => {
    const within = simulateTime(t);
    // The log gains a slot for each round of empty spans. Watches leave out the account's one outcome.
    const born = Date.now();
    const timeOf = (slot: number) => born + (slot - 1) * 5_000;
    const header = (slot: number) => fake.finalHeader(slot, { time: fake.micros(timeOf(slot)) });
    const headers: Uint8Array[] = [];
    let pages = 0;
    const client = fake.dial({
      history({ cursor, limit }) {
        pages++;
        const asked = { chain: 1, account, oldestFirst: true, cursor: parseCursor(cursor), limit };
        const newest = 1 + Math.floor((Date.now() - born) / 5_000);
        const listed = { slot: hidden, index: 0, time: 1n, signer: account, method: new Uint8Array(), outcome };
        const data = asked.cursor.slot <= hidden && hidden <= newest ? encode(wire.listed, listed) : new Uint8Array();
        const page = { newest, next: { slot: newest + 1, index: 0 }, more: false, outcomes: wire.listingDigest(data) };
        const finalHeader = (headers[newest] ??= header(newest));
        return { finalHeader, data, signedListing: fake.vouch(wire.listing, { ...asked, ...page }) };
      },
      async *watch({ fromSlot }) {
        for (let slot = Number(fromSlot); ; slot++) {
          await sleep(timeOf(slot) - Date.now());
          yield { untilSlot: BigInt(slot), finalHeader: (headers[slot] ??= header(slot)) };
        }
      },
    });
    const follow = async () => {
      let next = 1;
      for await (const { from, until, outcomes } of client.watch("chain-1", { from: 1, account })) {
        assert.equal(from, next);
        assert.equal(outcomes.length, until < hidden ? 0 : 1);
        if ((next = until + 1) > hidden) break;
      }
    };
    await within(Promise.all(Array.from({ length: followers }, follow)), timeOf(hidden) - born + 65_000);
    assert.ok(pages <= mostPages, `${pages} pages`);
  });
}
