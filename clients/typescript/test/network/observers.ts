import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test, type TestContext } from "node:test";

import { Key, Observer } from "../../src/index.js";
import { type LocalNetwork, payTwice, rejectsWith } from "../support.js";

export function testObservers({ program, dir, client, alice }: LocalNetwork): void {
  async function observe(t: TestContext, chain: string): Promise<Observer> {
    const args = ["observe", chain, "--dir", dir, "--listen", "127.0.0.1:0", "--json", "--supervised"];
    const child = spawn(program, args, { stdio: ["pipe", "pipe", "inherit"] });
    t.after(() => child.kill());
    const [line] = (await once(child.stdout, "data")) as [Buffer];
    return new Observer((JSON.parse(line.toString()) as { url: string }).url);
  }

  test("an observer of each bundled application says what its executors sign", async (t) => {
    for (const { name: chain } of client.network.genesis.chains) {
      const observer = await observe(t, chain);
      const queries = [{ chain, name: "balance", args: { account: alice.account } }];
      const signed = await client.read(queries);
      assert.deepEqual(await observer.read(queries, { exactly: signed.slot }), signed);
      assert.deepEqual((await observer.history(chain)).outcomes, (await client.history(chain)).outcomes);
    }
  });

  test("an observer's feeds have a bundle's outcome and its changes", async (t) => {
    const observer = await observe(t, "payments");
    const payee = Key.generate();
    const failed = await client.submit(client.build(payTwice(payee, 1, 2n ** 60n), alice));
    const paid = await client.submit(client.build(payTwice(payee, 7, 1), alice));
    const balances = new Map<unknown, unknown>();
    for await (const { entries, reached } of observer.changes("payments", { tables: ["balance"] })) {
      for (const { key, value } of entries) balances.set(key, value);
      if (reached && reached.slot >= paid.slot) break;
    }
    assert.equal(balances.get(payee.account), 7);
    const seen = [];
    for await (const span of observer.watch("payments", { from: failed.place.slot })) {
      seen.push(...span.outcomes.map(({ id, culprit }) => [id, culprit]));
      if (span.until >= paid.slot) break;
    }
    assert.deepEqual(seen, [
      [failed.id, "points"],
      [paid.id, undefined],
    ]);
    await rejectsWith(observer.watch("points").next(), "unknown_chain");
  });
}
