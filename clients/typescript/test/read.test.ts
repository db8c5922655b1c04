import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";
import { create, toBinary } from "@bufbuild/protobuf";

import { decode } from "../src/codec.js";
import { ReadResponseSchema } from "../src/gen/harborline/v1/gateway_pb.js";
import { RegistryResponseSchema } from "../src/gen/harborline/v1/registry_pb.js";
import { Client, Network, Submission, Key } from "../src/index.js";
import { Verifier } from "../src/proof/judge.js";
import { verifyReadings } from "../src/proof/read.js";
import { planRead } from "../src/read.js";
import { Stream } from "../src/stream/stream.js";
import * as frames from "../src/stream/frames.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

/** Puts a gateway behind every socket, whose answer to a read arrives for so long. Returns the reads that it got. */
function slowSockets(t: TestContext, answerMs: number, showsBytes: boolean): frames.Read[] {
  const asked: frames.Read[] = [];
  const connect: typeof platform.connect = (_url, _protocols, events) => {
    let since: number | undefined;
    setTimeout(() => events.opened(), 1);
    return {
      send(message) {
        const { ping, reads } = decode(frames.request, message);
        if (ping) setTimeout(() => events.received(replyWith({ pong: ping })), 1);
        for (const read of reads) {
          asked.push(read);
          since ??= Date.now();
          const answers = [{ tag: read.tag, readings: [fake.readingAt(9).signedReading] }];
          const reply = replyWith({ answers, finalHeader: fake.finalHeader(9) });
          if (answerMs < Infinity) setTimeout(() => events.received(reply), answerMs);
        }
      },
      backlog: () => 0,
      ...(showsBytes && { received: () => (since === undefined || answerMs === Infinity ? 0 : Date.now() - since) }),
      close: () => undefined,
    };
  };
  t.mock.method(platform, "connect", connect);
  t.mock.method(platform, "fetch", () => Promise.reject(new Error("it takes no calls")));
  return asked;
}

const url = "http://127.0.0.1:1";
const dial = () => new Client(Network.parse(fake.genesis), { gateways: [url] });

test("a read waits for an answer that is still arriving, and asks once", async (t) => {
  const within = simulateTime(t);
  const asked = slowSockets(t, 40_000, true);
  const { readings } = await within(dial().read(fake.query), 41_000);
  assert.equal(readings[0]?.result, 5);
  assert.equal(asked.length, 1);
});

test("an answer that is still arriving is not asked of other gateways, which may share a line", async (t) => {
  const within = simulateTime(t);
  const asked = slowSockets(t, 40_000, true);
  const gateways = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  await within(new Client(Network.parse(fake.genesis), { gateways }).read(fake.query), 41_000);
  assert.equal(asked.length, 1);
});

test("a read does not wait behind an earlier answer", async (t) => {
  const within = simulateTime(t);
  const asked = slowSockets(t, 40_000, true);
  const gateways = [1, 2].map((port) => `http://127.0.0.1:${port}`);
  const client = new Client(Network.parse(fake.genesis), { gateways });
  const read = (ms: number) => {
    const stop = new AbortController();
    setTimeout(() => stop.abort(), ms);
    return assert.rejects(within(client.read(fake.query, { signal: stop.signal }), ms + 100));
  };
  for (let sent = 0; sent < gateways.length; sent++) await read(300); // a gateway that seems silent is avoided
  asked.length = 0;
  let spares = 0;
  t.mock.method(platform, "fetch", (url: string) => {
    if (url.endsWith("/Read")) spares++;
    return Promise.reject(new Error("it takes no calls"));
  });
  await read(2_000);
  assert.equal(asked.length + spares, gateways.length);
});

/** Carries one packet of 1,000 bytes at a time, for any of its connections. */
function line(packetMs: number) {
  let freeAt = 0;
  return () => sleep((freeAt = Math.max(freeAt, Date.now()) + packetMs) - Date.now());
}

/** Returns how long reads take together, with each gateway behind a line. Every answer counts as 250 packets. */
async function readTogether(t: TestContext, lines: (() => Promise<unknown>)[], reads: number, queries: number) {
  const [within, packets] = [simulateTime(t), 250];
  const lineOf = (url: string) => lines[Number(/gateway-(\d)/.exec(url)?.[1])] ?? assert.fail();
  const [finalHeader, readings] = [
    fake.finalHeader(9),
    Array<Uint8Array>(queries).fill(fake.readingAt(9).signedReading),
  ];
  const connect: typeof platform.connect = (url, _protocols, events) => {
    let [received, queue] = [0, Promise.resolve()];
    const send = (reply: Uint8Array, count: number) => {
      queue = queue.then(async () => {
        for (let i = 0; i < count; i++, received += 1_000) await lineOf(url)();
        events.received(reply);
      });
    };
    setTimeout(() => events.opened(), 1);
    return {
      send(message) {
        const { ping, reads } = decode(frames.request, message);
        if (ping) send(replyWith({ pong: ping }), 1);
        for (const { tag } of reads) send(replyWith({ answers: [{ tag, readings }], finalHeader }), packets);
      },
      backlog: () => 0,
      received: () => received,
      close: () => undefined,
    };
  };
  t.mock.method(platform, "connect", connect);
  t.mock.method(platform, "fetch", (url: string) => {
    const headers = { "content-type": "application/proto" };
    if (url.endsWith("/Registry")) {
      const news = create(RegistryResponseSchema, { finalHeader: fake.finalHeader(10) });
      return Promise.resolve(new Response(toBinary(RegistryResponseSchema, news), { headers }));
    }
    if (!url.endsWith("/Read")) return Promise.resolve(new Response(null, { status: 404 }));
    const answer = { finalHeader, readings: readings.map((signedReading) => ({ signedReading })) };
    const padded = { ...answer, readings: answer.readings.map((r) => ({ ...r, root: "0".repeat(250_000 / queries) })) };
    const bytes = toBinary(ReadResponseSchema, create(ReadResponseSchema, padded));
    let sent = 0;
    const pull = async (out: ReadableStreamDefaultController) => {
      await lineOf(url)();
      out.enqueue(bytes.subarray((sent * bytes.length) / packets, (++sent * bytes.length) / packets));
      if (sent === packets) out.close();
    };
    return Promise.resolve(new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), { headers }));
  });
  const client = new Client(Network.parse(fake.genesis), { gateways: lines.map((_, i) => `http://gateway-${i}.test`) });
  const began = Date.now();
  const read = async (i: number) => {
    await sleep(100 * i);
    return client.read(Array.from({ length: queries }, () => fake.query).flat());
  };
  await within(Promise.all(Array.from({ length: reads }, (_, i) => read(i))), 100_000);
  return Date.now() - began;
}

const takesUnder = (limitMs: number, tookMs: number) => assert.ok(tookMs < limitMs, `it took ${tookMs} ms`);
const free = () => Promise.resolve();

test("long reads that queue on one line to all gateways take little more than their bytes", async (t) => {
  const shared = line(20);
  takesUnder(38_000, await readTogether(t, [shared, shared, shared], 6, 64));
});

test("so do reads of one query with long answers", async (t) => {
  const shared = line(20);
  takesUnder(38_000, await readTogether(t, [shared, shared, shared], 6, 1));
});

test("an answer that takes over half of the timeout arrives", async (t) => {
  const shared = line(216);
  takesUnder(60_000, await readTogether(t, [shared, shared], 1, 64));
});

test("so does one that takes over a minute", async (t) => {
  const shared = line(300);
  takesUnder(85_000, await readTogether(t, [shared, shared], 1, 64));
});

test("one long read on a line to all gateways takes little more than its bytes", async (t) => {
  const shared = line(120);
  takesUnder(38_000, await readTogether(t, [shared, shared, shared], 1, 64));
});

for (const queries of [1, 64]) {
  test(`a congested gateway is passed by, with reads of ${queries}`, async (t) => {
    takesUnder(4_000, await readTogether(t, [line(120), free], 6, queries));
  });
}

test("a congested gateway is passed by, also if the other needs some seconds", async (t) => {
  takesUnder(14_000, await readTogether(t, [line(150), line(20)], 2, 64));
});

test("a congested gateway is passed by, also by many reads", async (t) => {
  takesUnder(14_000, await readTogether(t, [line(150), () => sleep(10)], 12, 64));
});

test("a stream that gets no byte is given up", async (t) => {
  const within = simulateTime(t);
  slowSockets(t, Infinity, true);
  await assert.rejects(within(dial().read(fake.query), 30_000), /it is silent/);
});

test("a read that a browser's socket has cut short is repeated as a call", async (t) => {
  const within = simulateTime(t);
  slowSockets(t, 40_000, false);
  const answer = { readings: [], finalHeader: new Uint8Array() };
  const events = { heard: () => undefined, silent: () => undefined, changed: () => undefined };
  const stream = new Stream(url, undefined, events, {
    read: () => Promise.resolve(answer),
    watch: () => assert.fail(),
  });
  const read = { mode: frames.modes.final, slot: 0, questions: [] };
  const life = { signal: new AbortController().signal, onEnd: () => undefined };
  await assert.rejects(within(stream.read(read, life), 12_000), /it is silent/);
  assert.equal(await stream.read(read, life), answer);
});

test("a query or a dry run past the limit is too_large", async () => {
  const client = fake.dial({ read: () => assert.fail("it is sent") });
  const args = { text: "x".repeat(16 << 10) };
  await assert.rejects(client.read([{ chain: "chain-1", name: "balance", args }]), { code: "too_large" });
  const large = Submission.build(fake.network, { legs: [{ chain: "chain-1", method: "pay", args }] }, Key.generate());
  await assert.rejects(client.try(large), { code: "too_large" });
});

test("a read is held to the newest slot that was seen only in that slot's era", async () => {
  const network = Network.parse(fake.genesis);
  const judge = await new Verifier(network).judge(fake.finalHeader(9), Date.now());
  const [[, expected], answer] = [planRead(network, fake.query, {}, 20), [fake.readingAt(9).signedReading]];
  await assert.rejects(verifyReadings(judge, expected, answer), /stale/);
  assert.equal((await verifyReadings(judge, { ...expected, seenIn: "a lost era" }, answer)).slot, 9);
});

test("a read of at least slot 0 is as fresh as a default read", () => {
  const plan = (options = {}) => planRead(fake.network, fake.query, options, 7);
  assert.deepEqual(plan({ atLeast: 0 }), plan());
});
