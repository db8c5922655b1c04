import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";

import { decode } from "../src/codec.js";
import { Client, Network } from "../src/index.js";
import * as frames from "../src/stream/frames.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime } from "./time.js";

const bytesPerMs = 0.6;

/** Puts a gateway behind every socket, on one slow uplink. Returns the reads that were sent. */
function slowUplink(t: TestContext): frames.Read[] {
  const sent: frames.Read[] = [];
  const queues: { left: number; arrive: () => void }[][] = [];
  setInterval(() => {
    const heads = queues.flatMap((queue) => queue.slice(0, 1));
    for (const head of heads) head.left -= (10 * bytesPerMs) / heads.length;
    for (const queue of queues) if ((queue[0]?.left ?? 1) <= 0) queue.shift()?.arrive();
  }, 10);
  const connect: typeof platform.connect = (_url, _protocols, events) => {
    const queue: (typeof queues)[number] = [];
    queues.push(queue);
    setTimeout(() => events.opened(), 1);
    const heartbeat = setInterval(() => events.received(replyWith({})), 40);
    return {
      send(message) {
        const { ping, reads } = decode(frames.request, message);
        sent.push(...reads);
        const answers = reads.map(({ tag, questions }) => ({
          tag,
          readings: questions.map(() => fake.readingAt(9, Date.now() + 60_000).signedReading),
        }));
        const arrive = () => {
          events.received(replyWith({ pong: ping }));
          setTimeout(() => events.received(replyWith({ answers, finalHeader: fake.finalHeader(9) })), 100);
        };
        queue.push({ left: message.length, arrive });
      },
      backlog: () => 0,
      close: () => clearInterval(heartbeat),
    };
  };
  t.mock.method(platform, "connect", connect);
  return sent;
}

for (const [count, withinMs] of [
  [1, 25_000],
  [3, 45_000],
] as const) {
  test(`a request that is still leaving gets its answer, with ${count} gateways`, async (t) => {
    const within = simulateTime(t);
    const sent = slowUplink(t);
    const gateways = Array.from({ length: count }, (_, i) => `http://127.0.0.1:${i + 1}`);
    const queries = Array.from({ length: 1000 }, () => fake.query).flat();
    const { readings } = await within(new Client(Network.parse(fake.genesis), { gateways }).read(queries), withinMs);
    assert.equal(readings.length, queries.length);
    assert.ok(sent.length <= count);
  });
}
