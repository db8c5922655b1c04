import assert from "node:assert/strict";
import { test } from "node:test";

import { createConnectTransport } from "@connectrpc/connect-web";

import { noteLogTime } from "../../src/clock.js";
import { changeKeys, Client, type Draft, Key, type Place, Submission, verifyKeyProof } from "../../src/index.js";
import { defaultTransport } from "../../src/transport.js";
import { asSent, balances, giveUp, type LocalNetwork, payTwice, rejectsWith, rooted } from "../support.js";

export function testCalls({ client, genesis, alice, bob, operator }: LocalNetwork): void {
  const amounts = async (of: Key, options = {}) =>
    (await client.read(balances(of), options)).readings.map(({ result }) => (result as { balance: number }).balance);

  test("a chain aborts a call without a position that was given up, once its signer's next has run", async () => {
    const key = Key.generate();
    const build = () => client.build({ legs: [{ chain: "points", method: "send", signer: key.account }] });
    const bare = (call: Submission) => call.addSignature(key.account, key.sign(call.id));
    const [first, kept] = [bare(build()), bare(build())];
    await giveUp(client, first);
    assert.ok((await client.submit(build().sign(key))).committed);
    assert.equal((await client.submit(first)).reason.cause, "overtaken");
    assert.ok((await client.submit(kept)).committed);
  });

  test("a bundle commits once, and can be read, looked up and fetched", async () => {
    const shop = Key.generate();
    const bundle = client.build(payTwice(shop, 30, 5), alice);
    await rejectsWith(client.lookup(bundle.id, ["payments"]), "not_found");
    const saved: Place[] = [];
    const outcome = await client.submit(bundle, { verifySaved: true, onSaved: (place) => saved.push(place) });
    assert.deepEqual([outcome.committed, saved], [true, [outcome.place]]);
    const whole = await rooted(client, outcome);
    assert.deepEqual(await rooted(client, await client.submit(bundle)), whole);
    const found = await rooted(client, await client.lookup(bundle.id, bundle.chains));
    assert.deepEqual(asSent(found, alice, "transfer"), whole);

    for (const options of [{}, { atLeast: outcome.slot }, { provisional: true }]) {
      assert.deepEqual(await amounts(shop, options), [30, 5]);
    }
    assert.deepEqual(await amounts(shop, { exactly: outcome.slot - 1 }), [0, 0]);
    assert.equal((await client.read(balances(shop), { provisional: true })).label, "provisional");

    assert.deepEqual((await client.fetch(bundle.id, outcome.place, "points")).toBytes(), bundle.toBytes());
    assert.deepEqual(
      (await client.fetchBatch(outcome.place)).map(({ id }) => id),
      [bundle.id],
    );
    const { readings } = await client.read(balances(shop), { exactly: outcome.slot });
    assert.deepEqual(
      readings.map(({ root }) => root),
      whole.legs.map(({ root }) => root),
    );
  });

  test("a client whose clock is too fast pays nothing, and says why", async (t) => {
    const shop = Key.generate();
    const byCalls = { transport: (baseUrl: string) => createConnectTransport({ baseUrl }) };
    for (const options of [{}, byCalls]) {
      const connected = await Client.connect(genesis, { ...options, retryForMs: 200 });
      await connected.submit(connected.build(payTwice(bob, 1, 1), alice));
      const trueNow = Date.now.bind(Date);
      const clock = t.mock.method(Date, "now", () => trueNow() + 90_000);
      for (const own of [connected, await Client.connect(genesis, { ...options, retryForMs: 200 })]) {
        await assert.rejects(own.submit(own.build(payTwice(shop, 1, 1), alice)), {
          code: "unverified",
          refused: true,
          message: /this computer's clock is 9\d s ahead/,
        });
      }
      clock.mock.restore();
    }
    assert.deepEqual(await amounts(shop), [0, 0]);
  });

  test("an outcome verifies though the clock jumps while it is awaited", async (t) => {
    for (const options of [{}, { transport: (baseUrl: string) => createConnectTransport({ baseUrl }) }]) {
      const own = await Client.connect(genesis, options);
      const trueNow = Date.now.bind(Date);
      let leadMs = 0;
      const clock = t.mock.method(Date, "now", () => trueNow() + leadMs);
      const onSaved = () => void (leadMs = 90_000);
      const outcome = await own.submit(own.build(payTwice(Key.generate(), 1, 1), alice), {
        verifySaved: false,
        onSaved,
      });
      assert.ok(outcome.committed);
      clock.mock.restore();
    }
  });

  test("a key's value, or its absence, is proven under the chain's root", async () => {
    const shop = Key.generate();
    const key = Buffer.concat([Buffer.from("balance/"), Buffer.from(shop.account, "hex")]);
    await Promise.all(
      Array.from({ length: 50 }, () => client.submit(client.build(payTwice(Key.generate(), 1, 1), alice))),
    );
    const outcome = await client.submit(client.build(payTwice(shop, 30, 5), alice));
    const proof = await client.proveKey("payments", key);
    const before = await client.proveKey("payments", key, { exactly: outcome.slot - 1 });
    assert.deepEqual([proof.value, before.value], ["000000000000001e", ""]);
    assert.ok(verifyKeyProof(proof, proof.root));
    for (const forged of [{ value: "" }, { value: "01" }, { key: "00" }, { path: "zz" }, before]) {
      assert.ok(!verifyKeyProof({ ...proof, ...forged }, proof.root));
    }
    await rejectsWith(client.proveKey("payments", new Uint8Array()), "bad_arguments");
  });

  test("a failing leg aborts the bundle", async () => {
    const shop = Key.generate();
    const outcome = await client.submit(client.build(payTwice(shop, 1, 2n ** 60n), alice));
    const { id, committed, culprit, reason, legs } = outcome;
    assert.deepEqual([committed, culprit, reason.cause, legs.length], [false, "points", "failed", 2]);
    const found = await rooted(client, await client.lookup(id, ["payments"]));
    assert.deepEqual(asSent(found, alice, "transfer"), await rooted(client, outcome));
    assert.deepEqual(await amounts(shop), [0, 0]);
  });

  test("two parties co-sign a bundle with a message", async () => {
    const [from, to] = [client.network.chain("payments"), client.network.chain("exchange")];
    const offer = client.build(
      {
        legs: [
          { chain: from.name, method: "send", args: { send: [{ chain: to.id, to: bob.account, amount: 7 }] } },
          {
            chain: to.name,
            method: "receive",
            args: { receive: [{ chain: from.id, amount: 7 }] },
            signer: bob.account,
          },
        ],
        messages: [{ from: from.name, to: to.name, data: { to: bob.account, amount: 7 } }],
      },
      alice,
    );
    await rejectsWith(client.submit(offer), "bad_signature", "refused");
    assert.deepEqual([offer.unsigned, offer.toDraft().decider], [[bob.account], "exchange"]);
    assert.throws(() => offer.sign(Key.generate()), /bad_signature/);
    assert.throws(() => offer.addSignature(bob.account, alice.sign(offer.id)), /bad_signature/);

    const accepted = Submission.parse(client.network, offer.toBytes()).sign(bob);
    assert.deepEqual(offer.addSignature(bob.account, bob.sign(offer.id)).toBytes(), accepted.toBytes());
    assert.ok((await client.submit(accepted)).committed);
  });

  test("a dry run finds a bundle's messages, and the leg that would fail", async () => {
    const id = (chain: string) => client.network.chain(chain).id;
    const deposit = (amount: number): Draft => ({
      legs: [
        { chain: "points", method: "receive", args: { receive: [{ chain: id("payments"), amount }] } },
        { chain: "payments", method: "send", args: { send: [{ chain: id("points"), amount }] } },
      ],
    });
    const before = await amounts(alice);
    const { messages, failure } = await client.discover(client.build(deposit(9), alice));
    assert.deepEqual([messages.map(({ from }) => from), failure], [["payments"], undefined]);
    assert.equal((await client.try(client.build(deposit(9), alice))).failure?.code, "message_mismatch");
    const bundle = client.build({ ...deposit(9), messages }, alice);
    assert.equal((await client.try(bundle)).failure, undefined);
    assert.deepEqual(await amounts(alice), before);
    assert.ok((await client.submit(bundle)).committed);

    const broke = (await client.discover(client.build(deposit(9), Key.generate()))).failure;
    assert.deepEqual([broke?.chain, broke?.code], ["payments", "insufficient"]);
    await rejectsWith(client.discover(client.build({ legs: deposit(9).legs.slice(1) }, alice)), "malformed");
  });

  test("prepare lets the leg decide that must, and a whole balance moves as an open amount", async () => {
    const [id, owner] = [(chain: string) => client.network.chain(chain).id, Key.generate()];
    const funding = Object.entries({ payments: 40, cards: 7 }).map(([chain, amount]) => ({
      chain,
      method: "transfer",
      args: { to: owner.account, amount },
    }));
    assert.ok((await client.submit(client.build({ legs: funding }, alice))).committed);
    const gather = (max: number): Draft => ({
      legs: [
        { chain: "exchange", method: "receive", args: { receive: [{ chain: id("cards"), open: "both" }] } },
        { chain: "payments", method: "send", args: { send: [{ chain: id("cards"), open: "one", all: true }] } },
        {
          chain: "cards",
          method: "send",
          args: {
            receive: [{ chain: id("payments"), open: "one" }],
            send: [{ chain: id("exchange"), open: "both", all: true }],
          },
        },
      ],
      amounts: [
        { name: "one", setter: "payments", min: 1, max: 100 },
        { name: "both", setter: "cards", min: 1, max },
      ],
    });
    await assert.rejects(client.prepare(gather(46), owner), /would_abort.*out_of_bounds/);
    await assert.rejects(client.prepare({ ...gather(47), decider: "exchange" }, owner), /would_abort.*unknown_amount/);
    const bundle = await client.prepare(gather(47), owner);
    assert.equal(bundle.toDraft().decider, "cards");
    const { committed, legs } = await client.submit(bundle);
    assert.deepEqual(
      [committed, legs[0]?.events[0]?.data],
      [true, { chain: id("cards"), to: owner.account, amount: 47 }],
    );
    const left = await client.read(
      funding.map(({ chain }) => ({ chain, name: "balance", args: { account: owner.account } })),
    );
    assert.deepEqual(
      left.readings.map(({ result }) => result),
      [{ balance: 0 }, { balance: 0 }],
    );
  });

  test("an asset is minted once, and a session moves it up to its cap", async () => {
    const [id, owner, game] = [(chain: string) => client.network.chain(chain).id, Key.generate(), Key.generate()];
    const [asset, account] = [`usd@${id("payments")}`, owner.account];
    const call = (method: string, args: object, by = alice) =>
      client.submit(client.build({ legs: [{ chain: "payments", method, args }] }, by));
    const created = await call("asset_create", { symbol: "usd", issuer: alice.account }, operator);
    assert.deepEqual(created.legs[0]?.result, { asset });
    const deposit = { asset, to: account, amount: 500, reference: "wire-17" };
    assert.ok((await call("asset_mint", deposit)).committed);
    assert.equal((await call("asset_mint", deposit)).reason.code, "reference_used");

    const session = {
      key: game.account,
      methods: ["asset_send", "asset_receive"],
      expires: new Date(Date.now() + 60_000),
    };
    const add = [{ ...session, role: "session" as const, spend_assets: { [asset]: 300 } }];
    assert.ok(
      (await client.submit(client.build(changeKeys({ account, chains: ["payments", "cards"], add }), owner))).committed,
    );
    const legs = [
      {
        chain: "payments",
        method: "asset_send",
        account,
        args: { asset, send: [{ chain: id("cards"), amount: 200 }] },
      },
      {
        chain: "cards",
        method: "asset_receive",
        account,
        args: { asset, receive: [{ chain: id("payments"), amount: 200 }] },
      },
    ];
    assert.ok((await client.submit(await client.prepare({ legs }, game))).committed);
    await assert.rejects(client.prepare({ legs }, game), /would_abort.*over_cap/);
    const { readings } = await client.read([
      { chain: "payments", name: "asset_supply", args: { asset, chains: [id("cards")] } },
      { chain: "cards", name: "asset_balance", args: { asset, account } },
    ]);
    assert.deepEqual(
      readings.map(({ result }) => result),
      [{ here: 300, supply: 500, issuer: alice.account, abroad: [200] }, { balance: 200 }],
    );
  });

  test("the largest submission is saved", async () => {
    const large = client.build(
      { legs: [{ chain: "points", method: "send", memo: new Uint8Array(255 << 10).fill(7) }] },
      bob,
    );
    assert.ok((await client.save(large, { verifySaved: true })).slot > 0);
  });

  test("bad input gets a stable code", async () => {
    const leg = { chain: "points", method: "send" };
    const cases: [string, Draft][] = [
      ["malformed", { legs: [] }],
      ["malformed", { legs: [leg], decider: "points" }],
      ["malformed", { legs: [leg], messages: [{ from: "points", to: "cards", data: 1 }] }],
      ["malformed", { legs: [{ ...leg, signer: "alice" }] }],
      ["malformed", { legs: [leg], notBefore: new Date(Date.now() + 86_400_000) }],
      ["unknown_chain", { legs: [{ ...leg, chain: "nowhere" }] }],
      ["duplicate_chain", { legs: [leg, leg] }],
      ["too_large", { legs: [{ ...leg, memo: new Uint8Array(256 << 10) }] }],
      ["expiry_too_far", { legs: [leg], expiry: new Date(Date.now() + 86_400_000) }],
      ["expired", { legs: [leg], expiry: new Date(Date.now() - 5_000) }],
    ];
    for (const [code, draft] of cases) {
      await rejectsWith((async () => client.submit(client.build(draft, alice)))(), code, "refused");
    }
    // This one is sent, so a gateway could keep it until it is valid.
    const barelyTooFar = client.build({ legs: [leg], expiry: new Date(Date.now() + 611_000) }, Key.generate());
    await rejectsWith(client.submit(barelyTooFar), "expiry_too_far", "declined");
    await rejectsWith(client.read(balances(bob), { provisional: true, verify: true }), "malformed");
    await rejectsWith(client.read(balances(bob), { exactly: -1 }), "malformed");
    await rejectsWith(new Client(client.network, { maxPending: 0 }).status(), "buffer_full");
    const [refusal] = (await client.read([{ chain: "points", name: "no-such-query" }])).readings;
    assert.equal(refusal?.reason?.cause, "failed");
  });

  test("a submission waits for its start, and later ones allow for a clock that is ahead", async () => {
    const own = await Client.connect(genesis, { retryForMs: 0 });
    const early = own.build({ ...payTwice(bob, 1, 1), notBefore: new Date(Date.now() + 1_500) }, alice);
    assert.ok((await own.submit(early)).committed);
    assert.ok(Date.now() >= early.toDraft().notBefore.getTime() - 500);
    const never = own.build({ ...payTwice(bob, 1, 1), notBefore: new Date(Date.now() + 50_000) }, alice);
    await rejectsWith(new Client(own.network, { timeoutMs: 10_000 }).submit(never), "not_yet_valid");

    noteLogTime(own.network, BigInt(Date.now() - 20_000) * 1000n);
    assert.ok(
      own
        .build(payTwice(bob, 1, 1), alice)
        .toDraft()
        .notBefore.getTime() <=
        Date.now() - 22_000,
    );
  });

  test("a callback's error, or a signal, ends the wait", async () => {
    const bundle = () => client.build(payTwice(bob, 1, 1), alice);
    await assert.rejects(client.submit(bundle(), { onSaved: () => assert.fail("mine") }), /mine/);
    const control = new AbortController();
    const waiting = client.submit(bundle(), control);
    control.abort(new Error("enough"));
    await assert.rejects(waiting, /enough/);
  });

  test("an event stream resumes from a slot", async () => {
    const pay = () => client.submit(client.build({ legs: [{ chain: "cards", method: "send" }] }, alice));
    const first = await pay();
    let from = first.slot;
    for (let want = first, round = 0; round < 3; round++, want = await pay()) {
      for await (const span of client.watch("cards", { from })) {
        from = span.until + 1;
        if (span.outcomes.length === 0) continue;
        assert.deepEqual(
          span.outcomes.map((outcome) => ({ ...outcome, root: want.legs[0]?.root })),
          want.legs.map((leg) => ({ ...leg, signer: alice.account, method: "send" })),
        );
        break;
      }
    }
  });

  test("a watch by account and event gives just those outcomes, on the stream and as a call", async () => {
    const [{ account }, from] = [Key.generate(), (await client.refresh()) + 1];
    const pay = async (to: string) =>
      (
        await client.submit(
          client.build({ legs: [{ chain: "points", method: "transfer", args: { to, amount: 1 } }] }, alice),
        )
      ).id;
    const paid = [await pay(account)];
    for (const watcher of [client, new Client(client.network, { transport: defaultTransport })]) {
      const [got, count] = [[] as string[], paid.length + 1];
      let next = from;
      for await (const span of watcher.watch("points", { from, account, events: ["other", "transfer"] })) {
        assert.equal(span.from, next);
        next = span.until + 1;
        if (got.push(...span.outcomes.map(({ id }) => id)) >= count) break;
        if (paid.length < count) paid.push(await pay(Key.generate().account).then(() => pay(account)));
      }
      assert.deepEqual(got, paid);
      const none = watcher.watch("points", { from, account, events: ["other"] });
      assert.deepEqual((await none.next()).value?.outcomes, []);
      await none.return();
    }
    for (const wrong of [{ account: "bob" }, { events: [""] }, { events: "transfer" as unknown as string[] }]) {
      await rejectsWith(client.watch("points", wrong).next(), "malformed");
    }
  });

  test("an account's history comes in pages, in either direction", async () => {
    const { account } = Key.generate();
    const pay = async (amount: number) =>
      (
        await client.submit(
          client.build({ legs: [{ chain: "points", method: "transfer", args: { to: account, amount } }] }, alice),
        )
      ).id;
    const ids = [await pay(1), await pay(2), await pay(3)];
    const first = await client.history("points", { account, limit: 2 });
    const second = await client.history("points", { account, limit: 2, cursor: first.next });
    assert.deepEqual([first.more, second.more], [true, false]);
    assert.deepEqual([...first.outcomes, ...second.outcomes].map(({ id }) => id).reverse(), ids);
    const { signer, method, events, time } = first.outcomes[0] ?? {};
    assert.deepEqual(
      [signer, method, events],
      [alice.account, "transfer", [{ name: "transfer", data: { to: account, amount: 3 } }]],
    );
    assert.ok(Math.abs(Number(time) - Date.now()) < 60_000);

    const { next: cursor } = await client.history("points", { account, oldestFirst: true });
    const id = await pay(4);
    const news = await client.history("points", { account, oldestFirst: true, cursor });
    assert.deepEqual(
      news.outcomes.map((outcome) => outcome.id),
      [id],
    );
    for (const bad of [{ account: "bob" }, { cursor: "0" }, { limit: 101 }]) {
      await assert.rejects(client.history("points", bad), { code: "malformed" });
    }
  });
}
