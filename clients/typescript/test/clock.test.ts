import assert from "node:assert/strict";
import { test } from "node:test";

import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import { type Client, Key } from "../src/index.js";
import * as fake from "./fake.js";

const hourMs = 3_600_000;
const draft = { legs: [{ chain: "chain-1", method: "pay" }] };

/** Its gateway commits everything, beside a new final header that is dated so far from now. */
function dialWithLead(leadMs: () => number): Client {
  let slot = 9;
  return fake.dial(
    fake.answering((id) => ({
      stage: Stage.FINAL,
      finalHeader: fake.finalHeader(++slot, { time: fake.micros(Date.now() + leadMs()) }),
      outcomes: [fake.prove(1, 9, id)],
    })),
  );
}

test("an expiry counts from a log that is proven to be ahead", async () => {
  const client = dialWithLead(() => 8 * hourMs);
  const lifeInHours = () =>
    Math.round((Number(client.build(draft, Key.generate()).expiryMicros) / 1000 - Date.now()) / hourMs);
  assert.equal(lifeInHours(), 0);
  await client.submit(client.build(draft, Key.generate()));
  assert.equal(lifeInHours(), 8);
});

test("a client asks again while the log has yet to follow a step of all clocks", async () => {
  let asked = 0;
  const client = dialWithLead(() => (++asked <= 3 ? -120_000 : 0));
  await client.submit(client.build(draft, Key.generate()));
  assert.equal(asked, 4);
});
