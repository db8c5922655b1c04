import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, type Draft, HarborlineError, Key, type Outcome } from "../../src/index.js";
import { asSent, type LocalNetwork, rejectsWith } from "../support.js";

export function testDeadChains({ genesis, alice, pidsOf }: LocalNetwork): void {
  test("the log proves an abort and an expiry, as the chain does once it is back", async (t) => {
    const client = await Client.connect(genesis);
    const args = { to: Key.generate().account, amount: 1 };
    const draft: Draft = { legs: ["payments", "cards"].map((chain) => ({ chain, method: "transfer", args })) };
    const signal = (name: string) => pidsOf("cards").map((pid) => process.kill(pid, name));
    t.after(() => signal("SIGCONT"));
    signal("SIGSTOP");

    const bundle = client.build(draft, alice);
    const outcome = await client.submit(bundle);
    const { committed, reason, culprit } = outcome;
    assert.deepEqual([committed, reason.cause, culprit], [false, "timeout", "cards"]);
    const other = await Client.connect(genesis);
    // The log speaks for any chain that is a moment late. One that catches up may have the place but not the deadline.
    const ownWord = async (chain: string): Promise<Outcome> => {
      const found = await other.lookup(bundle.id, [chain]).catch((error: unknown) => {
        if (error instanceof HarborlineError && error.code === "pending") return undefined;
        throw error;
      });
      return found?.legs.length ? found : setTimeout(20).then(() => ownWord(chain));
    };
    const live = asSent(await ownWord("payments"), alice, "transfer");
    assert.deepEqual(
      live.legs.map(({ chain }) => chain),
      ["payments"],
    );
    for (const told of [outcome, await other.submit(bundle)]) {
      assert.deepEqual(told, { ...live, legs: told.legs.length ? live.legs : [] });
    }
    const late = client.build({ ...draft, expiry: new Date(Date.now() - 1_000) }, alice);
    await rejectsWith(client.submit(late), "expired", "refused");

    signal("SIGCONT");
    assert.deepEqual({ ...(await ownWord("cards")), legs: live.legs }, live);
  });
}
