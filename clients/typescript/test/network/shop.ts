// Follows docs/build/clients.md in Chromium. Each device is a browser context with a virtual authenticator of its own.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";

import type { Browser } from "playwright-core";

import { launchBrowser, needsBrowser } from "../browser.js";
import { type LocalNetwork, packageDir } from "../support.js";

async function openDevice(browser: Browser, url: string) {
  const page = await browser.newPage();
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  await devTools.send("WebAuthn.addVirtualAuthenticator", {
    options: { protocol: "ctap2", transport: "internal", hasUserVerification: true, isUserVerified: true },
  });
  const device = {
    page,
    prompts: 0,
    /** Returns what the page then reports. */
    async click(name: string) {
      await page.getByRole("button", { name }).click();
      return page.locator("#status", { hasNotText: "Working" }).innerText();
    },
    async shows(balance: number, cards: number) {
      await page.getByText(`Balance: ${balance}`, { exact: true }).waitFor();
      await page.waitForFunction((count) => document.querySelectorAll("li").length === count, cards);
    },
  };
  devTools.on("WebAuthn.credentialAsserted", () => device.prompts++);
  await page.goto(url);
  return device;
}

export function testShop({ program, dir, bob }: LocalNetwork): void {
  test("a customer signs up, buys without a prompt, loses her device and recovers", needsBrowser, async (t) => {
    const setSponsors = (keys: string) => {
      for (const chain of ["payments", "cards"])
        execFileSync(program, ["chain", "set", chain, "--sponsors", keys, "--dir", dir]);
    };
    setSponsors(bob.account);
    t.after(() => setSponsors(""));
    const args = [join(packageDir, "dist/shop/main.js"), join(dir, "genesis.json"), join(dir, "keys/bob.key"), "0"];
    const server = spawn(process.execPath, args, { stdio: ["ignore", "pipe", "inherit"] });
    t.after(() => server.kill());
    const url = /http:\S+/.exec(String(await Promise.race([once(server.stdout, "data"), once(server, "exit")])))?.[0];
    assert.ok(url);
    const browser = await launchBrowser();
    t.after(() => browser.close());

    const phone = await openDevice(browser, url);
    assert.equal(await phone.click("Sign up"), "Done.");
    const code = await phone.page.locator("output").innerText();
    await phone.shows(200, 0);
    for (const cards of [1, 2, 3]) {
      assert.equal(await phone.click("Buy a card"), "Done.");
      await phone.shows(200 - 30 * cards, cards);
    }
    assert.equal(phone.prompts, 1);
    assert.match(await phone.click("Buy a card"), /over_cap/);
    assert.equal(await phone.click("Allow more"), "Done.");
    await phone.page.reload();
    assert.equal(await phone.click("Buy a card"), "Done.");
    await phone.shows(80, 4);

    const laptop = await openDevice(browser, url);
    assert.equal(await laptop.click("Recover"), "That is not a recovery code.");
    await laptop.page.getByLabel("Recovery code").fill(` ${code}\n`);
    assert.equal(await laptop.click("Recover"), "Done.");
    await laptop.shows(80, 4);
    assert.match(await phone.click("Buy a card"), /not_authorized/);
    assert.match(await phone.click("Allow more"), /not one of the account's keys/);
    assert.equal(await laptop.click("Buy a card"), "Done.");
    await Promise.all([laptop.shows(50, 5), phone.shows(50, 5)]);
  });
}
