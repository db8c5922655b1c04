import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, encode } from "../src/codec.js";
import { parseCursor } from "../src/proof/cursor.js";
import * as wire from "../src/wire.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

const [account, other] = ["1".repeat(64), "2".repeat(64)];
const { outcome } = decode(wire.provenOutcome, fake.prove(1, 7, fake.submissionOn(1).id).provenOutcome);
const [slotMs, lastBusy, none] = [250, 80, new Uint8Array()];

for (const { name, pageMs, downloadMs, mostDelayMs, mostWhole } of [
  { name: "history is too slow", pageMs: 500, downloadMs: 0, mostDelayMs: 12_000, mostWhole: lastBusy + 30 },
  { name: "history is quick enough", pageMs: 50, downloadMs: 0, mostDelayMs: 12_000, mostWhole: 0 },
  { name: "the whole chain is slower", pageMs: 500, downloadMs: 2_000, mostDelayMs: 60_000, mostWhole: 20 },
]) {
  test(`the follower of a busy account keeps up: ${name}`, async (t) => {
    const within = simulateTime(t);
    // The account has the second outcome of each busy slot, and one fills a page.
    const born = Date.now();
    const newest = () => 1 + Math.floor((Date.now() - born) / slotMs);
    const headers: Uint8Array[] = [];
    const header = () => (headers[newest()] ??= fake.finalHeader(newest(), { time: fake.micros(Date.now()) }));
    const listedAt = (slot: number) => ({ slot, index: 1, time: 1n, signer: account, method: none, outcome });
    let wholeSpans = 0;
    const client = fake.dial({
      async history({ cursor, limit }) {
        await sleep(pageMs);
        const asked = { chain: 1, account, oldestFirst: true, cursor: parseCursor(cursor), limit, newest: newest() };
        const { slot } = asked.cursor;
        const [data, until] = slot <= lastBusy ? [encode(wire.listed, listedAt(slot)), slot] : [none, newest()];
        const page = {
          next: { slot: until + 1, index: 0 },
          more: until < newest(),
          outcomes: wire.listingDigest(data),
        };
        return { finalHeader: header(), data, signedListing: fake.vouch(wire.listing, { ...asked, ...page }) };
      },
      async *watch(request, { signal }) {
        for (let slot = Number(request.fromSlot); !signal.aborted; slot++) {
          await sleep(born + (slot - 1) * slotMs - Date.now());
          const span = { chain: 1, from: slot, until: slot, ...fake.emptySpan };
          const reply = (data: Uint8Array, proof?: Partial<typeof span>) => {
            const signedSpan = proof && fake.vouch(wire.span, { ...span, ...proof });
            return { untilSlot: BigInt(slot), finalHeader: header(), data, signedSpan };
          };
          if (request.account === "") {
            await sleep(downloadMs);
            wholeSpans++;
            const calls = [other, slot <= lastBusy ? account : other].map((signer) => ({ signer, method: none }));
            const data = encode(wire.slotOutcomes, { slot, time: 1n, outcomes: [outcome, outcome], calls });
            yield reply(data, { outcomes: wire.spanDigest(data) });
          } else if (slot <= lastBusy) {
            const data = encode(wire.matches, { outcomes: [{ leaf: 0, listed: listedAt(slot) }], proof: [] });
            yield reply(data, { count: 1, tree: wire.listed.digest(listedAt(slot)) });
          } else yield reply(none);
        }
      },
    });
    let [next, last] = [1, 0];
    const follow = async () => {
      for await (const { from, until, outcomes } of client.watch("chain-1", { from: 1, account })) {
        assert.equal(from, next);
        for (const { slot, index } of outcomes) {
          assert.deepEqual([slot, index], [++last, 1]);
          assert.ok((newest() - slot) * slotMs < mostDelayMs, `slot ${slot} came at ${newest()}`);
        }
        if ((next = until + 1) > lastBusy + 60) break;
      }
    };
    await within(follow(), 120_000);
    assert.equal(last, lastBusy);
    assert.ok(wholeSpans <= mostWhole, `${wholeSpans} spans of the whole chain`);
  });
}
