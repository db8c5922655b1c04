import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";

import { create } from "@bufbuild/protobuf";

import { platform } from "#platform";

import { decode } from "../src/codec.js";
import { ProgressSchema, Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import { Client, Key, Network } from "../src/index.js";
import * as frames from "../src/stream/frames.js";
import * as wire from "../src/wire.js";
import { newsOf, replyWith } from "./bridge.js";
import * as fake from "./fake.js";
import { simulateTime, sleep } from "./time.js";

/** One of clients/slow.json, which says what its fields mean. */
interface Scenario {
  name: string;
  gateways: number;
  chains: number[];
  signers?: number;
  lasts: number;
  far?: object;
  pause?: { gateway: number; from: number; until: number };
  faults?: {
    at: number[];
    from: number;
    until?: number;
    every?: number;
    over?: number;
    saved: number;
    proven: number;
  }[];
  checks: {
    from: number;
    until: number;
    slow?: number;
    copied?: number;
    first_at?: { gateway: number; least?: number; most: number };
  }[];
}

/** What became of one call. */
interface Call {
  number: number;
  line: string;
  copies: number;
  firstAt?: number;
  isSaved?: boolean;
  isSlow?: boolean;
}

async function play(t: TestContext, scenario: Scenario): Promise<Call[]> {
  const within = simulateTime(t);
  const [calls, lastSaved, passed] = [new Map<string, Call>(), new Map<string, number>(), new Array<Call>()];
  let began = Infinity;
  const finalHeader = fake.finalHeader(9);
  const connect: typeof platform.connect = (url, _protocols, events) => {
    const at = Number(/gateway-(\d)/.exec(url)?.[1]);
    const reply = (news: Partial<frames.Reply>) => {
      const [{ pause }, now] = [scenario, Date.now() - began];
      if (pause?.gateway === at && now >= pause.from && now < pause.until)
        setTimeout(() => reply(news), pause.until - now);
      else events.received(replyWith({ finalHeader, ...news }));
    };
    let [count, unsaved, lastDue] = [0, 0, 0];
    // It saves submissions in the order of their arrival, as a gateway does.
    const take = async (tag: number, header: wire.Header) => {
      const [id, now] = [wire.header.digest(header), Date.now() - began];
      const call = calls.get(id) as Call;
      if (++call.copies === 1) call.firstAt = at;
      [count, unsaved] = [count + 1, unsaved + 1];
      const { saved = 20, proven = 35 } =
        scenario.faults?.find(
          (f) =>
            f.at.includes(at) &&
            now >= f.from &&
            now < (f.until ?? scenario.lasts) &&
            count % (f.every ?? 1) === 0 &&
            unsaved > (f.over ?? 0),
        ) ?? {};
      lastDue = Math.max(lastDue, now + saved);
      await sleep(lastDue - now);
      unsaved--;
      if (!call.isSaved && call.number < (lastSaved.get(call.line) ?? 0)) passed.push(call);
      if (!call.isSaved) lastSaved.set(call.line, call.number);
      call.isSaved = true;
      reply({ saved: [{ place: fake.place, tags: [tag] }] });
      await sleep(proven - saved);
      const outcomes = [fake.prove(header.legs[0]?.chain ?? 0, 9, id)];
      reply(newsOf(tag, create(ProgressSchema, { stage: Stage.FINAL, outcomes, finalHeader })));
    };
    queueMicrotask(() => events.opened());
    setInterval(() => reply({}), 10);
    return {
      send(message) {
        const { ping, submits } = decode(frames.request, message);
        if (ping) queueMicrotask(() => reply({ pong: ping }));
        for (const { tag, submission } of submits) void take(tag, decode(wire.submission, submission).header);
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
  const gateways = Array.from({ length: scenario.gateways }, (_, i) => `http://gateway-${i}.test`);
  const client = new Client(Network.parse(fake.genesis), { gateways });
  const keys = Array.from({ length: scenario.signers ?? 101 }, (_, i) => Key.fromSeed(new Uint8Array(32).fill(i + 1)));
  const send = async (number: number) => {
    await sleep(10 * number);
    const [chain, key] = [
      `chain-${scenario.chains[number % scenario.chains.length]}`,
      keys[number % keys.length] as Key,
    ];
    const [submission, sent] = [client.build({ legs: [{ chain, method: "pay" }] }, key), Date.now()];
    const call: Call = { number, line: `${chain} ${key.account}`, copies: 0 };
    calls.set(submission.id, call);
    await client.submit(submission);
    call.isSlow = Date.now() - sent > 75;
    return call;
  };
  began = Date.now();
  const all = await within(Promise.all(Array.from({ length: scenario.lasts / 10 }, (_, i) => send(i))), 60_000);
  assert.deepEqual(passed, [], "later calls were saved first");
  return all;
}

const file = readFileSync(new URL("../../../slow.json", import.meta.url), "utf8");
// This client does not tell near gateways from far ones.
for (const scenario of (JSON.parse(file) as { scenarios: Scenario[] }).scenarios.filter(({ far }) => !far)) {
  test(scenario.name, async (t) => {
    const calls = await play(t, scenario);
    for (const { from, until, slow = 100, copied = 100, first_at: firstAt } of scenario.checks) {
      const stretch = calls.slice(from / 10, until / 10);
      const check = (what: string, such: (call: Call) => unknown, most: number, least = 0) => {
        const percent = (100 * stretch.filter(such).length) / stretch.length;
        assert.ok(percent >= least && percent <= most, `from ${from}, ${percent}% were ${what}`);
      };
      check("slow", ({ isSlow }) => isSlow, slow);
      check("copied", ({ copies }) => copies > 1, copied);
      if (firstAt) check("first there", (call) => call.firstAt === firstAt.gateway, firstAt.most, firstAt.least);
    }
  });
}
