import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { awaitErrand, Client, errandsIn, findErrand, partyAccount } from "../../src/index.js";
import { needsBrowser, openPage } from "../browser.js";
import { type LocalNetwork, packageDir, rejectsWith } from "../support.js";

export function testErrands({ program, dir, genesis, url, alice, bob }: LocalNetwork): void {
  test("an errand is open until its party can pay, and then commits", async (t) => {
    const module = join(packageDir, "../../examples/payroll");
    const args = ["chain", "run", "payroll", "--module", module, "--dir", dir];
    const chain = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
    t.after(async () => {
      if (chain.kill()) await once(chain, "exit");
    });
    for await (const line of createInterface(chain.stdout)) if (line.includes("is ready")) break;

    const client = await Client.connect(genesis);
    await client.refresh();
    const send = (name: string, method: string, args: unknown) =>
      client.submit(client.build({ legs: [{ chain: name, method, args }] }, alice));
    const tooMuch = await send("payroll", "pay", { chain: 2, to: bob.account, amount: 1000 });
    const [unpaid = ""] = errandsIn(tooMuch.legs[0]?.events ?? []);
    const placing = await send("payroll", "pay", { chain: 2, to: bob.account, amount: 3 });
    const [id = "", ...others] = errandsIn(placing.legs[0]?.events ?? []);
    assert.deepEqual([(await findErrand(client, "payroll", id)).state, others], ["open", []]);
    await rejectsWith(findErrand(client, "payroll", bob.account), "not_found");

    const end = awaitErrand(client, "payroll", id);
    const party = partyAccount(client.network.chain("payroll").id, alice.account);
    await send("payments", "transfer", { to: party, amount: 3 });
    const { state, outcome } = await end;
    assert.deepEqual([state, outcome.signer], ["committed", party]);
    const { legs } = await client.lookup(outcome.id, ["payments"]);
    assert.deepEqual(legs[0]?.events.at(-1)?.data, { to: bob.account, amount: 3 });

    await t.test("the explorer tells its story", needsBrowser, async (t) => {
      const errors: string[] = [];
      const page = await openPage(t, errors);
      await page.goto(`${url}/#/account/${id}`);
      for (const stage of ["is placed", "is carried"])
        await page
          .getByText(`${id.slice(0, 10)} of ${party.slice(0, 10)} ${stage}`)
          .first()
          .waitFor();
      await page
        .locator(".heading", { hasText: /^Errandcommitted.*payroll placed it.*before its end on \w/ })
        .waitFor();
      await page.goto(`${url}/#/submission/${outcome.id}`);
      await page
        .locator("dl", { hasText: new RegExp(`For the party${alice.account} of payroll.*callstransfer`) })
        .waitFor();
      await page.locator(".payments .signer", { hasText: party.slice(0, 10) }).waitFor();
      const paid = (by: string, to: string) =>
        page.locator(".history tr", { hasText: new RegExp(`paymentsby ${by}_errand.*transfer 3 to ${to}`) }).waitFor();
      await page.goto(`${url}/#/account/${bob.account}@payments`);
      await paid(party.slice(0, 10), "this account");
      await page.goto(`${url}/#/account/${party}`);
      await paid("this account", bob.account.slice(0, 10));
      assert.deepEqual(errors, []);
    });

    await t.test("the explorer shows a lapse by its id", needsBrowser, async (t) => {
      const errors: string[] = [];
      const page = await openPage(t, errors);
      await page.goto(`${url}/#/account/${unpaid}`);
      await page.locator("h1", { hasText: /^Errand(open|lapsed)$/ }).waitFor();
      const lapse = (await awaitErrand(client, "payroll", unpaid)).outcome.id;
      await page.locator("h1", { hasText: "Errandlapsed" }).waitFor();
      await page.goto(`${url}/#/search/${lapse}`);
      await page.locator("h1", { hasText: "Scheduled callcommitted" }).waitFor();
      await page.locator("tr", { hasText: new RegExp(`${unpaid.slice(0, 10)} of \\w+ has lapsed`) }).waitFor();
      assert.deepEqual(errors, []);
    });
  });

  test("a party on an EVM chain has its address in its account", () => {
    assert.equal(partyAccount(261, `0x${"a9".repeat(20)}`), `${"a9".repeat(20)}00000105${"dd".repeat(8)}`);
  });
}
