import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, type Draft, HarborlineError, Key, type Outcome } from "../../src/index.js";
import { asSent, type LocalNetwork, rejectsWith, rooted } from "../support.js";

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
    const { committed, reason, culprit, place, slot, legs } = outcome;
    assert.deepEqual([committed, reason.cause, culprit], [false, "timeout", "cards"]);
    // The log speaks for the live chain too if that is a moment late, so its own word is taken from its history.
    const spans = client.watch("payments", { from: slot });
    const word = (await spans.next()).value?.outcomes.find(({ id }) => id === bundle.id);
    await spans.return();
    assert.deepEqual([word?.reason, word?.culprit, word?.place, word?.slot], [reason, culprit, place, slot]);
    const other = await Client.connect(genesis);
    const again = await other.submit(bundle);
    const found = asSent(await other.lookup(bundle.id, ["payments"]), alice, "transfer");
    for (const answer of [outcome, again, found]) {
      assert.deepEqual({ ...answer, legs }, outcome);
      for (const leg of (await rooted(client, answer)).legs) assert.deepEqual(leg, { ...word, root: leg.root });
    }
    const late = client.build({ ...draft, expiry: new Date(Date.now() - 1_000) }, alice);
    await rejectsWith(client.submit(late), "expired", "refused");

    signal("SIGCONT");
    // While the chain catches up, it may have the bundle's place but not its deadline.
    const caughtUp = (): Promise<Outcome> =>
      client.lookup(bundle.id, ["cards"]).catch((error: unknown) => {
        if (error instanceof HarborlineError && error.code === "pending") return setTimeout(20).then(caughtUp);
        throw error;
      });
    const own = await caughtUp();
    assert.deepEqual({ ...own, legs }, outcome);
  });
}
