import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Client, issuePass, Key } from "../../src/index.js";
import { type LocalNetwork, payTwice, rejectsWith } from "../support.js";

export function testPasses({ program, dir, genesis, url, alice, bob }: LocalNetwork): void {
  test("a chain with a sponsor takes only what a pass allows", async (t) => {
    const sponsor = Key.generate();
    const setSponsors = (keys: string) =>
      execFileSync(program, ["chain", "set", "points", "--sponsors", keys, "--dir", dir]);
    setSponsors(sponsor.account);
    t.after(() => void setSponsors(""));
    const client = await Client.connect(genesis, { gateways: [url] }); // each gateway keeps its own count
    await client.read([{ chain: "points", name: "_describe" }]); // the gateway has the change by then

    const payment = client.build(payTwice(bob, 0, 0), alice);
    await rejectsWith(client.submit(payment), "no_pass", "declined");
    const expiry = new Date(Date.now() + 3_600_000);
    const terms = { chain: "points", signer: alice.account, expiry, calls: 2, bytes: 10_000, periodSeconds: 3600 };
    const pass = issuePass(client.network, sponsor, terms);
    assert.ok((await client.submit(payment.addPasses(pass))).committed);
    const next = () => client.prepare({ ...payTwice(bob, 0, 0), passes: [pass] }, alice);
    assert.ok((await client.submit(await next(), { verifySaved: true })).committed);
    await rejectsWith(client.submit(await next()), "pass_used_up", "declined");
    assert.ok((await client.submit(payment)).committed);
  });
}
