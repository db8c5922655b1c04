// The TypeScript client's side of users.go. It reads the name of a stage from each line, and answers once that holds.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import { Client, Key } from "../../clients/typescript/dist/src/index.js";

const read = (name) => readFileSync(`${process.argv[2]}/${name}`, "utf8");
const client = await Client.connect(read("genesis.json"));
const alice = Key.fromSeed(read("keys/alice.key"));

const transfer = (chain, to, amount) => ({ chain, method: "transfer", args: { to, amount } });
const submit = (...legs) => client.submit(client.build({ legs }, alice), { verifySaved: true });

async function balanceOf(account, by = client) {
  const { readings } = await by.read([{ chain: "points", name: "balance", args: { account } }]);
  return readings[0].result.balance;
}

async function pay() {
  const shop = Key.generate().account;
  assert.ok((await submit(transfer("payments", shop, 3), transfer("points", shop, 3))).committed);
  assert.equal(await balanceOf(shop), 3);
  assert.equal(await balanceOf(shop, await Client.connect(read("genesis.json"))), 3);
}

const stages = {
  "works before the upgrade": pay,
  "goes on under the later rules": async () => {
    await pay();
    const aborted = await submit(transfer("payments", alice.account, 1), transfer("points", alice.account, 2 ** 50));
    assert.deepEqual([aborted.committed, aborted.reason.cause, aborted.culprit], [false, "cause_60", "points"]);

    const { legs, slot } = await submit({ chain: "points", method: "large" });
    const page = await client.history("points");
    for await (const { outcomes } of client.watch("points", { from: slot })) {
      for (const [{ result }] of [legs, page.outcomes, outcomes]) assert.equal(result.length, (4 << 20) - 2);
      break;
    }
  },
  "stops as outdated": async () => {
    for (const call of [() => balanceOf(alice.account), pay, () => Client.connect(read("genesis.json"))]) {
      await assert.rejects(call, { code: "outdated" });
    }
  },
};

for await (const stage of createInterface({ input: process.stdin })) {
  await stages[stage]();
  console.log("holds");
}
