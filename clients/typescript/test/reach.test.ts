// How the client reaches a gateway from awkward places: a thawed function, a slow line, and behind a proxy.

import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import http, { createServer } from "node:http";
import { syncBuiltinESMExports } from "node:module";
import net, { type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";

import { decode } from "../src/codec.js";
import { Gateway } from "../src/gateways.js";
import { RetryBudget } from "../src/overload.js";
import type { SocketEvents } from "../src/platform/platform.js";
import { proxyFor } from "../src/platform/node/proxy.js";
import { type Attempt, pursue } from "../src/pursuit.js";
import * as frames from "../src/stream/frames.js";
import { replyWith, serve } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

/** Plays a gateway at the end of a line, which can forget its connections. */
function simulateLine(t: TestContext, tripMs: number) {
  const line = { connections: 0, forgotten: 0, isFrozen: false, isDown: false, end: (): void => undefined };
  t.mock.method(platform, "connect", (_url: string, _protocols: string[], events: SocketEvents) => {
    const own = ++line.connections;
    const later = (trips: number, task: () => void) =>
      setTimeout(() => own > line.forgotten && !line.isFrozen && task(), trips * tripMs);
    line.end = () => events.closed("it was ended");
    if (line.isDown) later(0.5, line.end);
    for (const trips of [1, 2, 3]) later(trips, () => events.stepped?.());
    later(4, () => events.opened());
    const send = (message: Uint8Array) => {
      const { ping, submits } = decode(frames.request, message);
      const saved = submits.map(({ tag }) => ({ place: fake.place, tags: [tag] }));
      later(1, () => events.received(replyWith({ pong: ping, saved })));
    };
    return { send, backlog: () => 0, received: () => 0, close: () => undefined };
  });
  const gateway = new Gateway("http://gateway.test", fake.network, {});
  const save = () => {
    const submission = fake.submissionOn(1);
    const attempt = (attempt: Attempt) => gateway.carrier.follow(submission, false, attempt)();
    const times = { patienceMs: 400, retryForMs: 3_000, timeoutMs: 90_000, signal: undefined };
    return pursue({
      gateways: [gateway],
      attempt,
      submission,
      network: fake.network,
      budget: new RetryBudget(),
      ...times,
    });
  };
  return { line, save };
}

for (const frozenMs of [2_000, 12_000]) {
  test(`a stream that was forgotten during a freeze of ${frozenMs} ms is replaced at once`, async (t) => {
    const within = simulateTime(t);
    const { line, save } = simulateLine(t, 20);
    await within(save(), 1_000);
    const now = Date.now.bind(Date);
    t.mock.method(Date, "now", () => now() + frozenMs); // no timer has run meanwhile
    line.forgotten = line.connections;
    await within(save(), 1_000);
  });
}

test("the failed dials of an outage delay no stream after it", async (t) => {
  const within = simulateTime(t);
  const { line, save } = simulateLine(t, 2);
  line.isDown = true;
  await within(assert.rejects(save()), 10_000);
  line.isDown = false;
  await within(save(), 3_000);
  line.end();
  await within(sleep(50).then(save), 120);
});

test("a quiet stream is kept if it answers, and if its gateway answers nobody", async (t) => {
  const within = simulateTime(t);
  const { line, save } = simulateLine(t, 20);
  await within(
    save()
      .then(() => sleep(3_000))
      .then(save)
      .then(() => sleep(3_000)),
    7_000,
  );
  assert.equal(line.connections, 1);
  line.isFrozen = true;
  await assert.rejects(within(save(), 5_000), /did not end/);
  assert.equal(line.connections, 2, "only a rival was opened");
});

test("a stream's handshakes go on while they make progress", async (t) => {
  const within = simulateTime(t);
  const { line, save } = simulateLine(t, 4_000);
  await within(save(), 30_000);
  assert.equal(line.connections, 1);
});

test("a call takes no connection that was kept through a freeze", async (t) => {
  const url = await serve(t, ({ socket }, response) => response.end(String(socket.remotePort)));
  const portOfCall = async () => (await platform.fetch(url, {})).text();
  const first = await portOfCall();
  await new Promise(setImmediate);
  assert.equal(await portOfCall(), first);
  await new Promise(setImmediate);
  t.mock.timers.enable({ apis: ["Date"], now: Date.now() + 5_000 });
  assert.notEqual(await portOfCall(), first);
});

function resolveTo(t: TestContext, ...addresses: string[]) {
  t.mock.method(dns, "lookup", () =>
    Promise.resolve(addresses.map((address) => ({ address, family: net.isIP(address) }))),
  );
  syncBuiltinESMExports();
  t.after(() => {
    t.mock.restoreAll();
    syncBuiltinESMExports();
  });
}

const openStream = (url: string) =>
  new Promise<void>((resolve, reject) => {
    const socket = platform.connect(`${url.replace("http", "ws")}/stream`, [], {
      opened: () => {
        resolve();
        socket.close();
      },
      received: () => undefined,
      closed: (why) => reject(new Error(why)),
    });
  });

test("a name's slow address is used if its other one fails, and an error tells of both", async (t) => {
  const served = await serve(
    t,
    (_, response) => response.end("ok"),
    () => undefined,
  );
  const url = served.replace("127.0.0.1", "gateway.test");
  t.mock.method(net, "connect", (options: net.TcpNetConnectOpts) => {
    const socket = new net.Socket();
    setTimeout(() => socket.destroyed || socket.connect(options), options.host === "::1" ? 0 : 400);
    return socket;
  });
  resolveTo(t, "127.0.0.1", "::1");
  assert.equal(await (await platform.fetch(url, {})).text(), "ok");
  await openStream(url);

  const closed = net.createServer().listen(0, "127.0.0.1");
  await once(closed, "listening");
  const { port } = closed.address() as AddressInfo;
  closed.close();
  await assert.rejects(platform.fetch(`http://gateway.test:${port}`, {}), /ECONNREFUSED 127\.0\.0\.1.*::1/);
});

test("calls and streams go through the environment's proxy, with its credentials", async (t) => {
  const { port } = new URL(
    await serve(
      t,
      ({ headers }, response) => response.end(headers.host),
      () => undefined,
    ),
  );
  const [asked, tunnels]: [string[], Socket[]] = [[], []];
  const proxy = createServer().listen(0, "127.0.0.1");
  proxy.on("connect", ({ url = "", headers }, caller: Socket) => {
    tunnels.push(caller.on("error", () => undefined));
    if (headers["proxy-authorization"] !== `Basic ${btoa("ana:p@ss")}`)
      return void caller.end("HTTP/1.1 407 No\r\n\r\n");
    asked.push(url);
    caller.write("HTTP/1.1 200 OK\r\n\r\n");
    caller.pipe(net.connect(Number(port), "127.0.0.1").on("error", () => undefined)).pipe(caller);
  });
  await once(proxy, "listening");
  const [env, at] = [process.env, `127.0.0.1:${(proxy.address() as AddressInfo).port}`];
  t.after(() => {
    process.env = env;
    for (const tunnel of tunnels) tunnel.destroy();
    proxy.close();
  });

  process.env = { HTTP_PROXY: `http://ana:secret@${at}` };
  await assert.rejects(openStream("http://gateway.test"), {
    message: `the proxy ${at}: it refuses to connect to gateway.test:80 (HTTP status 407)`,
  });
  process.env = { http_proxy: `ana:p%40ss@${at}` };
  assert.equal(await (await platform.fetch("http://gateway.test", {})).text(), "gateway.test");
  await openStream("http://gateway.test");
  assert.deepEqual(asked, ["gateway.test:80", "gateway.test:80"]);
});

test("a call names its place to a runtime that makes its own connections", async (t) => {
  const request = t.mock.method(http, "request", () => assert.fail("not sent"));
  syncBuiltinESMExports();
  await assert.rejects(platform.fetch("https://gateway.test:8443/call", {}), /not sent/);
  request.mock.restore();
  syncBuiltinESMExports();
  const { protocol, hostname, port } = request.mock.calls[0]?.arguments[0] as unknown as http.RequestOptions;
  assert.deepEqual([protocol, hostname, port], ["https:", "gateway.test", 8443]);
});

test("NO_PROXY and this machine's own addresses bypass the proxy", () => {
  const env = {
    HTTPS_PROXY: "proxy.test:3128",
    no_proxy: "A.test, .b.test,c.test:8443,10.0.0.0/8,[fd00::1]:443,1.1.1.1/99",
  };
  const direct = "a.test x.a.test x.b.test c.test:8443 10.2.3.4 [fd00::1] localhost 127.0.0.2 [::1]";
  for (const host of direct.split(" ")) assert.equal(proxyFor(new URL(`wss://${host}`), env), undefined, host);
  for (const host of "xa.test b.test c.test 11.2.3.4 [fd00::1]:8443 1.1.1.1".split(" "))
    assert.equal(proxyFor(new URL(`https://${host}`), env)?.href, "http://proxy.test:3128/", host);
  assert.equal(proxyFor(new URL("http://d.test"), env), undefined);
  assert.equal(proxyFor(new URL("https://d.test"), { ...env, NO_PROXY: "*" }), undefined);
  assert.throws(() => proxyFor(new URL("https://d.test"), { HTTPS_PROXY: "socks5://proxy.test" }), /must be an http/);
});
