import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { platform } from "#platform";
import { create, toBinary } from "@bufbuild/protobuf";
import { createRouterTransport } from "@connectrpc/connect";
import { encodeEnvelope } from "@connectrpc/connect/protocol";

import { Caller } from "../src/caller.js";
import { decode } from "../src/codec.js";
import { GatewayService, WatchResponseSchema } from "../src/gen/harborline/v1/gateway_pb.js";
import { RegistryResponseSchema, RegistryService } from "../src/gen/harborline/v1/registry_pb.js";
import { Client, Key, Network } from "../src/index.js";
import { noUpgrade } from "../src/platform/platform.js";
import * as frames from "../src/stream/frames.js";
import { defaultTransport } from "../src/transport.js";
import * as wire from "../src/wire.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { refusing, rejectsWith } from "./support.js";
import { simulateTime, sleep } from "./time.js";

function spanAt(slot: number, finalHeader: Uint8Array) {
  const span = { chain: 1, from: slot, until: slot, ...fake.emptySpan };
  return { finalHeader, signedSpan: fake.vouch(wire.span, span) };
}

/**
 * A gateway of a log that has slot 1,000 now, and gains one each second. It may have heard nothing since cutOff before
 * now, refuse all calls for away, have no span for mute or from deafFrom on, or wait for drip before each. The log's clock is lead ahead.
 */
function following({ cutOff = 0, away = 0, mute = 0, deafFrom = Infinity, drip = 0, lead = 0 } = {}): fake.Methods &
  fake.RegistryMethods {
  const born = Date.now();
  const head = () => {
    if (Date.now() - born < away) throw refusing("unavailable 100");
    const at = cutOff > 0 ? born - cutOff : Date.now();
    const [slot, timeUs] = [1000 + Math.floor((at - born) / 1000), fake.micros(at + lead)];
    return { slot: BigInt(slot), timeUs, finalHeader: fake.finalHeader(slot, { time: timeUs }) };
  };
  return {
    registry: head,
    async *watch({ fromSlot }, { signal }) {
      const sent = head(); // what it has at first waits in buffers, with this header
      for (let next = fromSlot || head().slot + 1n; ;) {
        await sleep(drip);
        signal.throwIfAborted();
        const { slot, finalHeader } = next <= sent.slot && drip === 0 ? sent : head();
        if (next <= slot && Date.now() - born >= mute && Date.now() - born < deafFrom)
          yield spanAt(Number(next++), finalHeader);
        else yield await sleep(500).then(() => ({}));
      }
    },
  };
}

test("a signal ends a watch, though the program's transport does not heed it", async (t) => {
  const [within, control] = [simulateTime(t), new AbortController()];
  const heedless = createRouterTransport((router) => router.service(RegistryService, following()));
  heedless.stream = () => new Promise(() => undefined);
  const client = new Client(Network.parse(fake.genesis), { gateways: ["frozen"], transport: () => heedless });
  setTimeout(() => control.abort(), 100);
  const spans = client.watch("chain-1", { from: 1, signal: control.signal });
  await assert.rejects(within(spans.next(), 1000), { name: "AbortError" });
});

/** Returns the first slot that a follower is given, once it has reached the last. */
async function follow(client: Client, from: number, last: number, pauseMs = 0): Promise<number> {
  let first = 0;
  for await (const span of client.watch("chain-1", { from })) {
    first ||= span.from;
    if (span.until >= last) break;
    if (pauseMs > 0) await sleep(pauseMs);
  }
  return first;
}

test("a follower from the next slot misses nothing", async (t) => {
  const within = simulateTime(t);
  const first = (...gateways: fake.Methods[]) => within(follow(fake.dialAll(gateways), 0, 1001), 60_000);
  assert.equal(await first(following({ mute: 8_000 })), 1001);
  assert.equal(await first(following({ cutOff: 5_000 }), following()), 1001);
  const spans = fake.dialAll([following({ away: 5_000 })]).watch("chain-1");
  assert.ok(((await within(spans.next(), 60_000)).value?.from ?? Infinity) <= 1001);
  await spans.return();
});

test("a follower from the next slot outlasts an outage beside a gateway that refuses", async (t) => {
  const within = simulateTime(t);
  const refuse = () => {
    throw refusing("malformed");
  };
  const spans = fake.dialAll([{ registry: refuse, watch: refuse }, following({ away: 100_000 })]).watch("chain-1");
  assert.ok(((await within(spans.next(), 120_000)).value?.from ?? Infinity) <= 1001);
  await spans.return();
  await rejectsWith(within(follow(fake.dialAll([{ registry: refuse }]), 0, 1), 1_000), "malformed");
});

test("refresh passes over a gateway that is cut off", async (t) => {
  const within = simulateTime(t);
  assert.equal(await within(fake.dialAll([following({ cutOff: 5_000 }), following()]).refresh(), 5_000), 1000);
});

test("a follower goes on behind a slow loop", async (t) => {
  await simulateTime(t)(follow(fake.dialAll([following()]), 990, 994, 70_000), 400_000);
});

test("a follower waits while the log stands", async (t) => {
  const within = simulateTime(t);
  const stop = new AbortController();
  const spans = fake.dialAll([following({ cutOff: 120_000 })]).watch("chain-1", { from: 5, signal: stop.signal });
  setTimeout(() => stop.abort(new Error("stopped")), 10_000);
  await assert.rejects(within(spans.next(), 11_000), /^Error: stopped/);
});

test("a follower goes on beside a gateway that asks for a day's wait", async (t) => {
  const within = simulateTime(t);
  const watch = () => {
    throw refusing("overloaded 86400000");
  };
  await within(follow(fake.dialAll([following({ away: 2_000 }), { watch }]), 990, 995), 10_000);
});

test("a follower leaves a gateway that drips spans", async (t) => {
  const within = simulateTime(t);
  await within(follow(fake.dialAll([following({ drip: 2_500 }), following()]), 990, 1020), 30_000);
});

test("a follower soon leaves a gateway that goes deaf, also if an outage had made it patient", async (t) => {
  const within = simulateTime(t);
  for (const deaf of [0, 1]) {
    const gateways = [0, 1].map((i) => following({ mute: 30_000, deafFrom: i === deaf ? 40_000 : Infinity }));
    await within(follow(fake.dialAll(gateways), 1000, 1041), 45_000);
  }
});

test("a follower turns to a gateway that was added since it began", async (t) => {
  const within = simulateTime(t);
  const entry = (url: string) => ({ key: wire.zeroHash, address: "", url, quota_bytes_per_second: 1n });
  const seat = { role: wire.roles.gateway, index: 0, entry: entry("new") };
  const { provenRegistry } = fake.amending({ slot: 100, change: { revision: 1, expiry: 0n, seat } });
  // The fake's signatures are for its own id, which has no gateways.
  const network = Network.parse(fake.genesis);
  t.mock.getter(network, "gateways", () => (network.changes === 0 ? ["old"] : ["new"]));
  const transport = (url: string) =>
    createRouterTransport((router) => {
      router.service(GatewayService, following({ away: url === "old" ? Infinity : 0 }));
      router.service(RegistryService, { registry: () => ({ provenRegistry }) });
    });
  await within(follow(new Client(network, { transport }), 990, 995), 10_000);
});

test("an idle client keeps up with a log that is ahead", async (t) => {
  const within = simulateTime(t);
  const client = fake.dialAll([following({ lead: 300_000 })]);
  await within(client.refresh(), 1_000);
  await within(sleep(540_000), 541_000);
  const { expiryMicros } = client.build({ legs: [{ chain: "chain-1", method: "pay" }] }, Key.generate());
  assert.ok(Number(expiryMicros / 1000n) >= Date.now() + 300_000 + 45_000);
});

/** Makes a client whose fetch gives a body in pieces, for one method. A deaf one ignores aborts. */
function overFetch(t: TestContext, method: string, pieces: () => AsyncGenerator<Uint8Array>, deaf = false) {
  const seen = { calls: 0, cancels: 0 };
  t.mock.method(platform, "fetch", (url: string, { signal }: RequestInit) => {
    if (!url.endsWith(`/${method}`)) return Promise.resolve(new Response(null, { status: 404 }));
    seen.calls++;
    const source = pieces();
    const body = new ReadableStream<Uint8Array>({
      async pull(out) {
        const next = await source.next();
        if (!deaf) signal?.throwIfAborted();
        if (next.done) out.close();
        else out.enqueue(next.value);
      },
      cancel() {
        seen.cancels++;
      },
    });
    const type = method === "Watch" ? "application/connect+proto" : "application/proto";
    return Promise.resolve(new Response(body, { headers: { "content-type": type } }));
  });
  return {
    seen,
    client: new Client(Network.parse(fake.genesis), {
      gateways: ["http://gateway.test"],
      retryForMs: 0,
      transport: defaultTransport,
    }),
  };
}

async function* over40Seconds(data: Uint8Array) {
  for (let i = 0; i < 40; i++) {
    await sleep(1_000);
    yield data.subarray(Math.floor((data.length * i) / 40), Math.floor((data.length * (i + 1)) / 40));
  }
}

const envelopeOf = (slot: number) =>
  encodeEnvelope(0, toBinary(WatchResponseSchema, create(WatchResponseSchema, spanAt(slot, fake.finalHeader(1000)))));

test("a follower crosses a link that takes 40 s for a span", async (t) => {
  const within = simulateTime(t);
  await within(follow(overFetch(t, "Watch", () => over40Seconds(envelopeOf(990))).client, 990, 990), 90_000);
});

test("a follower in a browser crosses it too, though its stream shows nothing of a span until that is whole", async (t) => {
  const within = simulateTime(t);
  const connect: typeof platform.connect = (_url, _protocols, events) => {
    let [freeAt, isClosed] = [0, false];
    const carry = (ms: number, reply: () => Uint8Array) => {
      freeAt = Math.max(freeAt, Date.now()) + ms;
      if (!t.signal.aborted) setTimeout(() => isClosed || events.received(reply()), freeAt - Date.now());
    };
    const send = (message: Uint8Array) => {
      const { ping, watching } = decode(frames.request, message);
      carry(1, () => replyWith({ pong: ping }));
      for (const { tag } of watching?.watches ?? []) {
        const { finalHeader, signedSpan } = spanAt(990, fake.finalHeader(1000));
        const spans = [{ tag, until: 990, nextPage: 0, signedSpan, data: new Uint8Array() }];
        carry(55_000, () => replyWith({ finalHeader, spans }));
      }
    };
    setTimeout(() => events.opened(), 1);
    return { send, backlog: () => 0, close: () => (isClosed = true) };
  };
  t.mock.method(platform, "connect", connect);
  overFetch(t, "Watch", () => over40Seconds(envelopeOf(990)));
  const client = new Client(Network.parse(fake.genesis), { gateways: ["http://slow.test"] });
  assert.equal(await within(follow(client, 990, 990), 90_000), 990);
});

test("a call crosses a link that takes 40 s for its reply", async (t) => {
  const within = simulateTime(t);
  const unknownField = Uint8Array.of(0x7a, 100, ...new Uint8Array(100));
  const { client, seen } = overFetch(t, "Roots", () => over40Seconds(unknownField));
  assert.deepEqual(await within(client.roots("chain-1", 1, 1), 45_000), []);
  assert.equal(seen.calls, 1);
});

test("a registry that takes 40 s to arrive is learnt, and asked for once", async (t) => {
  const within = simulateTime(t);
  const { provenRegistry } = fake.amending({
    slot: 100,
    change: { revision: 1, expiry: 0n, chain: fake.network.chain(3) },
  });
  const reply = toBinary(RegistryResponseSchema, create(RegistryResponseSchema, { provenRegistry }));
  const { seen } = overFetch(t, "Registry", () => over40Seconds(reply));
  const network = Network.parse(fake.genesis);
  const caller = new Caller(network, { gateways: ["http://gateway.test"] });
  for (let second = 0; second < 45 && network.changes === 0; second++) {
    await within(Promise.all([caller.keepUp(), sleep(1_100)]), 2_000);
  }
  assert.deepEqual([network.changes, seen.calls], [1, 1]);
});

test("a follower hangs up, whatever the runtime does with an abort", async (t) => {
  const within = simulateTime(t);
  async function* oneSpan() {
    yield envelopeOf(990);
    await new Promise(() => undefined);
  }
  const { client, seen } = overFetch(t, "Watch", oneSpan, true);
  const stop = new AbortController();
  const spans = client.watch("chain-1", { from: 990, signal: stop.signal });
  await within(spans.next(), 1_000);
  setTimeout(() => stop.abort(new Error("stopped")), 100);
  await assert.rejects(within(spans.next(), 1_000), /^Error: stopped/);
  assert.equal(seen.cancels, 1);
});

test("no more than 32 MiB of a reply are read", async (t) => {
  let mebibytes = 0;
  const { client } = overFetch(t, "Roots", async function* () {
    while (mebibytes++ < 100) yield await Promise.resolve(new Uint8Array(1 << 20));
  });
  await rejectsWith(client.roots("chain-1", 1, 1), "unavailable");
  assert.ok(mebibytes <= 36, `it read ${mebibytes} MiB`);
});

test("a follower takes a span whose header has aged on the way", async (t) => {
  const within = simulateTime(t);
  const aged = following({ cutOff: 70_000 }).watch;
  await within(follow(fake.dialAll([{ ...following(), watch: aged }]), 900, 905), 10_000);
});

test("a follower ends at a refused upgrade only if calls have long passed meanwhile", async (t) => {
  const [within, born] = [simulateTime(t), Date.now()];
  const connect: typeof platform.connect = (_url, _protocols, events) => {
    setTimeout(() => events.closed(noUpgrade), 1);
    return { send: () => undefined, backlog: () => 0, close: () => undefined };
  };
  t.mock.method(platform, "connect", connect);
  t.mock.method(platform, "fetch", () => {
    const status = Date.now() - born < 30_000 ? 404 : 200;
    return Promise.resolve(new Response("", { status, headers: { "Content-Type": "application/proto" } }));
  });
  const client = new Client(Network.parse(fake.genesis), { gateways: ["http://gateway.test"] });
  const told = within(client.watch("chain-1", { from: 1 }).next(), 60_000);
  await assert.rejects(told, { code: "unavailable", message: /WebSocket.*proxy/ });
  assert.ok(Date.now() - born >= 40_000);
});
