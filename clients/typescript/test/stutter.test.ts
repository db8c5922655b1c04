import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";

import { decode } from "../src/codec.js";
import { Client, Network } from "../src/index.js";
import * as frames from "../src/stream/frames.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

/** Makes 100 reads a second for 3 s, while some of two gateways pause for 100 ms in every 500. */
async function besidePauses(t: TestContext, ...pausing: number[]) {
  const [within, began, received] = [simulateTime(t), Date.now(), [0, 0]];
  const finalHeader = fake.finalHeader(9);
  const connect: typeof platform.connect = (url, _protocols, events) => {
    const at = Number(/gateway-(\d)/.exec(url)?.[1]);
    const isPaused = () => pausing.includes(at) && (Date.now() - began + 200 * at) % 500 >= 400;
    const reply = async (message: Uint8Array) => {
      do await sleep(1);
      while (isPaused());
      events.received(message);
    };
    setTimeout(() => events.opened(), 1);
    return {
      send(message) {
        const { ping, reads } = decode(frames.request, message);
        received[at] = (received[at] ?? 0) + reads.length;
        const answers = reads.map(({ tag, questions }) => ({
          tag,
          readings: questions.map(({ chain }) => fake.readingAt(9, Date.now(), chain).signedReading),
        }));
        void reply(replyWith({ pong: ping, answers, finalHeader }));
      },
      backlog: () => 0,
      close: () => undefined,
    };
  };
  t.mock.method(platform, "connect", connect);
  // Node 20 goes on with a simulated interval that has cleared itself.
  t.mock.method(platform, "every", (ms: number, task: () => void) => {
    let stopped = false;
    setInterval(() => {
      if (!stopped) task();
    }, ms);
    return () => (stopped = true);
  });
  t.mock.method(platform, "fetch", () => Promise.resolve(new Response(null, { status: 404 })));
  const client = new Client(Network.parse(fake.genesis), { gateways: [0, 1].map((i) => `http://gateway-${i}.test`) });
  const read = async (i: number) => {
    await sleep(i < 60 ? 0 : 10 * (i - 60)); // the first make it busy
    const sent = Date.now();
    await client.read(fake.query.map((query) => ({ ...query, chain: `chain-${1 + 2 * (i % 2)}` })));
    return i >= 80 && Date.now() - sent > 30;
  };
  const slow = await within(Promise.all(Array.from({ length: 360 }, (_, i) => read(i))), 10_000);
  return { slow: slow.filter(Boolean).length, received };
}

test("a busy client leaves a gateway at its first pause", async (t) => {
  const { slow } = await besidePauses(t, 0);
  assert.ok(slow <= 5, `${slow} reads had to wait`);
});

for (const pausing of [[], [0, 1]]) {
  test(`but none if ${pausing.length} of two stutter`, async (t) => {
    const { received } = await besidePauses(t, ...pausing);
    for (const count of received) assert.ok(Math.abs(count - 180) <= 30 + 15 * pausing.length, received.join());
  });
}
