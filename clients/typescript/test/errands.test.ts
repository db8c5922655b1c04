import assert from "node:assert/strict";
import { test } from "node:test";

import { toUtf8 } from "../src/codec.js";
import { partyAccount } from "../src/errands.js";
import { showPastOutcome } from "../src/proof/show.js";
import type * as wire from "../src/wire.js";

test("an errand's commit is its party's, also where history has the courier", () => {
  const [courier, party, none] = ["01".repeat(32), "02".repeat(32), new Uint8Array()];
  const done = [{ name: toUtf8("_errand_done"), data: toUtf8(JSON.stringify({ party })) }];
  const signerOf = (method: string, events: wire.Outcome["events"]) => {
    const [place, reason] = [
      { slot: 1n, batch: 0 },
      { cause: 0, name: none, detail: none },
    ];
    const outcome = { id: courier, place, reason, culprit: 0, result: none, events } as unknown as wire.Outcome;
    const names = { chain: () => ({ name: "shop" }), find: () => undefined };
    return showPastOutcome(names, outcome, 1, { slot: 1, time: 1n }, { signer: courier, method: toUtf8(method) })
      .signer;
  };
  assert.deepEqual(
    [signerOf("_errand", done), signerOf("_errand", []), signerOf("transfer", done)],
    [party, courier, courier],
  );
});

test("a party's account is the same for a checksummed address", () => {
  const address = "0x70997970C51812dc3A010C7d01b50e0d17dc79C8";
  assert.equal(partyAccount(5, address), `${address.slice(2).toLowerCase()}00000005${"dd".repeat(8)}`);
  assert.notEqual(partyAccount(5, "Treasury"), partyAccount(5, "treasury"));
});
