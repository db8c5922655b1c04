// The explorer is part of the gateway. It is tested here, where there is a browser and a client to give it work.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import type { Page, Route } from "playwright-core";

import { changeKeys, ethereumAccount, Key, type Leg } from "../../src/index.js";
import { needsBrowser, openPage } from "../browser.js";
import { giveUp, type LocalNetwork, payTwice } from "../support.js";

export function testExplorer({ client, url, alice, pidsNamed, pidsOf, program, dir }: LocalNetwork): void {
  const browse = (
    name: string,
    run: (page: Page, shows: (selector: string, text: RegExp) => Promise<void>) => Promise<void>,
  ) =>
    void test(name, needsBrowser, async (t) => {
      const errors: string[] = [];
      const page = await openPage(t, errors);
      await page.goto(url);
      await run(page, async (selector, text) => {
        await page.locator(selector).filter({ hasText: text }).first().waitFor();
        const folder = process.env.SCREENSHOTS;
        if (folder) await page.screenshot({ path: join(folder, `${text.source.replace(/\W+/g, "-")}.png`) });
      });
      assert.deepEqual(errors, []);
    });

  const search = async (page: Page, subject: string) => {
    await page.getByRole("searchbox").fill(subject);
    await page.keyboard.press("Enter");
  };

  const whilePaused = async (pids: number[], run: () => Promise<void>) => {
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    try {
      await run();
    } finally {
      for (const pid of pids) process.kill(pid, "SIGCONT");
    }
  };

  /** Checks that nothing lies past the edge of a phone's screen, or of a box that scrolls sideways. */
  const fitsAPhone = async (page: Page) => {
    await page.setViewportSize({ width: 390, height: 800 });
    const wider = await page
      .locator("html, .scroll")
      .evaluateAll((boxes) => boxes.filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.textContent));
    assert.deepEqual(wider, []);
  };

  const short = (hex: string) => hex.slice(0, 10);
  const numberOf = (chain: string) => client.network.chain(chain).id;

  browse("is live, and leads from a bundle to its signer", async (page, shows) => {
    await shows(".roles", /Sequencers7 of 7Storage12 of 12Executors12 of 12/);
    const slot = await page.locator(".tile strong").first().innerText();
    await page.locator(".tile strong").first().filter({ hasNotText: slot }).waitFor();

    const draft = payTwice(alice, 1, 1);
    draft.legs.push({ chain: "exchange", method: "transfer", args: { to: alice.account, amount: 1 } });
    const outcome = await client.submit(client.build(draft, alice));
    await page.getByRole("link", { name: outcome.id.slice(0, 10) }).click();
    await shows(".banner", new RegExp(`took effect on all 3 chains in slot ${outcome.slot.toLocaleString("en-US")}`));
    await shows(".timeline", /exchangedecidessavedran, provisionalvoted yescommitted/);

    await page
      .getByRole("link", { name: alice.account.slice(0, 10) })
      .first()
      .click();
    await shows("tr", /exchangepositions/);
    await shows("tr", new RegExp(outcome.id.slice(0, 10)));
  });

  browse("explains an abort, and keeps users' text as text", async (page, shows) => {
    const markup = "<img src=x onerror=alert(1)>";
    const { id } = await client.submit(
      client.build(
        {
          legs: [
            { chain: "payments", method: "send", memo: new TextEncoder().encode(markup) },
            { chain: "exchange", method: markup, args: { note: markup.repeat(50) } },
          ],
        },
        alice,
      ),
    );
    await search(page, ` 0x${id.toUpperCase()} `);
    await shows(".banner.bad", /exchange refused the call with \w+.*no effect on any chain/);
    await shows(".timeline", /paymentssavedran, provisionalvoted yesrolled back.*voted no/);
    assert.equal(await page.locator("dd", { hasText: markup }).count(), 3);
    assert.equal(await page.locator("main img").count(), 0);
    await page.setViewportSize({ width: 390, height: 800 });
    await shows("h1", /aborted/);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  browse("shows what an account received, in pages", async (page, shows) => {
    const [shop, markup] = [Key.generate(), "<img src=x onerror=alert(1)>"];
    await client.submit(client.build({ legs: [{ chain: "cards", method: markup }] }, shop));
    for (let amount = 1; amount <= 12; amount++)
      await client.submit(client.build(payTwice(shop, amount, 100 + amount), alice));
    await search(page, shop.account);
    const from = `by ${alice.account.slice(0, 10)}`;
    await shows("tr", new RegExp(`${new Date().getFullYear()}.*points${from}transfer.*112 to this account`));
    assert.equal(await page.locator("tr", { hasText: from }).count(), 20);
    await shows(".further", /cards, last on/); // though other chains fill the page
    assert.equal(await page.locator(".history tbody tr").count(), 20);
    await page.locator(".further").getByRole("link", { name: "cards" }).click();
    await shows("tr", /cardsby this account<img/);
    await page.goBack();
    await page.getByText("One chain alone").getByRole("link", { name: "points", exact: true }).click();
    await shows("main", /History on points/);
    assert.equal(await page.locator("tr", { hasText: from }).count(), 12);
    await page.getByRole("link", { name: "All chains" }).click();
    await page.getByRole("link", { name: "Older" }).click();
    await shows("a", /Newest/);
    await shows("tr", /cardsby this account<img.*aborted unknown_/);
    assert.equal(await page.locator("tr", { hasText: from }).count(), 4);
    assert.equal(
      (await page.locator("main img").count()) + (await page.getByRole("link", { name: "Older" }).count()),
      0,
    );
    await page.setViewportSize({ width: 390, height: 800 });
    await shows("a", /Newest/);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  browse("lists each payment of a burst once, though one slot has more than a page of them", async (page, shows) => {
    const to = Key.generate().account;
    const pay = (amount: number): Leg[] => [
      { chain: "payments", method: "send", args: { send: [{ chain: numberOf("points"), to, amount }] } },
      { chain: "points", method: "receive", args: { receive: [{ chain: numberOf("payments"), to, amount }] } },
    ];
    const amounts = Array.from({ length: 45 }, (_, i) => i + 1);
    const bundles = [];
    for (const amount of amounts) bundles.push(await client.prepare({ legs: pay(amount) }, alice));
    await Promise.all(bundles.map((bundle) => client.submit(bundle)));
    await search(page, to);
    const listed: string[] = [];
    const older = page.getByRole("link", { name: "Older" });
    for (;;) {
      await page.getByText(listed.at(-1) ?? "Loading").waitFor({ state: "detached" });
      await shows(".history", /to this account/);
      listed.push(...(await page.locator(".history .events").allTextContents()));
      if ((await older.count()) === 0) break;
      await older.click();
    }
    const wanted = amounts.map((amount) => `payment ${amount} to this account, from payments to points`);
    assert.deepEqual(listed.sort(), wanted.sort());
  });

  browse("names the call that failed among recent aborts, and its signer", async (page, shows) => {
    const ids = new Map<string, string>();
    for (const [sound, failing] of [
      ["payments", "points"],
      ["points", "payments"],
    ] as const) {
      const stranger = Key.generate();
      const legs = [
        { chain: sound, method: "send", signer: alice.account },
        { chain: failing, method: "transfer", args: { to: alice.account, amount: 1 }, signer: stranger.account },
      ];
      ids.set((await client.submit(client.build({ legs }, alice, stranger))).id, stranger.account);
    }
    await page.goto(`${url}/#/aborts`);
    for (const [id, signer] of ids) await shows("tr", new RegExp(`by ${short(signer)}transfer${short(id)}`));
  });

  browse("keeps looking for a submission that is sent after its page was opened", async (page, shows) => {
    const bundle = client.build(payTwice(alice, 8, 9), alice);
    await page.goto(`${url}/#/submission/${bundle.id}`);
    await shows(".empty", /No chain that answers has ordered this id/);
    await client.submit(bundle);
    await shows(".banner", /took effect on both chains/);
  });

  browse("finds what is pasted with its quotes", async (page, shows) => {
    const { id } = await client.submit(client.build(payTwice(alice, 9, 10), alice));
    for (const pasted of [`"${id}"`, `"id": "${id}",`, `'0x${id}'`]) {
      await search(page, `“points”`);
      await shows("h1", /^Chain points/);
      await search(page, pasted);
      await shows(".heading", new RegExp(`committed${id}`));
    }
  });

  browse("gives every tag a contrast of 4.5 to 1, on a panel and beside one", async (page, shows) => {
    await shows("#connection", /live/);
    for (const colorScheme of ["light", "dark"] as const) {
      await page.emulateMedia({ colorScheme });
      const faint = await page.evaluate(() => {
        const canvas = document.createElement("canvas").getContext("2d");
        const luminance = (...layers: string[]) => {
          for (const fillStyle of layers) if (canvas) Object.assign(canvas, { fillStyle }).fillRect(0, 0, 1, 1);
          const [r = 0, g = 0, b = 0] = [...(canvas?.getImageData(0, 0, 1, 1).data ?? [])].map((byte) =>
            byte <= 10 ? byte / 255 / 12.92 : ((byte / 255 + 0.055) / 1.055) ** 2.4,
          );
          return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
        };
        return [...document.querySelectorAll("body, .tile:first-child")].flatMap((ground) =>
          ["good", "bad", "warn", "provisional"].flatMap((tone) => {
            const tag = ground.appendChild(Object.assign(document.createElement("span"), { className: `tag ${tone}` }));
            const { color, backgroundColor } = getComputedStyle(tag);
            const ratio = luminance(color) / luminance(getComputedStyle(ground).backgroundColor, backgroundColor);
            return Math.max(ratio, 1 / ratio) >= 4.5 ? [] : [`${tone} on ${ground.tagName}: ${ratio}, ${1 / ratio}`];
          }),
        );
      });
      assert.deepEqual(faint, []);
    }
  });

  browse("has a page for each chain, which the keyboard reaches while the page refreshes", async (page, shows) => {
    const markup = "<img src=x onerror=alert(1)>";
    const { id } = await client.submit(client.build({ legs: [{ chain: "points", method: markup }] }, alice));
    await page.getByRole("link", { name: "points", exact: true }).first().focus();
    const slot = await page.locator(".tile strong").first().innerText();
    await page.locator(".tile strong").first().filter({ hasNotText: slot }).waitFor();
    await fitsAPhone(page);
    await page.keyboard.press("Enter");
    await shows("h1", /^Chain points/);
    await shows("tr", /^executor:points:2answers$/);
    await shows(".methods tr", /^transfercallamount, to/);
    await shows("dl", /State[\d.,]+ k?B of/);
    await shows(".history tr", new RegExp(`<img.*aborted unknown_\\w+${short(id)}`));
    assert.equal(await page.locator("main img").count(), 0);
    await fitsAPhone(page);
    await search(page, " Exchange ");
    await shows("h1", /^Chain exchange/);
  });

  browse("keeps an abort findable after other bundles, also by the start of its id", async (page, shows) => {
    const most = 2n ** 64n - 1n;
    const payer = Key.generate();
    const { id } = await client.submit(client.build(payTwice(alice, most, 1), payer));
    await Promise.all(Array.from({ length: 12 }, (_, i) => client.submit(client.build(payTwice(alice, i, 1), alice))));
    await page.getByRole("link", { name: "Recent aborts" }).press("Enter");
    await shows("h1", /Recent aborts/);
    const details = `\\d{4}.*by ${short(payer.account)}transfer${short(id)}payments \\+ pointsaborted failed \\w+ on p`;
    await shows("tr", new RegExp(details));
    await fitsAPhone(page);
    await search(page, short(payer.account));
    await shows(".heading", new RegExp(`Account${payer.account}`));
    await search(page, id.slice(0, 8));
    await shows(".payments", /asked for, and not made.*18,446,744,073,709,551,615 to/);
    assert.ok(page.url().endsWith(id));
    await fitsAPhone(page);
  });

  browse("shows a payment across chains as one, below balances that refresh", async (page, shows) => {
    const address = `0x${Key.generate().account.slice(0, 40)}`;
    const to = ethereumAccount(address);
    await search(page, address);
    await shows(".heading", new RegExp(`the Ethereum wallet ${address}`));
    await shows("tr", /pointsbalance{"balance": 0}/);
    const legs = [
      { chain: "payments", method: "send", args: { send: [{ chain: numberOf("points"), to, amount: 1200 }] } },
      { chain: "points", method: "receive", args: { receive: [{ chain: numberOf("payments"), to, amount: 1200 }] } },
    ];
    const { id } = await client.submit(await client.prepare({ legs }, alice));
    await shows("main", /pointsbalance{"balance": 1200}.*History/);
    await shows(".history tr", /payment 1,200 to this account, from payments to points/);
    assert.equal(await page.locator(".history tbody tr").count(), 1);
    await fitsAPhone(page);
    await page.getByRole("link", { name: short(id) }).click();
    await shows(
      ".payments tbody",
      new RegExp(`^payments1,200 to ${short(to)}, from payments to pointsby ${short(alice.account)}$`),
    );
  });

  browse("shows an account's assets, and their payments beside those of cash", async (page, shows) => {
    const operator = Key.fromSeed(readFileSync(join(dir, "keys/operator.key"), "utf8").trim());
    const [asset, to] = [`gold@${numberOf("payments")}`, Key.generate().account];
    const submit = async (key: Key, ...legs: Leg[]) => {
      const outcome = await client.submit(await client.prepare({ legs }, key));
      assert.ok(outcome.committed);
      return outcome.id;
    };
    const chain = "payments";
    await submit(operator, { chain, method: "asset_create", args: { symbol: "gold", issuer: alice.account } });
    await submit(alice, { chain, method: "asset_mint", args: { asset, to: alice.account, amount: 100 } });
    const mint = { asset, to: alice.account, amount: 1000, reference: "R&D" };
    await search(page, await submit(alice, { chain, method: "asset_mint", args: mint }));
    await shows(".payments", /1,000 gold@\d to \w+, newly minted for R&D/);
    await shows("dd", /^asset_mint .*"R&D"/);
    const then = [{ method: "asset_transfer", args: { asset, to, amount: 7 } }];
    await search(page, await submit(alice, { chain, method: "transfer", args: { to, amount: 3 }, then }));
    await shows(".payments", new RegExp(`3 to.*7 ${asset} to`));
    await submit(
      alice,
      { chain, method: "asset_send", args: { asset, send: [{ chain: numberOf("points"), to, amount: 9 }] } },
      {
        chain: "points",
        method: "asset_receive",
        args: { asset, receive: [{ chain: numberOf(chain), to, amount: 9 }] },
      },
    );
    await search(page, to);
    await shows("tr", new RegExp(`^paymentsasset_balance ${asset}{"balance": 7}`));
    await shows("tr", new RegExp(`^pointsasset_balance ${asset}{"balance": 9}`));
    await shows(".history tr", new RegExp(`payment 9 ${asset} to this account, from payments to points`));
    assert.equal(await page.locator(".history tbody tr").count(), 2);
  });

  browse("shows every asset of an account with many, and with a long history", async (page, shows) => {
    const operator = Key.fromSeed(readFileSync(join(dir, "keys/operator.key"), "utf8").trim());
    const [chain, to] = ["payments", Key.generate().account];
    const submit = async (key: Key, method: string, args: object) =>
      assert.ok((await client.submit(client.build({ legs: [{ chain, method, args }] }, key))).committed);
    const symbols = Array.from({ length: 20 }, (_, i) => `coin${i}`);
    await Promise.all(symbols.map((symbol) => submit(operator, "asset_create", { symbol, issuer: alice.account })));
    const assets = symbols.map((symbol) => `${symbol}@${numberOf(chain)}`);
    await Promise.all(assets.map((asset) => submit(alice, "asset_mint", { asset, to, amount: 500 })));
    await Promise.all(Array.from({ length: 120 }, () => submit(alice, "transfer", { to, amount: 1 })));
    await search(page, to);
    await shows("tr", /^paymentsasset_balance coin0@\d{"balance": 500}/);
    assert.equal(await page.locator("tr", { hasText: "asset_balance" }).count(), assets.length);
  });

  browse("makes up for the pages that a silent chain was left out of", async (page, shows) => {
    const shop = Key.generate();
    for (let amount = 1; amount <= 25; amount++) await client.submit(client.build(payTwice(shop, amount, 1), alice));
    const pageOf = async (query: string) =>
      (await (await fetch(`${url}/explorer/accounts/${shop.account}${query}`)).json()) as {
        history: { rows: { chain: string }[]; older: string };
      };
    let older = "";
    await whilePaused(pidsOf("payments"), async () => {
      const { history } = await pageOf("");
      assert.deepEqual([...new Set(history.rows.map((row) => row.chain))], ["points"]);
      older = history.older;
    });
    await page.goto(`${url}/#/account/${shop.account}/${older}`);
    await shows(".history", /makes up for earlier ones, which lacked: payments/);
    await shows(".history tr", /payments.*25 to this account/);
  });

  browse("blames no receiver for the message that a failed leg did not send", async (page, shows) => {
    for (const decider of [null, "payments"]) {
      const payer = Key.generate();
      const terms = { to: alice.account, amount: 5 };
      const legs = [
        { chain: "payments", method: "send", args: { send: [{ chain: numberOf("cards"), ...terms }] } },
        { chain: "cards", method: "receive", args: { receive: [{ chain: numberOf("payments"), ...terms }] } },
      ];
      await Promise.all(Array.from({ length: 4 }, () => client.submit(client.build({ legs, decider }, payer))));
      await search(page, payer.account);
      await shows(
        ".history tr",
        decider ? /aborted Its messages did not fit its legs/ : /aborted (insufficient|Its messages)/,
      );
      assert.equal(await page.locator(".history tr", { hasText: /message_mismatch/ }).count(), 0);
    }
  });

  browse("gives each refusal to the chain that made it", async (page, shows) => {
    const payer = Key.generate();
    const legs = [
      { chain: "payments", method: "transfer", args: { to: alice.account, amount: 1 } },
      { chain: "points", method: "send" },
    ];
    const { id } = await client.submit(client.build({ legs, decider: null }, payer));
    await search(page, payer.account);
    await shows(".history tr", /pointsby this account.*aborted insufficient on payments/);

    const json = (await (await fetch(`${url}/explorer/submissions/${id}`)).json()) as { legs: { verdict: object }[] };
    const [first, second] = json.legs;
    assert.ok(first && second);
    second.verdict = { ...first.verdict, reason: { cause: "failed", code: "frozen" } };
    await page.route(`**/explorer/submissions/${id}`, (route) => route.fulfill({ json }));
    await search(page, id);
    await shows(".banner.bad", /^payments refused the call with insufficient.*points refused the call with frozen/);
    Object.assign(second, { verdict: null, late_refusal: { cause: "failed", code: "claim_limit" } });
    await page.reload();
    await shows(".banner.bad", /points refused the call with claim_limit/);
  });

  browse("shows long arguments and memos whole, and an aborted bundle in one row", async (page, shows) => {
    const [payer, memo] = [Key.generate(), `Dear  shop,\n${"thanks. ".repeat(400)}\nThe end`];
    const send = Array.from({ length: 25 }, (_, i) => ({
      chain: numberOf("points"),
      to: alice.account,
      amount: i + 1,
    }));
    const legs = [
      { chain: "payments", method: "send", args: { send }, memo: new TextEncoder().encode(memo) },
      { chain: "points", method: "send" },
    ];
    const { id } = await client.submit(client.build({ legs }, payer));
    await search(page, `id ${short(id)}…`);
    await shows(".payments", /asked for, and not made/);
    assert.equal(await page.locator(".payments tbody tr").count(), send.length);
    assert.equal(await page.locator(".memo").innerText(), memo);
    await fitsAPhone(page);
    await page.locator(".memo").scrollIntoViewIfNeeded();
    await shows("dd", /Dear +shop/);
    await search(page, payer.account);
    await shows(".history tr", /payments \+ points.*aborted \w+ on payments/);
    assert.equal(await page.locator(".history tbody tr").count(), 1);
  });

  browse("goes back to its place in a list, whose links a finger can hit", async (page, shows) => {
    await Promise.all(Array.from({ length: 25 }, (_, i) => client.submit(client.build(payTwice(alice, i, 1), alice))));
    await search(page, "payments");
    await shows("a", /Older/);
    await fitsAPhone(page);
    const older = page.getByRole("link", { name: "Older" });
    assert.ok(((await older.boundingBox())?.height ?? 0) >= 44);
    await older.scrollIntoViewIfNeeded();
    await shows(".pages", /Older →/);
    const place = await page.evaluate(() => scrollY);
    await older.click();
    await shows("a", /Newest/);
    await page.goBack();
    await page.waitForFunction((y) => scrollY === y && !document.body.innerText.includes("Newest"), place);
  });

  browse("says that the network is healthy, and that it waits for a gateway", async (page, shows) => {
    await shows(".banner.good", /healthy/);
    const held: Route[] = [];
    await page.route("**/explorer/overview", (route) => void held.push(route));
    await shows("#connection", /waiting/);
    await shows(".banner:visible", /^The gateway has not answered since/);
    assert.equal(await page.locator(".banner:visible").count(), 1);
    await page.route("**/explorer/overview", (route) => route.continue());
    await Promise.allSettled(held.map((route) => route.continue())); // the page may have given some up
    await shows(".banner:visible", /healthy/);
    assert.equal(await page.locator(".banner:visible").count(), 1);
  });

  browse("calls no deciding leg late that never had to run", async (page, shows) => {
    const draft = { ...payTwice(alice, 1, 1), decider: "points" };
    await search(page, (await client.submit(client.build(draft, Key.generate()))).id);
    await shows(".timeline", /pointsnever had to run/);
  });

  browse("holds a list still only for a mouse or a keyboard, and says so", async (page, shows) => {
    const shop = Key.generate();
    await client.submit(client.build(payTwice(shop, 1, 2), alice));
    await search(page, shop.account);
    await page.locator(".history time").first().hover();
    await shows("#connection", /list paused/);
    const { x = 0, y = 0 } = (await page.locator(".history time").first().boundingBox()) ?? {};
    const device = await page.context().newCDPSession(page);
    await device.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x: x + 5, y: y + 5 }] });
    await device.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await client.submit(client.build(payTwice(shop, 77, 2), alice));
    await shows(".history tr", /77 to this account/);
    await shows("#connection", /^live$/);
  });

  browse("escapes the characters that reorder or hide text", async (page, shows) => {
    const legs = [{ chain: "points", method: "send", memo: new TextEncoder().encode("pay \u202e001\u200b") }];
    await search(page, (await client.submit(client.build({ legs }, alice))).id);
    await shows("dd", /^pay \\u202e001\\u200b$/);
  });

  browse("shows a session's several calls, and credits no account with a stranger's", async (page, shows) => {
    const [owner, session] = [Key.generate(), Key.generate()];
    const { account } = owner;
    await client.submit(client.build(payTwice(owner, 100, 1), alice));
    const expires = new Date(Date.now() + 3_600_000);
    const add = [{ key: session.account, role: "session" as const, methods: ["transfer"], expires, spend: 10 }];
    await client.submit(client.build(changeKeys({ account, signer: account, chains: ["payments"], add }), owner));
    const pay = (amount: number) => ({ method: "transfer", args: { to: alice.account, amount } });
    const open = async (key: Key, amount: number) => {
      const legs = [{ chain: "payments", account, ...pay(amount), then: [pay(2)] }];
      await search(page, (await client.submit(client.build({ legs }, key))).id);
    };
    await open(session, 3);
    await shows(
      "dl",
      new RegExp(`Signer${short(session.account)}For the account${short(account)}Call 1 of 2.*Call 2 of 2`),
    );
    await shows(".payments", new RegExp(`3 to.*by ${short(account)}.*2 to.*by ${short(account)}`));
    await open(session, 9);
    await shows(".banner.bad", /pass its session's cap.*over_cap/);
    await open(Key.generate(), 1);
    await shows(".banner.bad", /may not make this call for the account.*not_authorized/);
    await shows("dl", new RegExp(`Claims to act for${short(account)}`));
  });

  browse(
    "rounds no amount, takes a chain's odd events as text, and leaves reverts to receipts",
    async (page, shows) => {
      const [id, to, amount] = ["ab".repeat(32), alice.account, "9007199254740993"];
      const odd = ["null", "[", `{"to":"${to}","amount":"<img src=x>"}`, `{"to":"${to}","amount":1,"chain":99}`];
      const events = [
        { name: "transfer", data: `{"to":"${to}","amount":${amount}}` },
        ...odd.flatMap((data) => ["transfer", "send"].map((name) => ({ name, data }))),
      ];
      const call = { signer: to, method: "tx", args: "", args_bytes: 110, ethereum_hash: id };
      const legs = Array.from({ length: 8 }, (_, i) => ({
        chain: `custom-${i}`,
        call,
        outcome: { slot: 2, committed: true, result: amount, events },
      }));
      const json = { found: true, place: { slot: 1 }, slot: 2, reason: { cause: "committed" }, slot_times: {}, legs };
      await page.route(`**/explorer/submissions/${id}`, (route) => route.fulfill({ json }));
      await search(page, id);
      await shows(".payments", /9,007,199,254,740,993 to/);
      assert.equal(await page.locator(".payments tbody tr").count(), 8);
      await shows("dl", new RegExp(`Carried by.*110 B, not textEthereum hash0x${id}Result${amount}`));
      await shows(".banner", /Only its receipt says/);
      assert.equal(await page.locator("main img").count(), 0);
      await fitsAPhone(page);
    },
  );

  browse("explains a call that its sender's next has overtaken", async (page, shows) => {
    const sender = Key.generate();
    const build = () => client.build({ legs: [{ chain: "points", method: "send" }] }, sender);
    const first = build();
    await giveUp(client, first);
    await client.submit(build());
    await search(page, (await client.submit(first)).id);
    await shows(".banner.bad", /^points had already placed a call that was sent later/);
  });

  browse("says what is wrong with a link or a search", async (page, shows) => {
    for (const [fragment, message] of [
      ["account/12", /no page at #\/account\/12/],
      ["%zz", /no page at #\/%zz/],
      ["chain/<img src=x>", /No chain is named <img src=x>/],
      [`account/${alice.account}@nowhere`, /No chain is named nowhere/],
      ["search/a shop", /a shop is no chain's name/],
      ["search/0123456789ab", /No recent id or account begins with 0123456789ab/],
    ] as const) {
      await page.goto(`${url}/#/${fragment}`);
      await shows(".banner.warn", message);
    }
  });

  browse("does not deny an id whose batch cannot be read, and shows it once it can", async (page, shows) => {
    const { id } = await client.submit(client.build(payTwice(alice, 2, 3), alice));
    const json = { found: false, unread: ["payments"] };
    await page.route(`**/explorer/submissions/${id}`, (route) => route.fulfill({ json }));
    await search(page, id);
    await shows(".empty", /^By the word of payments this id is ordered/);
    await page.unrouteAll();
    await shows(".banner", /took effect on both chains/);
  });

  browse("blames no chain for an abort that is disputed", async (page, shows) => {
    const { id } = await client.submit(client.build(payTwice(alice, 4, 5), alice));
    const answered = page.waitForResponse((response) => response.url().endsWith(id) && response.ok());
    await page.goto(`${url}/#/submission/${id}`);
    const json = { ...((await (await answered).json()) as object), reason: { cause: "disputed" } };
    await page.route(`**/explorer/submissions/${id}`, (route) => route.fulfill({ json }));
    await page.reload();
    await shows(".banner.bad", /^Its chains give different reasons/);
  });

  browse("counts an abort once, however often it is viewed or sent again", async (page, shows) => {
    const admin = /^admin = .(.*).$/m.exec(readFileSync(join(dir, "nodes/gateway-0/node.toml"), "utf8"))?.[1] ?? "";
    const finals = async () =>
      Number(/^harborline_gateway_final_total (.*)$/m.exec(await (await fetch(`http://${admin}/metrics`)).text())?.[1]);
    const [before, bundle] = [await finals(), client.build(payTwice(alice, 1, 1), Key.generate())];
    await client.submit(bundle);
    await search(page, bundle.id);
    const timing = await page.locator(".timing").innerText();
    await client.submit(bundle);
    for (let views = 0; views < 2; views++) {
      await page.waitForTimeout(1100); // pages share an answer for a second
      await page.reload();
      await shows("h1", /aborted/);
      assert.equal(await page.locator(".timing").innerText(), timing);
    }
    await page.getByRole("link", { name: "Harborline" }).click();
    await shows("tr", new RegExp(bundle.id.slice(0, 10)));
    assert.equal(await page.getByRole("link", { name: bundle.id.slice(0, 10) }).count(), 1);
    assert.equal((await finals()) - before, 1);
  });

  browse("gives the verdict of status while storage lacks its quorum", async (page, shows) => {
    await whilePaused(pidsNamed("storage-[0-3]$"), async () => {
      await shows(".banner.bad", /NOT fully serving.*That leaves 8 of the 9 needed, so nothing new can be saved/);
      const { stdout } = spawnSync(program, ["status", "--json", "--dir", dir], { encoding: "utf8" });
      const { problems } = JSON.parse(stdout) as { problems: string[] };
      assert.deepEqual(await page.locator(".banner li").allInnerTexts(), problems);
      await shows("#connection", /not fully serving/);
      await shows("tr", /^payments.*stalled$/);
      await search(page, alice.account);
      await shows("h1", /^Account/);
      await shows(".banner.bad", /NOT fully serving/);
      await shows("#connection", /not fully serving/);
      await page.getByRole("link", { name: "Harborline" }).click();
    });
    await shows("#connection", /^live$/);
    await shows("tr", /^payments.*keeping up$/);
  });

  browse("takes no id for an account because it is not ordered yet", async (page, shows) => {
    const bundle = client.build(payTwice(alice, 6, 7), alice);
    await search(page, bundle.id);
    await shows(".banner", /No chain has ordered this as an id yet/);
    await client.submit(bundle);
    await shows(".banner", /took effect on/);
  });

  browse("takes no id for an account because its chain is paused", async (page, shows) => {
    const legs = [{ chain: "cards", method: "transfer", args: { to: alice.account, amount: 1 } }];
    const { id } = await client.submit(client.build({ legs }, alice));
    await whilePaused(pidsOf("cards"), async () => {
      await search(page, id);
      await shows(".banner", /may be an id on a chain that does not answer: cards/);
    });
    await shows("h1", /Transactioncommitted/);
  });

  browse("marks what is provisional while a chain is down", async (page, shows) => {
    const [shop, executors] = [Key.generate(), pidsOf("points")];
    assert.equal(executors.length, 3);
    await search(page, shop.account);
    await shows("tr", /paymentsbalance{"balance": 0}/);
    // The bundle stays open for a few seconds only, so the pages' data is fetched then, and shown to them later.
    const replay = async (path: string, shown: RegExp) => {
      for (;;) {
        const body = await (await fetch(`${url}/explorer/${path}`)).text();
        if (shown.test(body)) return page.route(`**/explorer/${path}`, (route) => route.fulfill({ body }));
        assert.ok(open, body);
        await page.waitForTimeout(100);
      }
    };
    const bundle = client.build(payTwice(shop, 30, 5), alice);
    let open = true;
    await whilePaused(executors, async () => {
      await client.save(bundle);
      const ended = client.submit(bundle).finally(() => (open = false));
      await Promise.all([
        replay(`submissions/${bundle.id}`, /logged_slot/),
        replay(`accounts/${shop.account}`, /provisional/),
      ]);
      await page.reload();
      await shows(".unsettled", /provisional{"balance": 30}/);
      await search(page, bundle.id);
      await shows(".banner.provisional", /Saved, but not final/);
      await shows(".timeline", /pointsno verdict/);

      await ended;
      await page.unrouteAll();
      await shows(".banner.bad", /points gave no verdict by the deadline/);
      await page.getByRole("link", { name: "Harborline" }).click();
      await shows("tr", /^points.*down$/);
    });
  });
}
