import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";

import { decode } from "../src/codec.js";
import { Client, Network, Submission, Key } from "../src/index.js";
import { Stream } from "../src/stream/stream.js";
import * as frames from "../src/stream/frames.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime } from "./time.js";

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
  await read(2_000);
  assert.equal(asked.length, gateways.length);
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
  const events = { heard: () => undefined, silent: () => undefined };
  const stream = new Stream(url, undefined, events, { read: () => Promise.resolve(answer) });
  const read = { mode: frames.modes.final, slot: 0, questions: [] };
  const life = { signal: new AbortController().signal, onEnd: () => undefined };
  await assert.rejects(within(stream.read(read, life), 12_000), /it is silent/);
  assert.equal(await stream.read(read, life), answer);
});

test("a query or a dry run past the limit is too_large", async () => {
  const client = fake.dial({ read: () => assert.fail("it is sent") });
  const args = { text: "x".repeat(4 << 10) };
  await assert.rejects(client.read([{ chain: "chain-1", name: "balance", args }]), { code: "too_large" });
  const large = Submission.build(fake.network, { legs: [{ chain: "chain-1", method: "pay", args }] }, Key.generate());
  await assert.rejects(client.try(large), { code: "too_large" });
});
