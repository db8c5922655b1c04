import assert from "node:assert/strict";
import { request } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";

import { build } from "esbuild";
import { WebSocket } from "ws";

import { Client, Key, type ProvisionalLeg } from "../../src/index.js";
import { protocol } from "../../src/stream/frames.js";
import { defaultTransport } from "../../src/transport.js";
import { replyWith } from "../bridge.js";
import { needsBrowser, openPage } from "../browser.js";
import { balances, type LocalNetwork, packageDir, payTwice, rejectsWith, serve } from "../support.js";

export function testStream({ client: { network }, url, alice, genesis }: LocalNetwork): void {
  const through = (gateway: string, options = {}) =>
    new Client(network, { gateways: [gateway], retryForMs: 100, ...options });
  const pay = (client: Client, to = Key.generate()) => client.submit(client.build(payTwice(to, 1, 1), alice));

  /** An HTTP/1.1 proxy, which drops the headers of an upgrade unless it has onStream. */
  const plainProxy = (t: TestContext, onStream?: Parameters<typeof serve>[2]) =>
    serve(
      t,
      (incoming, response) => {
        const headers = { ...incoming.headers, connection: "close", upgrade: "" };
        const passed = request(`${url}${incoming.url ?? ""}`, { method: incoming.method, headers }, (answer) => {
          answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
        });
        incoming.pipe(passed.on("error", () => response.destroy()));
      },
      onStream,
    );

  const passUpgrade = (near: WebSocket) => {
    const far = new WebSocket(`${url}/stream`, protocol).on("message", (data) => near.send(data));
    far.on("error", () => near.close()); // as when a page gives its handshake up first
    near.pause();
    far.on("open", () => near.resume());
    near.on("message", (data) => far.send(data)).on("close", () => far.close());
  };

  test("a page works through a proxy, and is told of one that passes no upgrades", needsBrowser, async (t) => {
    const entryPoints = [join(packageDir, "dist/src/index.js")];
    const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "harborline", write: false });
    const page = await openPage(t, []);
    await page.goto(await serve(t, (_, response) => response.end()));
    await page.addScriptTag({ content: outputFiles[0]?.text });
    const payThrough = (gateway: string) =>
      page.evaluate<string>(`(async ({ Client, Key }) => {
        const client = await Client.connect(${JSON.stringify(genesis)}, { gateways: ["${gateway}"], retryForMs: 100 });
        const pay = () => client.build(${JSON.stringify(payTwice(alice, 1, 1))}, Key.fromSeed("${alice.exportSeed()}"));
        const outcomes = await Promise.all(Array.from({ length: 100 }, () => client.submit(pay())));
        return [...new Set(outcomes.map(({ reason }) => reason.cause))].join();
      })(harborline)`);
    const proxied = await plainProxy(t, passUpgrade);
    // A browser has six connections for the calls of all its tabs, and watches must leave them free.
    await page.evaluate(`Promise.all(Array.from({ length: 8 }, async () => {
      const client = await harborline.Client.connect(${JSON.stringify(genesis)}, { gateways: ["${proxied}"] });
      await client.watch("payments").next();
    }))`);
    assert.equal(await payThrough(proxied), "committed");
    await assert.rejects(payThrough(await plainProxy(t)), /unavailable.*WebSocket.*proxy/);
  });

  test("many requests share one stream through a proxy, in the order in which they were made", async (t) => {
    let streams = 0;
    const gateway = await plainProxy(t, (near) => {
      streams++;
      passUpgrade(near);
    });
    const [client, shop] = [through(gateway), Key.generate()];
    const legs = [{ chain: "payments", method: "transfer", args: { to: shop.account, amount: 1 } }];
    const outcomes = await Promise.all(Array.from({ length: 300 }, () => client.submit(client.build({ legs }, alice))));
    assert.ok(outcomes.every(({ committed }) => committed));
    const positions = outcomes.map(({ slot, legs }) => slot * 1000 + (legs[0]?.index ?? 0));
    assert.deepEqual(
      positions,
      positions.toSorted((a, b) => a - b),
    );
    const snapshots = await Promise.all(outcomes.map(() => client.read(balances(shop))));
    for (const { readings } of snapshots) assert.deepEqual(readings[0]?.result, { balance: 300 });
    assert.equal(streams, 1);
  });

  test("a proxy that passes no upgrades is named, fails status, and is passed over", async (t) => {
    const gateway = await plainProxy(t);
    const named = { code: "unavailable", message: /WebSocket.*proxy/ };
    await assert.rejects(pay(through(gateway)), { ...named, refused: true });
    await assert.rejects(through(gateway).status(), named);
    assert.ok((await pay(new Client(network, { gateways: [gateway, url, gateway] }))).committed);
    assert.ok((await pay(through(gateway, { transport: defaultTransport }))).committed);
  });

  test("a stream has the API key, and one that is refused was sent nothing", async (t) => {
    let offered = "";
    const gateway = await plainProxy(t, (socket, protocols) => {
      offered = protocols;
      socket.send(replyWith({ end: [{ code: "unauthorized", message: "", chain: "", retryAfterMs: 0 }] }));
    });
    await rejectsWith(pay(through(gateway, { apiKey: "ab\n" })), "unauthorized", "refused");
    assert.match(offered, /^harborline\.v1, ?key\.6162$/);
  });

  test("a reply that is no frame is a forgery", async (t) => {
    const gateway = await plainProxy(t, (socket) => socket.send("hello"));
    await rejectsWith(through(gateway).read(balances(alice)), "unverified");
  });

  test("provisional results come whole and in order, if they come first", async () => {
    const [client, told] = [through(url), [] as ProvisionalLeg[][]];
    for (let tries = 0; told.length === 0 && tries < 100; tries++) {
      await client.submit(client.build(payTwice(alice, 1, 1), alice), { onProvisional: (legs) => told.push(legs) });
    }
    assert.deepEqual(
      told.map((legs) => legs.map(({ chain, reason }) => `${chain} ${reason.cause}`)),
      [["payments committed", "points committed"]],
    );
  });

  test("the largest reads are answered, and pending bytes are bounded", async () => {
    const queries = Array.from({ length: 1024 }, () => ({
      chain: "points",
      name: "balance",
      args: new TextEncoder().encode(`{"account":"${alice.account}"}`.padEnd(2100)),
    }));
    const [client, counts] = [through(url), [1, 100, 900, 900]];
    const snapshots = await Promise.all(counts.map((count) => client.read(queries.slice(-count))));
    assert.deepEqual(
      snapshots.map(({ readings }) => readings.length),
      counts,
    );
    await rejectsWith(client.read(queries), "too_large");
    await rejectsWith(through(url).read([...queries, ...queries]), "malformed");
    await rejectsWith(pay(through(url, { maxPendingBytes: 100 })), "buffer_full", "refused");
  });
}
