import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, Key, Network } from "../../src/index.js";
import { type LocalNetwork, payTwice, proxy, serve } from "../support.js";

export function testMembers(net: LocalNetwork): void {
  const { client, alice, program, dir, genesis, url } = net;
  const run = (...args: string[]) => execFileSync(program, [...args, "--dir", dir], { encoding: "utf8" }).trim();
  const member = (...args: string[]) => run("member", ...args);
  const pay = () => client.submit(client.build(payTwice(Key.generate(), 1, 1), alice), { verifySaved: true });

  test("a gateway cannot hide a change, even from a client that has been idle", async (t) => {
    const idle = new Client(Network.parse(genesis), { gateways: [await proxy(t, net, () => ({})), url] });
    const read = () => idle.read([{ chain: idle.network.chain(1).name, name: "_describe" }]);
    await read();
    const known = idle.network.changes;
    member("set", "gateway:0", "--quota", "300000000");
    await setTimeout(1_100);
    await read();
    assert.equal(idle.network.changes, known + 1);
  });

  test("outcomes are verified after a chain has gone on from a checkpoint", async () => {
    const before = client.build(payTwice(Key.generate(), 1, 1), alice);
    const { slot } = await client.submit(before);
    const known = client.network.changes;
    run("chain", "checkpoint", join(dir, "nodes", "executor-points-0"));
    for (const asking of [client, await Client.connect(genesis)]) {
      const after = await asking.submit(asking.build(payTwice(Key.generate(), 1, 1), alice));
      assert.ok(after.committed);
      assert.equal((await asking.submit(before)).slot, slot);
      assert.equal(asking.network.changes, known + 1);
    }
  });

  test("receipts hold across hand-overs and a new coding", async (t) => {
    const outcomes = [await pay()];
    for (const index of [0, 1]) {
      member("replace", `sequencer:${index}`, member("new-key", join(dir, "nodes", `sequencer-${index}`)));
      outcomes.push(await pay());
    }
    const absent = new URL(await serve(t, (_, response) => response.end())).host; // the other twelve are a quorum
    member("add", "storage", `${Key.generate().account}@${absent}`);
    outcomes.push(await pay());

    const late = await Client.connect(genesis);
    for (const { id, place, committed } of outcomes) {
      assert.ok(committed);
      assert.equal((await late.fetch(id, place, "points")).id, id);
    }
  });
}
