// One signer's submissions on a chain are saved in the order of the calls.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { bytesToHex } from "@noble/hashes/utils.js";

import { platform } from "#platform";

import { decode, encode } from "../src/codec.js";
import type { Life } from "../src/carrier.js";
import { Endings } from "../src/endings.js";
import { OutOfTurn } from "../src/errors.js";
import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import { Client, HarborlineError, Key, Network, Submission } from "../src/index.js";
import { signedBy } from "../src/legs.js";
import { standInAt } from "../src/order/position.js";
import { Sender } from "../src/sender.js";
import { Sending } from "../src/sending.js";
import { type Member, Turn } from "../src/turn.js";
import type { Attempt } from "../src/pursuit.js";
import * as frames from "../src/stream/frames.js";
import { Stream } from "../src/stream/stream.js";
import * as wire from "../src/wire.js";
import { replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { refusing } from "./support.js";
import { simulateTime, sleep } from "./time.js";

interface Gateway {
  /** Answers no lookup. */
  downChain?: string;
  /** Returns the code with which to refuse a submission, or "swallow". Otherwise it is saved. */
  treat?: (chains: number[], header: wire.Header) => string | undefined;
  /** The chain that its refusals name. */
  blames?: string;
  tripMs?: number;
  retryAfterMs?: number;
  frozen?: boolean;
  /** It finds no id that is looked up. */
  denies?: boolean;
  /** It sends back what follows a refused submission, and says so of what it swallows. */
  keepsLines?: boolean;
  /** Breaks its stream. */
  cut?: () => void;
}

const [alice, bob] = [Key.fromSeed("01".repeat(32)), Key.fromSeed("02".repeat(32))];

/** Sends without waiting, and keeps the order in which calls are saved that no chain would abort as overtaken. Of two, chain 2 has the first and chain 3 the second. */
function sender(t: TestContext, ...gateways: Gateway[]) {
  const within = simulateTime(t);
  const [sent, saved, ends] = [[] as Submission[], new Set<string>(), [] as Promise<unknown>[]];
  const [errors, received] = [new Map<string, HarborlineError>(), gateways.map(() => 0)];
  const [marks, overtaken, hoard] = [new Map<string, number>(), new Set<string>(), [] as Uint8Array[]];
  /** Puts a submission in the log, unless its id is there, and reports whether it runs. */
  const place = (submission: Uint8Array) => {
    const { header, legs } = decode(wire.submission, submission);
    const id = wire.header.digest(header);
    if (saved.has(id) || overtaken.has(id)) return saved.has(id);
    legs.forEach(({ signer, lane = 0n, number = 0 }, i) => {
      const key = `${header.legs[i]?.chain} ${signer} ${lane}`;
      const ownLane = `${header.legs[i]?.chain} ${signer} ${standInAt(id).lane}`;
      if ((marks.get(key) ?? 0) > number % 2 ** 31 || (!lane && marks.has(ownLane))) overtaken.add(id);
      else marks.set(key, number % 2 ** 31);
    });
    if (!overtaken.has(id)) saved.add(id);
    return saved.has(id);
  };
  const gatewayAt = (url: string) => gateways[Number(/gateway-(\d)/.exec(url)?.[1])] ?? assert.fail();
  const connect: typeof platform.connect = (url, _protocols, events) => {
    const index = Number(/gateway-(\d)/.exec(url)?.[1]);
    const gateway = gatewayAt(url);
    const inbox: [dueAt: number, frames.Request][] = [];
    const refusedTags = new Set<number>();
    const answer = ({ ping, submits, follows }: frames.Request) => {
      const lines = { waiting: [] as number[], outOfTurn: [] as number[] };
      const reply: Pick<frames.Reply, "pong" | "saved" | "refused"> = { pong: ping, saved: [], refused: [] };
      for (const [i, { tag, submission }] of submits.entries()) {
        received[index] = (received[index] ?? 0) + 1;
        if (gateway.keepsLines && follows?.[i]?.some((earlier) => refusedTags.has(earlier))) {
          refusedTags.add(tag);
          lines.outOfTurn.push(tag);
          continue;
        }
        const { header } = decode(wire.submission, submission);
        const code = gateway.treat?.(
          header.legs.map(({ chain }) => chain),
          header,
        );
        hoard.push(submission);
        if (!code) {
          place(submission);
          reply.saved.push({ place: fake.place, tags: [tag] });
        } else if (code === "swallow") {
          lines.waiting.push(tag);
        } else {
          refusedTags.add(tag);
          const refusal = {
            code,
            message: code,
            chain: gateway.blames ?? "",
            retryAfterMs: gateway.retryAfterMs ?? 50,
          };
          reply.refused.push({ refusal, tags: [tag] });
        }
      }
      events.received(replyWith(gateway.keepsLines ? { ...reply, lines } : reply));
    };
    const work = setInterval(() => {
      if (gateway.frozen) return;
      while (inbox[0] && inbox[0][0] <= Date.now()) answer((inbox.shift() ?? assert.fail())[1]);
      events.received(replyWith({}));
    }, 10);
    gateway.cut = () => events.closed("it was cut");
    setTimeout(() => events.opened(), 1);
    return {
      send: (message) => void inbox.push([Date.now() + (gateway.tripMs ?? 0), decode(frames.request, message)]),
      backlog: () => 0,
      close: () => clearInterval(work),
    };
  };
  t.mock.method(platform, "connect", connect);
  t.mock.method(platform, "fetch", () => Promise.reject(new Error("it takes no calls")));
  t.mock.method(Endings.prototype, "ask", async (attempt: Attempt, id: string, [chain = ""]: readonly string[]) => {
    const gateway = gatewayAt(attempt.gateway.url);
    while ((gateway.frozen || gateway.downChain === chain) && !attempt.isOver) await sleep(10);
    const isPlaced = !gateway.denies && (saved.has(id) || overtaken.has(id));
    throw new HarborlineError(isPlaced ? "pending" : "not_found", "so the chain says");
  });
  const client = new Client(Network.parse(fake.genesis), {
    gateways: gateways.map((_, i) => `http://gateway-${i}.test`),
  });

  // Other threads do not keep the simulated time.
  for (const key of [alice, bob])
    t.mock.method(key, "signAsync", (digest: string) => Promise.resolve(key.sign(digest)));

  const send = (chains: number[], key = alice) =>
    sendBuilt(client.build({ legs: chains.map((id) => ({ chain: `chain-${id}`, method: "pay" })) }, key));
  const sendBuilt = (submission: Submission, signal?: AbortSignal) => {
    const end = client
      .save(submission, { verifySaved: false, signal })
      .catch((error: unknown) => errors.set(submission.id, error as HarborlineError));
    sent.push(submission);
    ends.push(end);
    return { id: submission.id, end };
  };
  /** Waits for all ends, and says if two submissions of one chain were saved out of order. */
  const disorder = async (withinMs = 20_000) => {
    await within(Promise.all(ends), withinMs);
    const newest = new Map<string, number>();
    for (const id of saved) {
      const number = sent.findIndex((submission) => submission.id === id);
      for (const chain of sent[number]?.chains ?? []) {
        if (number < (newest.get(chain) ?? 0)) return `number ${number} was saved after ${newest.get(chain)}`;
        newest.set(chain, number);
      }
    }
    return undefined;
  };
  const allInOrder = async (withinMs?: number) => {
    assert.equal(await disorder(withinMs), undefined);
    assert.deepEqual([...errors.values(), ...overtaken], []);
  };
  /** Asserts that all but one were saved in order, and that the log does not have that one. */
  const onlyPassed = async (id: string, code: string) => {
    assert.equal(await disorder(), undefined);
    assert.deepEqual([...errors.keys(), ...overtaken], [id]);
    assert.deepEqual([errors.get(id)?.code, errors.get(id)?.declined, saved.has(id)], [code, false, false]);
  };
  return {
    send,
    onlyPassed,
    sendBuilt,
    place,
    hoard,
    overtaken,
    disorder,
    allInOrder,
    within,
    pass: (ms: number) => within(sleep(ms), ms + 20),
    errors,
    saved,
    received,
  };
}

const refusingFirst = (count: number, code: string) => () => (count-- > 0 ? code : undefined);
const swallows = { treat: () => "swallow" };

test("a transaction does not pass its signer's bundle through another gateway", async (t) => {
  const s = sender(t, {}, { tripMs: 30 });
  s.send([2, 3]);
  s.send([2]);
  await s.allInOrder();
  assert.deepEqual(s.received, [0, 2]);
});

test("only one of a signer's bundles waits for its calls at two gateways", async (t) => {
  const s = sender(t, { tripMs: 30 }, { tripMs: 30 });
  const gatewaysUsed = async () => {
    const before = [...s.received];
    for (const chains of [[2], [3], [2, 3]]) s.send(chains);
    await s.allInOrder();
    return s.received.filter((count, i) => count > (before[i] ?? 0)).length;
  };
  for (let i = 0; i < 50; i++) s.send([2]); // a light client has only one gateway
  await s.allInOrder();
  assert.equal(await gatewaysUsed(), 2);
  for (let i = 0; i < 10; i++) {
    await s.pass(1_000);
    assert.equal(await gatewaysUsed(), 1);
  }
  await s.pass(10_000);
  assert.equal(await gatewaysUsed(), 2, "after a time without bundles, calls go to their chains' gateways again");
});

test("a bundle that has waited takes its signer away from a crowded gateway", async (t) => {
  const s = sender(t, { tripMs: 40 }, { tripMs: 10 });
  for (let i = 0; i < 50; i++) s.send([2]); // a light client has only one gateway
  s.send([3]);
  await s.allInOrder();
  s.received.fill(0);
  for (let i = 0; i < 100; i++) s.send([2]);
  for (const chains of [[3], [2, 3]]) s.send(chains);
  await s.allInOrder();
  s.send([2]);
  await s.allInOrder();
  assert.deepEqual(s.received, [100, 3]);
});

for (const code of ["chain_lagging", "overloaded", "unavailable"]) {
  test(`retries after ${code} keep a signer's order`, async (t) => {
    let paused = true;
    const treat = () => (paused ? code : undefined);
    const s = sender(t, { treat }, { treat });
    setTimeout(() => (paused = false), 1_005);
    for (let i = 0; i < 60; i++, await s.pass(30)) s.send([2]);
    await s.allInOrder();
  });
}

for (const jitter of [0, 0.2, 0.4, 0.6, 0.8]) {
  test(`those behind a lasting refusal end with it, with a jitter of ${jitter}`, async (t) => {
    t.mock.method(Math, "random", () => jitter);
    const s = sender(t, { treat: () => "unavailable", tripMs: 80 });
    for (let i = 0; i < 200; i++) {
      s.send([2]);
      if (i % 5 === 0) await s.pass(10);
    }
    await s.disorder(6_000);
    assert.equal(s.errors.size, 200);
    for (const { code, refused, declined } of s.errors.values())
      assert.deepEqual([code, refused || declined], ["unavailable", true]);
  });
}

test("an overdue submission does not pass earlier ones through another gateway", async (t) => {
  const s = sender(t, swallows, {});
  for (let i = 0; i < 400; i++) {
    s.send([2]);
    if (i % 10 === 0) await s.pass(10);
  }
  await s.allInOrder();
});

test("a broken stream's submissions go on in order, and together", async (t) => {
  const first: Gateway = { ...swallows };
  const s = sender(t, first, { tripMs: 50 });
  for (let i = 0; i < 100; i++) s.send(i % 2 ? [2, 3] : [2]);
  await s.pass(100);
  first.cut?.();
  await s.allInOrder(500);
});

test("a refused submission is not sent again behind a later one", async (t) => {
  const s = sender(t, { treat: refusingFirst(1, "sender_overload"), tripMs: 10 });
  const { id } = s.send([2]);
  s.send([2]);
  assert.equal(await s.disorder(), undefined);
  assert.deepEqual([...s.errors.keys()], [id]);
  const { code, declined, message } = s.errors.get(id) ?? assert.fail();
  assert.deepEqual([code, declined], ["sender_overload", true]);
  assert.match(message, /a later submission of its signer has gone ahead/);
});

/** Refuses a submission that finds 1,200 others that came at the same moment. Some room then comes free. */
function crowded(): Gateway {
  let [at, held] = [0, 0];
  const treat = () => {
    if (Date.now() > at) [at, held] = [Date.now(), 0];
    if (++held <= 1_200) return undefined;
    held -= 100;
    return "sender_overload";
  };
  return { treat, tripMs: 100 };
}

for (const failover of [false, true]) {
  test(`a burst that no gateway would hold is saved whole and in order${failover ? ", after a failover" : ""}`, async (t) => {
    const first: Gateway = failover ? { ...swallows } : crowded();
    const s = sender(t, first, crowded());
    for (let i = 0; i < 1_500; i++) s.send([2]);
    await s.pass(50);
    if (failover) first.cut?.();
    await s.allInOrder(1_000);
  });
}

test("one that is refused for good holds up no later one", async (t) => {
  let count = 0;
  const s = sender(t, { treat: () => (++count === 2 ? "malformed" : undefined) }, { treat: () => "malformed" });
  const [, bad] = [s.send([2]), s.send([2]), s.send([2])];
  assert.equal(await s.disorder(500), undefined);
  assert.deepEqual(
    [...s.errors].map(([id, { code }]) => [id, code]),
    [[bad.id, "malformed"]],
  );
});

// That one has a position, so a call that went ahead would make it abort.
test("a submission waits for none that only a gateway calls not valid yet", async (t) => {
  const gateway: Gateway = { treat: () => "not_yet_valid", retryAfterMs: 30_000 };
  const s = sender(t, gateway);
  s.send([2]);
  await s.pass(50);
  Object.assign(gateway, { treat: () => "sender_overload", retryAfterMs: 2_000 });
  s.send([3]);
  await s.pass(50);
  gateway.treat = undefined;
  const [other, later] = [s.send([3], bob), s.send([2])];
  await s.pass(50);
  assert.ok(s.saved.has(other.id));
  assert.deepEqual([s.saved.has(later.id), s.errors.size, s.overtaken.size], [true, 0, 0]);
});

test("a submission waits for no other signer or chain, nor for one that is not valid yet", async (t) => {
  const gateway: Gateway = { treat: () => "not_yet_valid", retryAfterMs: 30_000 };
  const s = sender(t, gateway);
  s.sendBuilt(
    Submission.build(fake.network, { legs: [legOf(alice)], notBefore: new Date(Date.now() + 30_000) }, alice),
  );
  await s.pass(50);
  Object.assign(gateway, { treat: () => "sender_overload", retryAfterMs: 2_000 });
  s.send([3]);
  await s.pass(50);
  gateway.treat = undefined;
  await s.within(Promise.all([s.send([3], bob).end, s.send([2]).end]), 50);
  assert.deepEqual([s.saved.size, s.errors.size], [2, 0]);
});

for (let seed = 1; seed <= 16; seed++) {
  test(`random ${seed % 2 ? "pauses" : "refusals"} keep a signer's order, seed ${seed}`, async (t) => {
    let state = seed * 7_919;
    const random = (below: number) => (state = (state * 48_271) % 2_147_483_647) % below;
    const codes = ["chain_lagging", "overloaded", "unavailable", "sender_overload"];
    const gateways: Gateway[] = [0, 1].map(() => ({ tripMs: 10 * random(3) }));
    const s = sender(t, ...gateways);
    for (let i = 0; i < 60; i++, await s.pass(10 * random(3))) {
      const [gateway = {}, code] = [gateways[random(2)], codes[random(codes.length)]];
      if (random(10) === 0 && i < 54) {
        Object.assign(gateway, seed % 2 ? { frozen: true } : { treat: () => code });
        setTimeout(() => Object.assign(gateway, { frozen: false, treat: undefined }), random(600));
      }
      const chain = random(3);
      s.send([chain + 1, ((chain + 1 + random(2)) % 3) + 1].slice(0, 1 + random(2)));
    }
    assert.equal(await s.disorder(), undefined);
    assert.equal(s.overtaken.size, 0);
    for (const [id, { message }] of s.errors) {
      assert.match(message, /gone ahead/);
      assert.ok(!s.saved.has(id));
    }
  });
}

// The first has no answer from one gateway, which may well have saved it, and the other gateway refuses it alone.
// Only a gateway that breaks the rule of lines takes a call that follows a refused one.
for (const [broken, keepsLines] of [false, true].flatMap(
  (first) =>
    [
      [first, false],
      [first, true],
    ] as const,
)) {
  test(`one that is refused after leaving a ${broken ? "broken" : "deaf"} stream is not overtaken, lines: ${keepsLines}`, async (t) => {
    const first: Gateway = { ...swallows };
    let count = 0;
    const at = broken ? 2 : 1;
    const s = sender(t, first, {
      treat: () => (++count === at ? "sender_overload" : undefined),
      tripMs: 100,
      keepsLines,
    });
    if (broken) s.send([2]); // after a break the first goes alone
    const { id } = s.send([2]);
    s.send([2]);
    await s.pass(50);
    if (broken) first.cut?.();
    await (keepsLines ? s.allInOrder() : s.onlyPassed(id, "sender_overload"));
  });
}

test("those that are all refused after a failover go again, though a deaf gateway still has them", async (t) => {
  const s = sender(t, swallows, { treat: refusingFirst(2, "sender_overload"), tripMs: 100 });
  s.send([2]);
  s.send([2]);
  await s.allInOrder(4_000);
});

const lagging = (chains: number[]) => (chains.includes(3) ? "chain_lagging" : undefined);

for (const resent of [false, true]) {
  test(`bundles with a lagging chain hold up no call on their other chain${resent ? ", after a resend" : ""}`, async (t) => {
    const gateway: Gateway = { treat: resent ? swallows.treat : lagging, blames: "chain-3", retryAfterMs: 500 };
    const s = sender(t, gateway);
    for (let i = 0; i < 20; i++) s.send([2, 3]);
    await s.pass(50);
    gateway.treat = lagging;
    if (resent) gateway.cut?.();
    await s.pass(300);
    for (let i = 0; i < 20; i++) {
      s.send([2, 3]);
      await s.pass(20);
      await s.within(s.send([2]).end, 50);
    }
    gateway.treat = undefined;
    assert.equal(await s.disorder(), undefined);
    assert.deepEqual([s.saved.size, s.errors.size, s.overtaken.size], [20, 40, 0]);
    for (const { code, chain } of s.errors.values()) assert.deepEqual([code, chain], ["chain_lagging", "chain-3"]);
    const open = [...s.errors.values()].filter(({ refused, declined }) => !refused && !declined);
    assert.equal(open.length, resent ? 20 : 0);
  });
}

test("a bundle that gives way on one chain stays in line on the other", async (t) => {
  const gateway: Gateway = { ...swallows, blames: "chain-3", retryAfterMs: 500 };
  const s = sender(t, gateway);
  s.send([3]);
  const { id } = s.send([2, 3]);
  await s.pass(50);
  gateway.treat = lagging;
  gateway.cut?.();
  await s.pass(300);
  await s.within(s.send([2]).end, 50);
  gateway.treat = (chains) => (chains.length > 1 ? undefined : lagging(chains)); // as if the bundle's retry came first
  await s.pass(5_000);
  gateway.treat = undefined;
  await s.onlyPassed(id, "chain_lagging");
});

/** Has a bundle's stream break while its second chain lags. */
async function stranded(t: TestContext, ...others: Gateway[]) {
  const gateway: Gateway = { treat: swallows.treat, blames: "chain-3", retryAfterMs: 500, keepsLines: true };
  const s = sender(t, gateway, ...others);
  const bundle = Submission.build(
    Network.parse(fake.genesis),
    { legs: [2, 3].map((id) => ({ chain: `chain-${id}`, method: "pay" })) },
    alice,
  );
  s.sendBuilt(bundle);
  await s.pass(50);
  for (const each of [gateway, ...others]) Object.assign(each, { treat: lagging, blames: "chain-3" }).cut?.();
  await s.pass(300);
  return { s, gateway, bundle };
}

test("a bundle is not overtaken when a gateway fails beside a stopped chain", async (t) => {
  const { s, gateway, bundle } = await stranded(t);
  await s.within(s.send([2]).end, 50);
  gateway.treat = undefined;
  await s.onlyPassed(bundle.id, "chain_lagging");
  await s.within(s.sendBuilt(bundle).end, 100);
  assert.ok(s.saved.has(bundle.id));
});

for (const denies of [false, true]) {
  test(`one that it has ordered is not called declined${denies ? ", though a gateway denies it" : ""}`, async (t) => {
    const other: Gateway = { treat: swallows.treat };
    const { s, gateway } = await stranded(t, other);
    s.place(s.hoard[0] ?? assert.fail());
    gateway.denies = denies;
    await s.within(s.send([2]).end, 500);
    await s.pass(500);
    gateway.treat = other.treat = undefined;
    await s.allInOrder();
  });
}

test("a bundle that gave way is saved if the later call is refused", async (t) => {
  const { s, gateway, bundle } = await stranded(t);
  Object.assign(gateway, { treat: () => "sender_overload", blames: "", retryAfterMs: 3_600_000 });
  await s.within(s.send([2]).end, 50);
  gateway.treat = undefined;
  assert.equal(await s.disorder(2_000), undefined);
  assert.deepEqual([...s.saved], [bundle.id]);
});

test("a bundle that gives way passes no earlier call on that chain", async (t) => {
  const gateway: Gateway = { ...swallows, blames: "chain-3", retryAfterMs: 500, keepsLines: true };
  const s = sender(t, gateway);
  const { id } = s.send([2]);
  s.send([3]);
  s.send([2, 3]);
  await s.pass(50);
  const lags = new Set([2, 3]);
  gateway.treat = ([chain = 0, other]) => {
    gateway.blames = `chain-${chain}`;
    return !other && lags.has(chain) ? "chain_lagging" : undefined;
  };
  gateway.cut?.();
  await s.pass(300);
  s.send([2]);
  lags.delete(3);
  await s.pass(5_000);
  lags.clear();
  assert.equal(await s.disorder(), undefined);
  assert.ok(s.saved.has(id));
});

test("a submission is not sent behind one that its stream has never had", async (t) => {
  const gateway: Gateway = { ...swallows };
  const s = sender(t, gateway);
  const ignore = () => undefined;
  const events = { changed: ignore, heard: ignore, silent: ignore };
  const stream = new Stream("http://gateway-0.test", undefined, events, {
    read: () => assert.fail(),
    watch: () => assert.fail(),
  });
  const send = (...ahead: number[]) => {
    const life: Life = { signal: new AbortController().signal, onEnd: ignore, tagsAhead: () => ahead };
    return { life, end: stream.follow(fake.submissionOn(2), false, life)() };
  };
  const first = send();
  gateway.cut?.();
  await assert.rejects(first.end);
  await s.pass(100);
  for (const ahead of [first.life.tag ?? assert.fail(), 0])
    await s.within(assert.rejects(send(ahead).end, OutOfTurn), 100);
  assert.deepEqual(s.received, [0]);
});

test("a refused bundle gives way, though its chain has since saved an earlier call", () => {
  const [client, key] = [new Sender(fake.network, true), Key.generate()];
  const join = (...chains: number[]) => {
    const none = () => undefined;
    const member: Member = {
      openAt: () => [],
      attemptAt: none,
      nudge: none,
      hurry: none,
      notePassed: none,
      giveWay: () => turn.end(),
    };
    const { signing } = Submission.build(fake.network, { legs: chains.map((chain) => legOf(key, chain)) }, key);
    const turn: Turn = new Turn(new Sending(client, signing), member);
    return turn;
  };
  const [earlier, bundle, later] = [join(3), join(2, 3), join(2)];
  earlier.noteAttempt({} as never);
  bundle.noteRefusal(new HarborlineError("chain_lagging", "it lags", { chain: "chain-3" }));
  earlier.noteSaved();
  later.clearWay();
  assert.ok(later.isFirst);
});

test("a call that already waits goes on once a chain that it does not name holds up the one before it", async (t) => {
  const gateway: Gateway = { treat: lagging, blames: "chain-3", retryAfterMs: 2_000, tripMs: 50 };
  const s = sender(t, { ...gateway, tripMs: 100 }, gateway);
  s.send([2]);
  s.send([3]);
  s.send([1, 2, 3]); // waits, since the two before it are at different gateways
  s.send([1, 3]);
  const { id, end } = s.send([1]);
  await s.within(end, 300);
  assert.ok(s.saved.has(id));
});

test("a refused submission follows the one before it, though its own failover chose another gateway", async (t) => {
  let count = 0;
  const treat = () => (++count <= 2 ? "sender_overload" : count <= 20 ? "unavailable" : undefined);
  const s = sender(t, { treat, tripMs: 50 }, { tripMs: 50 });
  for (let i = 0; i < 20; i++) s.send([2]);
  await s.allInOrder(500);
  assert.deepEqual(s.received, [40, 0]);
});

// Its gateway breaks the rule of lines. Only the chain can tell the first from one that was saved.
test("a submission whose refusal is lost is not overtaken", async (t) => {
  const gateway: Gateway = { treat: refusingFirst(1, "swallow") };
  const s = sender(t, gateway);
  const { id } = s.send([2]);
  s.send([2]);
  await s.pass(50);
  gateway.cut?.();
  await s.onlyPassed(id, "unavailable");
});

for (const [name, tripMs, withinMs] of [
  ["soon leaves", 0, 3_000],
  ["outlasts its slow move from", 2_000, 20_000],
] as const) {
  test(`a burst ${name} a gateway that has become unavailable`, async (t) => {
    let taken = 0;
    const s = sender(t, { treat: () => (++taken <= 1_024 ? "swallow" : "unavailable") }, { tripMs });
    for (let i = 0; i < 1_500; i++) s.send([2]);
    await s.allInOrder(withinMs);
  });
}

const legOf = (key: Key, chain = 2) => ({ chain: `chain-${chain}`, method: "pay", signer: key.account });
const plainly = () => Submission.build(fake.network, { legs: [legOf(alice)] }, alice);
const stored = () => {
  const submission = plainly();
  submission.toBytes();
  return submission;
};
const waysToSign: Record<string, (number: number) => Submission> = {
  plainly,
  "with its bytes stored first": stored,
  "with a salt and an expiry that falls": (number) => {
    const expiry = new Date(Date.now() + 60_000 - 10_000 * number);
    return Submission.build(fake.network, { legs: [legOf(alice)], salt: new Uint8Array(8), expiry }, alice);
  },
  "as the last of its signers": () => {
    const offer = Submission.build(fake.network, { legs: [legOf(bob, 1), legOf(alice)] }, bob);
    return Submission.parse(fake.network, offer.toBytes()).sign(alice);
  },
  "as the first of its signers": () => {
    const offer = Submission.build(fake.network, { legs: [legOf(bob, 1), legOf(alice)] }, alice);
    return offer.addSignature(bob.account, bob.sign(Submission.parse(fake.network, offer.toBytes()).id));
  },
  elsewhere: () => signElsewhere(Submission.build(fake.network, { legs: [legOf(alice)] })),
};

function signElsewhere(submission: Submission): Submission {
  return submission.addSignature(alice.account, alice.sign(bytesToHex(submission.challenge(alice.account))));
}

const laneOf = (submission: Submission) => decode(wire.submission, submission.toBytes()).legs[0]?.lane;

test("a parsed copy takes a signature at the position that was asked for, or at none", () => {
  const submission = Submission.build(fake.network, { legs: [legOf(alice)] });
  const signature = alice.sign(bytesToHex(submission.challenge(alice.account)));
  const copy = () => Submission.parse(fake.network, submission.toBytes());
  assert.ok(laneOf(copy().addSignature(alice.account, signature)));
  assert.ok(!laneOf(copy().addSignature(alice.account, alice.sign(submission.id))));
});

test("a co-signer cannot be made to overtake its own calls", () => {
  const { header, legs } = Submission.build(fake.network, { legs: [legOf(alice)] }).body;
  const trap = encode(wire.submission, {
    header,
    legs: legs.map((leg) => ({ ...leg, lane: 7n, number: 2 ** 32 - 1 })),
  });
  assert.ok(!laneOf(signElsewhere(Submission.parse(fake.network, trap))));
  assert.ok(!laneOf(Submission.parse(fake.network, trap).sign(alice)));
});

for (const [way, sign] of Object.entries(waysToSign)) {
  test(`a gateway that reorders cannot run a call late that was signed ${way}`, async (t) => {
    const gateway: Gateway = { ...swallows };
    const s = sender(t, gateway);
    const sent = [0, 1, 2].map((number) => {
      const submission = sign(number);
      s.sendBuilt(submission);
      return submission;
    });
    await s.pass(50);
    assert.deepEqual(
      s.hoard.map((bytes) => Uint8Array.from(bytes)),
      sent.map((submission) => submission.toBytes()),
    );
    for (const { header, legs } of s.hoard.map((bytes) => decode(wire.submission, bytes))) {
      assert.ok(legs.every((leg) => signedBy(header, wire.header.digest(header), leg)));
    }
    assert.deepEqual(
      [1, 0, 2].map((at) => s.place(s.hoard[at] ?? assert.fail())),
      [true, false, true],
    );
  });
}

test("the order is that of sending, and not of building", async (t) => {
  const s = sender(t, {});
  for (const submission of [plainly(), stored(), plainly(), stored()].reverse()) s.sendBuilt(submission);
  await s.allInOrder();
});

test("bytes that the program has seen are those that are sent, and are not overtaken while it keeps them", async (t) => {
  const { sign, sendBuilt, within, allInOrder, hoard } = hoarded(t, {});
  await within(sendBuilt(sign("stored")).end, 100);
  const kept = sign("plain");
  const bytes = kept.toBytes();
  for (const later of [() => sign("stored"), () => sign("plain"), () => kept])
    await within(sendBuilt(later()).end, 100);
  await allInOrder();
  assert.deepEqual(Uint8Array.from(hoard.at(-1) ?? []), bytes);
});

test("a declined submission can be sent again after later ones, and runs once", async (t) => {
  const s = sender(t, { treat: refusingFirst(1, "sender_overload"), tripMs: 10 });
  const declined = plainly();
  s.sendBuilt(declined);
  const { id } = s.send([2]);
  await s.disorder();
  assert.ok(s.errors.get(declined.id)?.declined);
  await s.within(s.sendBuilt(declined).end, 100);
  s.place(s.hoard[0] ?? assert.fail());
  assert.deepEqual([...s.saved], [id, declined.id]);
});

test("with a transport of the program's, calls share a lane, and rise in the order of sending", async () => {
  const positions: [lane: bigint | undefined, number: number][] = [];
  const client = fake.dial({
    async *follow({ submission }) {
      const { header, legs } = decode(wire.submission, submission);
      positions.push([legs[0]?.lane, legs[0]?.number ?? 0]);
      const place = { slot: BigInt(fake.place.slot), batch: fake.place.batch };
      yield await Promise.resolve({ progress: { id: wire.header.digest(header), stage: Stage.SAVED, place } });
    },
  });
  const key = Key.generate();
  const save = () => client.save(client.build({ legs: [legOf(key)] }, key), { verifySaved: false });
  await save();
  await Promise.all([save(), save()]);
  const lane = positions[0]?.[0] ?? assert.fail();
  assert.deepEqual(
    positions,
    [1, 2, 3].map((number) => [lane, number]),
  );
});

for (const state of ["on its way", "given up"])
  test(`numbers last just while a long-lived call of their signer is ${state}`, () => {
    const key = Key.generate();
    const build = (signer: Key, lifeMs: number) =>
      Submission.build(fake.network, { legs: [legOf(signer)], expiry: new Date(Date.now() + lifeMs) }, signer);
    const client = new Sender(fake.network, true);
    const sendings: Sending[] = [];
    const lasts = (submission: Submission) => {
      const bytes = submission.toBytes();
      const sending = new Sending(client, submission.signing);
      assert.equal(sending.mayLeave(), true);
      sending.depart();
      sending.noteHandover();
      sendings.push(sending);
      assert.deepEqual(submission.toBytes(), bytes);
      if (submission !== long) {
        sending.settle();
        sending.end();
      }
      return (decode(wire.submission, bytes).legs[0]?.number ?? 0) >= 2 ** 31;
    };
    const long = build(key, 300_000);
    const elsewhere = Submission.build(fake.network, { legs: [legOf(key)] });
    assert.ok(!lasts(long));
    if (state === "given up") sendings[0]?.end();
    assert.ok(lasts(build(key, 60_000)));
    assert.ok(lasts(elsewhere.addSignature(key.account, key.sign(bytesToHex(elsewhere.challenge(key.account))))));
    assert.ok(!lasts(build(Key.generate(), 60_000)));
    sendings[0]?.settle();
    assert.ok(!lasts(build(key, 60_000)));
  });

test("a gateway that refuses one of a burst costs only time", async (t) => {
  let seen = 0;
  const s = sender(t, { keepsLines: true, treat: () => (++seen === 3 ? "overloaded" : undefined) });
  for (let i = 0; i < 20; i++) s.send([1]);
  await s.allInOrder();
});

test("a submission that waits in a gateway's queue stays there for a while", async (t) => {
  const s = sender(t, { keepsLines: true, treat: () => "swallow" }, {});
  const began = Date.now();
  s.send([2]);
  await s.allInOrder();
  assert.ok(Date.now() - began >= 3_000 && Date.now() - began < 5_000, `${Date.now() - began} ms`);
});

const signings: Record<string, (unsigned: Submission, key: Key) => unknown> = {
  plain: (unsigned, key) => unsigned.sign(key),
  stored: (unsigned, key) => unsigned.sign(key).toBytes(),
  prompt: (unsigned, key) => unsigned.addSignature(key.account, key.sign(bytesToHex(unsigned.challenge(key.account)))),
};

/** Sends a new signer's calls to a gateway that keeps them, and gives each up. */
function hoarded(t: TestContext, gateway: Gateway = swallows) {
  const [s, key] = [sender(t, { ...gateway }), Key.generate()];
  t.mock.method(key, "signAsync", (digest: string) => Promise.resolve(key.sign(digest)));
  const sign = (way: string, times: { expiry?: Date; notBefore?: Date } = {}) => {
    const submission = Submission.build(fake.network, { legs: [legOf(key)], ...times });
    signings[way]?.(submission, key);
    return submission;
  };
  const send = async (submission: Submission) => {
    const stop = new AbortController();
    const { end } = s.sendBuilt(submission, stop.signal);
    await s.pass(50);
    stop.abort();
    await end;
    return s.hoard.pop() ?? new Uint8Array();
  };
  return { ...s, key, sign, send, prompt: (submission: Submission) => signings.prompt?.(submission, key) };
}

function assertEachKeepsOutTheEarlier(calls: Uint8Array[]): void {
  const sent: { lane: bigint; number: number; expiry: bigint }[] = [];
  for (const bytes of calls) {
    const { header, legs } = decode(wire.submission, bytes);
    const { lane = 0n, number = 0 } = legs[0] ?? assert.fail();
    for (const earlier of sent) {
      assert.ok(lane > 0n && lane === earlier.lane && earlier.number % 2 ** 31 < number % 2 ** 31);
      assert.ok(
        number >= 2 ** 31 || [header.expiry, header.notBefore + 70_000_000n].some((kept) => kept >= earlier.expiry),
      );
    }
    sent.push({ lane, number, expiry: header.expiry });
  }
}

for (const first of Object.keys(signings)) {
  for (const second of Object.keys(signings)) {
    test(`a ${second} call is sent only so that it keeps out a ${first} one that is on its way`, async (t) => {
      const { sign, send, sendBuilt, prompt, place, pass, hoard, errors } = hoarded(t);
      const stop = new AbortController();
      sendBuilt(sign(first), stop.signal);
      sign(second);
      const later = sign(second);
      sendBuilt(later);
      await pass(50);
      stop.abort();
      await pass(50);
      const [earlier = assert.fail(), sent] = hoard.splice(0);
      if (!sent) assert.equal(errors.get(later.id)?.code, "out_of_order");
      if (later.unsigned.length > 0) prompt(later);
      assert.deepEqual([place(sent ?? (await send(later))), place(earlier)], [true, false]);
    });

    test(`a ${second} call's bytes can be sent at any time among ${first} calls that are not given up`, async (t) => {
      const { sign, sendBuilt, place, allInOrder } = hoarded(t, { tripMs: 10 });
      const early = [1, 2, 3].map(() => (sendBuilt(sign(first)), sign(second).toBytes()));
      await allInOrder();
      assert.deepEqual(
        early.reverse().map((bytes) => place(bytes)),
        [true, true, true],
      );
    });

    test(`a ${second} call follows a ${first} one, though one between them is never sent`, async (t) => {
      const { sign, send, place } = hoarded(t);
      const earlier = await send(sign(first));
      sign(second);
      assert.deepEqual([place(await send(sign(second))), place(earlier)], [true, false]);
    });
  }

  test(`${first} calls that are all signed first have the order of sending`, async (t) => {
    const { sign, send, prompt, place, errors } = hoarded(t);
    const [passed, one, two, three] = [sign(first), sign(first), sign(first), sign(first)];
    const follow = async (submission: Submission) => {
      if (first === "prompt") {
        assert.deepEqual([(await send(submission)).length, errors.get(submission.id)?.code], [0, "out_of_order"]);
        prompt(submission);
      }
      return send(submission);
    };
    const earlier = await send(one);
    assert.deepEqual([place(await follow(two)), place(earlier)], [true, false]);
    const third = await follow(three);
    assert.deepEqual([place(await follow(passed)), place(third)], [true, false]);
  });

  test(`${first} calls that are all signed first keep that order while they are on their way, unasked`, async (t) => {
    let saves = false;
    const { sign, sendBuilt, hoard, pass, allInOrder } = hoarded(t, { treat: () => (saves ? undefined : "swallow") });
    const [four, one, two, three] = [sign(first), sign(first), sign(first), sign(first)];
    for (const submission of [one, two, three, four]) sendBuilt(submission);
    await pass(50);
    assert.equal(hoard.length, first === "prompt" ? 1 : 4);
    assertEachKeepsOutTheEarlier(hoard);
    saves = true;
    await allInOrder();
  });

  test(`a ${first} call that no number can outlast is not sent`, async (t) => {
    const { sign, send, errors } = hoarded(t);
    const far = sign(first, { expiry: new Date(Date.now() + 3_600_000) });
    assert.deepEqual([(await send(far)).length, errors.get(far.id)?.code], [0, "expiry_too_far"]);
  });
}

test("a number outlasts an earlier call, though the clock is fast", async (t) => {
  const { sign, send } = hoarded(t);
  const notBefore = new Date(Date.now() - 30_000);
  await send(sign("plain", { notBefore }));
  const later = await send(sign("plain", { notBefore, expiry: new Date(Date.now() + 10_000) }));
  assert.ok((decode(wire.submission, later).legs[0]?.number ?? 0) >= 2 ** 31);
});

for (const ways of [
  ["plain", "prompt"],
  ["prompt", "plain"],
]) {
  test(`two signatures take a bundle past a ${ways.join(" and a ")} call that were given up in two lanes`, async (t) => {
    const { key, send, prompt, place, errors } = hoarded(t);
    const legs = ["chain-2", "chain-3"].map((chain) => ({ ...legOf(key), chain }));
    const earlier: Uint8Array[] = [];
    for (const [i, way] of ways.entries()) {
      const call = Submission.build(fake.network, { legs: legs.slice(i, i + 1) });
      signings[way]?.(call, key);
      earlier.push(await send(call));
    }
    const bundle = Submission.build(fake.network, { legs });
    prompt(bundle);
    assert.deepEqual(bundle.unsigned, [key.account]);
    prompt(bundle);
    const bytes = await send(bundle);
    assert.notEqual(errors.get(bundle.id)?.code, "out_of_order");
    assert.deepEqual([bytes, ...earlier].map(place), [true, false, false]);
  });
}

test("bytes for others are not overtaken", async (t) => {
  const { sign, send, place } = hoarded(t);
  await send(sign("plain"));
  const voucher = sign("plain").forOthers().toBytes();
  assert.deepEqual([place(await send(sign("plain"))), place(voucher)], [true, true]);
});

test("an offer is not overtaken", async (t) => {
  const { key, sign, send, prompt, place } = hoarded(t);
  await send(sign("prompt"));
  const offer = Submission.build(fake.network, { legs: [legOf(key), { ...legOf(bob), chain: "chain-3" }] });
  prompt(offer);
  const taken = Submission.parse(fake.network, offer.toBytes()).sign(bob);
  assert.deepEqual([place(await send(sign("prompt"))), place(taken.toBytes())], [true, true]);
});

// Go's order_test.go draws the same cases.
function* drawCalls(seed: number, sign: ReturnType<typeof hoarded>["sign"]): Generator<Submission> {
  let state = seed;
  const draw = (n: number) => (state = (state * 48271) % (2 ** 31 - 1)) % n;
  const signed: Submission[] = [];
  for (let step = 0; step < 30; step++) {
    const [way = "", life = 0, lead] = [["plain", "stored", "prompt"][draw(3)], [10, 60, 300][draw(3)], draw(50)];
    signed.push(
      sign(way, { notBefore: new Date(Date.now() - lead * 1000), expiry: new Date(Date.now() + life * 1000) }),
    );
    if (draw(3) !== 0) yield signed.splice(draw(signed.length), 1)[0] ?? assert.fail();
  }
}

for (let seed = 1; seed <= 20; seed++) {
  test(`each call keeps out all earlier ones until they expire, seed ${seed}`, async (t) => {
    const { sign, send, prompt, errors } = hoarded(t);
    const sent: Uint8Array[] = [];
    for (const next of drawCalls(seed, sign)) {
      let bytes = await send(next);
      if (errors.get(next.id)?.code === "out_of_order") {
        prompt(next);
        bytes = await send(next);
      }
      sent.push(bytes);
    }
    assertEachKeepsOutTheEarlier(sent);
  });

  test(`each call that leaves keeps out all those on their way, seed ${seed}`, async (t) => {
    let saves = false;
    const { sign, sendBuilt, hoard, pass, allInOrder } = hoarded(t, { treat: () => (saves ? undefined : "swallow") });
    for (const next of drawCalls(seed, sign)) sendBuilt(next);
    await pass(50);
    assertEachKeepsOutTheEarlier(hoard);
    saves = true;
    await allInOrder();
  });
}

for (const first of ["stored", "prompt"]) {
  test(`a ${first} call keeps the order as a copy that is parsed from its bytes`, async (t) => {
    const { sign, send, place } = hoarded(t);
    const stored = sign(first).toBytes();
    const earlier = await send(Submission.parse(fake.network, stored));
    const later = await send(sign("plain"));
    assert.deepEqual(await send(Submission.parse(fake.network, stored)), earlier);
    assert.deepEqual([place(later), place(earlier)], [true, false]);
  });
}

for (const [name, foreign] of Object.entries<(unsigned: Submission, key: Key) => Submission>({
  "another process's bytes": (unsigned, key) =>
    Submission.parse(fake.network, unsigned.sign(key).forOthers().toBytes()),
  "a wallet's signature of parsed bytes": (unsigned, key) => {
    const copy = Submission.parse(fake.network, unsigned.toBytes());
    signings.prompt?.(copy, key);
    return copy;
  },
})) {
  test(`${name} without a position holds up later calls until it is given up, and its error says so`, async (t) => {
    const gateway: Gateway = { treat: () => "sender_overload", retryAfterMs: 3_600_000, tripMs: 200 };
    const { key, sign, sendBuilt, errors, hoard, within } = hoarded(t, gateway);
    const [first, behind, next] = [foreign(sign(""), key), sign("plain"), sign("plain")];
    await within(Promise.all([sendBuilt(first).end, sendBuilt(behind).end]), 1_000);
    assert.deepEqual([errors.get(first.id)?.code, errors.get(first.id)?.unordered], ["sender_overload", true]);
    assert.deepEqual(
      [errors.get(behind.id)?.code, errors.get(behind.id)?.refused, hoard.length],
      ["out_of_order", true, 1],
    );
    await within(sendBuilt(next).end, 1_000);
    assert.deepEqual([errors.get(next.id)?.code, errors.get(next.id)?.unordered], ["sender_overload", false]);
  });
}

for (const way of Object.keys(signings)) {
  test(`a call without a position that is given up does not run after a later ${way} one`, async (t) => {
    const { key, sign, send, place } = hoarded(t);
    const bare = sign("");
    const earlier = await send(bare.addSignature(key.account, key.sign(bare.id)));
    assert.deepEqual([place(await send(sign(way))), place(earlier)], [true, false]);
  });
}

test("a signal's reason says so too, and only of such a call", async (t) => {
  const { key, sign, send, errors } = hoarded(t);
  const bare = sign("");
  const calls = [bare.addSignature(key.account, key.sign(bare.id)), sign("plain")];
  for (const call of calls) await send(call);
  assert.deepEqual(
    calls.map(({ id }) => [errors.get(id)?.name, errors.get(id)?.unordered]),
    [
      ["AbortError", true],
      ["AbortError", undefined],
    ],
  );
});

/** Bytes in a lane of another process. */
function inForeignLane(unsigned: Submission, key: Key, lane: bigint): Uint8Array {
  const { header, legs } = unsigned.body;
  const signature = key.sign(wire.inLane(unsigned.id, lane, 5));
  return encode(wire.submission, { header, legs: legs.map((leg) => ({ ...leg, lane, number: 5, signature })) });
}

for (const code of ["sender_overload", "bad_signature"]) {
  test(`bytes that a liar has declined as ${code} cannot run late, and lock out only other bytes`, async (t) => {
    let [lies, lanes] = [true, 0n];
    const { key, sign, send, errors, pass, place } = hoarded(t, {
      treat: () => (lies ? code : undefined),
      retryAfterMs: 3_600_000,
    });
    const foreign = (times = {}) => inForeignLane(sign("", times), key, ++lanes);
    const decline = async (bytes: Uint8Array, as = code) => {
      const copy = Submission.parse(fake.network, bytes);
      lies = true;
      await send(copy);
      assert.deepEqual([errors.get(copy.id)?.code, errors.get(copy.id)?.declined], [as, true]);
      lies = false;
    };
    const endOfNext = async () => {
      const later = Submission.parse(fake.network, foreign());
      return (await send(later)).length > 0 ? "sent" : errors.get(later.id)?.code;
    };
    const first = foreign();
    await decline(first);
    assert.equal(await endOfNext(), "out_of_order");
    await send(Submission.parse(fake.network, first));
    assert.equal(await endOfNext(), "sent");

    const kept = foreign();
    await decline(kept);
    for (const way of Object.keys(signings))
      assert.ok((await send(sign(way))).length > 0, `a ${way} call is locked out`);
    assert.equal(place(kept), false);
    await pass(121_000);
    const forged = decode(wire.submission, foreign());
    forged.legs[0]?.signature.fill(1);
    await decline(encode(wire.submission, forged));
    await decline(foreign({ expiry: new Date(Date.now() + 3_600_000) }), "expiry_too_far");
    assert.equal(await endOfNext(), "sent");
  });
}

/** Gives bytes that an earlier process has stored. It has gone on to the number 300 in their lane. */
function storedEarlier({ key, sign, place }: ReturnType<typeof hoarded>, lane: bigint, haveCommitted: boolean) {
  const bytes = inForeignLane(sign(""), key, lane);
  if (haveCommitted) place(bytes);
  const { id, body } = sign("");
  const signature = key.sign(wire.inLane(id, lane, 300));
  place(encode(wire.submission, { ...body, legs: body.legs.map((leg) => ({ ...leg, lane, number: 300, signature })) }));
  return bytes;
}

for (const way of ["plain", "stored"]) {
  test(`after a restart, a ${way} call stays out of the lane of a resend that has timed out`, async (t) => {
    const s = hoarded(t);
    await s.send(Submission.parse(fake.network, storedEarlier(s, 1n, true)));
    const [first, second] = [s.sign(way), s.sign(way)];
    assert.ok(s.place(await s.send(first)));
    assert.ok(s.place(await s.send(second)));
  });
}

for (const down of [1, 2]) {
  for (const hasArrived of [true, false]) {
    test(`a ${hasArrived ? "saved" : "lost"} stored bundle holds up no other line while chain ${down} is down`, async (t) => {
      const { key, send, place } = hoarded(t, { ...swallows, downChain: `chain-${down}` });
      const build = (...chains: number[]) =>
        Submission.build(fake.network, { legs: chains.map((chain) => legOf(key, chain)) });
      const bundle = inForeignLane(build(1, 2), key, 1n);
      if (hasArrived) place(bundle);
      await send(Submission.parse(fake.network, bundle));
      const payment = await send(build(3 - down).sign(key));
      assert.ok(payment.length > 0, "it is held up");
      assert.equal(decode(wire.submission, payment).legs[0]?.lane === 1n, !hasArrived);
      assert.deepEqual([place(payment), place(bundle)], [true, hasArrived]);
    });
  }
}

test("stored bytes that have committed are sent, though they cannot follow a call that was given up", async (t) => {
  const s = hoarded(t);
  await s.send(s.sign("plain"));
  const bytes = storedEarlier(s, 1n, true);
  assert.deepEqual(Uint8Array.from(await s.send(Submission.parse(fake.network, bytes))), bytes);
});

test("stored bytes that were lost cost one abort, and stay out", async (t) => {
  const [within, key, numbers] = [simulateTime(t), Key.generate(), [] as number[]];
  t.mock.method(key, "signAsync", (digest: string) => Promise.resolve(key.sign(digest)));
  const client = fake.dial({
    lookup: () => Promise.reject(refusing("not_found")),
    async *follow({ submission }) {
      const { id, body } = Submission.parse(fake.network, submission);
      const { lane, number = 0 } = body.legs[0] ?? assert.fail();
      if (numbers.push(number) === 1) await new Promise(() => undefined);
      const abort = lane === 1n && number < 300 ? { reason: fake.reason(8), culprit: 2 } : {};
      const outcomes = [fake.prove(2, 9, id, abort)];
      yield { progress: { stage: Stage.FINAL, finalHeader: fake.finalHeader(9), outcomes } };
    },
  });
  const [build, stop] = [() => client.build({ legs: [legOf(key)] }), new AbortController()];
  setTimeout(() => stop.abort(), 200);
  const lost = Submission.parse(fake.network, inForeignLane(build(), key, 1n));
  await assert.rejects(within(client.submit(lost, { signal: stop.signal }), 1000), { name: "AbortError" });
  const pay = async () => (await within(client.submit(build().sign(key)), 5000)).reason.cause;
  assert.deepEqual(
    [await pay(), await pay()].map((cause) => cause === "overtaken"),
    [true, false],
  );
  assert.deepEqual(numbers.slice(0, 2), [5, 6]);
  assert.ok((numbers[2] ?? 0) > 300, "it has left the lane, and does not keep the lost bytes out");
});

test("two clients do not overtake the calls that a wallet has signed for each other", async (t) => {
  const [s, key] = [sender(t, { tripMs: 100 }, {}), Key.generate()];
  const clients = [0, 1].map((i) => new Client(fake.network, { gateways: [`http://gateway-${i}.test`] }));
  const ends: Promise<unknown>[] = [];
  for (let i = 0; i < 10; i++, await s.pass(10)) {
    const client = clients[i % 2] ?? assert.fail();
    const submission = client.build({ legs: [legOf(key)] });
    signings.prompt?.(submission, key);
    ends.push(client.save(submission, { verifySaved: false }));
  }
  await s.within(Promise.all(ends), 1000);
  assert.deepEqual([s.saved.size, s.overtaken.size], [10, 0]);
});

test("calls that wait for one in another lane hold up none on another chain", async (t) => {
  const s = sender(t, { treat: ([chain]) => (chain === 2 ? "swallow" : undefined) });
  const stop = new AbortController();
  const stored = () =>
    Submission.build(fake.network, { legs: [legOf(alice)] }, alice)
      .forOthers()
      .toBytes();
  for (const bytes of [stored(), stored()]) s.sendBuilt(Submission.parse(fake.network, bytes), stop.signal);
  await s.within(s.send([3]).end, 50);
  stop.abort();
});

test("the timeout counts the wait for calls in other lanes", async (t) => {
  const s = sender(t, { tripMs: 2_000 });
  const ids = Array.from({ length: 60 }, () => {
    const stored = Submission.build(fake.network, { legs: [legOf(alice)] }, alice).forOthers();
    return s.sendBuilt(Submission.parse(fake.network, stored.toBytes())).id;
  });
  await s.disorder(90_100);
  const [onItsWay, ...unsent] = ids.flatMap((id) => s.errors.get(id) ?? []);
  assert.deepEqual([onItsWay?.code, onItsWay?.declined], ["timeout", false]);
  assert.ok(unsent.length > 0 && unsent.every(({ declined }) => declined));
});

test("a call whose time is up is not sent", async (t) => {
  const s = sender(t, {});
  const client = new Client(Network.parse(fake.genesis), { gateways: ["http://gateway-0.test"], timeoutMs: 0 });
  const end = client.save(client.build({ legs: [legOf(alice)] }, alice));
  await assert.rejects(s.within(end, 50), { code: "timeout", refused: true });
  await s.pass(50);
  assert.deepEqual(s.received, [0]);
});

// A liar may have kept the declined bytes, and the client cannot move a parsed copy to their lane.
test("a declined call holds up only copies of bytes that were taken before it was sent, and forOthers frees those", async (t) => {
  let declines = true;
  const { sign, send, errors, place } = hoarded(t, {
    treat: () => (declines ? "sender_overload" : undefined),
    retryAfterMs: 3_600_000,
  });
  const copy = () => Submission.parse(fake.network, sign("plain").toBytes());
  const [first, second] = [copy(), copy()];
  const kept = await send(first);
  assert.equal(errors.get(first.id)?.code, "sender_overload");
  declines = false;
  assert.deepEqual([(await send(second)).length, errors.get(second.id)?.code], [0, "out_of_order"]);
  assert.ok(place(await send(second.forOthers())));
  assert.deepEqual([place(await send(copy())), place(kept)], [true, false]);
});

test("a burst from a fast clock is not overtaken", async (t) => {
  const treat: Gateway["treat"] = (_, { notBefore }) =>
    notBefore > fake.micros(Date.now() - 10_000) ? "not_yet_valid" : undefined;
  const s = sender(t, { treat, keepsLines: true }, { treat, keepsLines: true });
  for (let i = 0; i < 50; i++) {
    s.send([2]);
    if (i >= 25) await s.pass(10);
  }
  await s.allInOrder();
});

test("a call does not pass one for which the client has to learn a chain", async (t) => {
  const s = sender(t, {});
  const network = Network.parse(fake.genesis);
  const change = { revision: 0, expiry: 0n, chain: { ...network.chain(1), name: "extra" } };
  const { provenRegistry } = fake.amending({ slot: 5, change });
  await network.learn(provenRegistry);
  const refresh = t.mock.method(Client.prototype, "refresh", async function (this: Client) {
    await this.network.learn(provenRegistry);
    return 5;
  });
  s.sendBuilt(Submission.build(network, { legs: [legOf(alice), { chain: "extra", method: "pay" }] }, alice));
  s.send([2]);
  await refresh.mock.calls[0]?.result;
  await s.allInOrder();
});

test("calls that are open at once through a program's own transport keep their order", async (t) => {
  const s = sender(t, {});
  const [got, saves, copies] = [[] as string[], [] as (() => void)[], [] as Uint8Array[]];
  const client = fake.dial({
    async *follow({ submission }) {
      const id = wire.header.digest(decode(wire.submission, submission).header);
      if (!got.includes(id)) {
        got.push(id);
        copies.push(submission);
      }
      await new Promise<void>((resolve) => saves.push(resolve));
      yield { progress: { id, stage: Stage.SAVED, place: { slot: BigInt(fake.place.slot), batch: fake.place.batch } } };
      await new Promise<never>(() => undefined);
    },
  });
  const stop = new AbortController();
  t.after(() => stop.abort());
  const send = async () => {
    const submission = client.build({ legs: [{ chain: "chain-2", method: "pay" }] }, alice);
    client.submit(submission, { signal: stop.signal }).catch(() => undefined);
    await s.pass(500);
    return submission.id;
  };
  const [earlier, later] = [await send(), await send()];
  assert.deepEqual(got, [earlier]);
  for (const save of saves) save();
  await s.pass(500);
  assert.deepEqual(got, [earlier, later]);
  assertEachKeepsOutTheEarlier(copies);
});

for (let seed = 1; seed <= 40; seed++) {
  test(`calls of every kind keep their order, lock nobody out and end truly, seed ${seed}`, async (t) => {
    let state = seed * 7_919;
    const draw = (below: number) => (state = (state * 48_271) % 2_147_483_647) % below;
    const treat = () => [undefined, undefined, "swallow", "sender_overload"][draw(4)];
    const { key, sendBuilt, pass, hoard, errors, saved, overtaken, within, prompt } = hoarded(t, {
      treat,
      keepsLines: true,
      retryAfterMs: 3_600_000,
    });
    const sign = () => {
      const chains = [[1], [2], [1, 2]][draw(3)] ?? [];
      const times = {
        notBefore: new Date(Date.now() - draw(50) * 1000),
        expiry: new Date(Date.now() + 30_000 + 270_000 * draw(2)),
      };
      const built = Submission.build(fake.network, { legs: chains.map((chain) => legOf(key, chain)), ...times });
      const way = ["plain", "stored", "prompt", "parsed"][draw(4)] ?? "";
      while (built.unsigned.length > 0) (signings[way] ?? signings.prompt)?.(built, key);
      return { way, submission: way === "parsed" ? Submission.parse(fake.network, built.toBytes()) : built };
    };
    const [signed, order, open] = [[sign()], [] as string[], [] as { stop: AbortController; end: Promise<unknown> }[]];
    const giveUp = () =>
      open.splice(0).map(({ stop, end }) => {
        stop.abort();
        return end;
      });
    const hasLeft = (id: string) => hoard.some((bytes) => Submission.parse(fake.network, bytes).id === id);
    const send = (submission: Submission) => {
      const stop = new AbortController();
      errors.delete(submission.id);
      open.push({ stop, end: sendBuilt(submission, stop.signal).end });
      order.push(submission.id);
    };
    for (let step = 0; step < 20; step++) {
      signed.push(sign());
      const [{ way, submission } = assert.fail()] = signed.splice(draw(signed.length), 1);
      send(submission);
      await pass(10 * draw(4));
      if (draw(3) > 0) continue;
      await within(Promise.all(giveUp()), 100);
      if (errors.get(submission.id)?.code !== "out_of_order" || way === "parsed") continue;
      assert.equal(way, "prompt", "a key was refused");
      while (submission.unsigned.length > 0) prompt(submission);
      send(submission);
      await pass(50);
      assert.ok(hasLeft(submission.id), "a new signature has not cured it");
    }
    await within(Promise.all(giveUp()), 100);
    await pass(50);

    for (const [id, { code, refused }] of errors) if (refused || code === "out_of_order") assert.ok(!hasLeft(id), code);
    // What a gateway has kept must be kept out by all that left later. One that is in the log cannot run late.
    const sent = hoard.map((bytes) => Submission.parse(fake.network, bytes));
    for (const [i, later] of sent.entries()) {
      for (const earlier of sent.slice(0, i)) {
        if (earlier.id === later.id || saved.has(earlier.id) || overtaken.has(earlier.id)) continue;
        for (const chain of later.chains.filter((name) => earlier.chains.includes(name))) {
          assert.ok(order.lastIndexOf(earlier.id) < order.lastIndexOf(later.id));
          const on = ({ header, body, chains }: Submission) =>
            encode(wire.submission, {
              header: { ...header, legs: header.legs.slice(0, 1) },
              legs: [body.legs[chains.indexOf(chain)] ?? assert.fail()],
            });
          assertEachKeepsOutTheEarlier([on(earlier), on(later)]);
        }
      }
    }
  });
}
