import assert from "node:assert/strict";
import { test } from "node:test";

import { HarborlineError } from "../src/errors.js";
import { Gateway } from "../src/gateways.js";
import { RetryBudget } from "../src/overload.js";
import { type Attempt, pursue } from "../src/pursuit.js";
import * as fake from "./fake.js";
import { rejectsWith } from "./support.js";
import { simulateTime, sleep } from "./time.js";

const never = () => new Promise<never>(() => undefined);
const refusal = (code: string, retryAfterMs = 0) =>
  Promise.reject(Object.assign(new HarborlineError(code, "no", { retryAfterMs }), { declined: true }));

/** Submits through a gateway that refuses for good, and then another. */
function besideARefusal(probe: () => Promise<void>, second: (attempt: Attempt) => Promise<string>): Promise<string> {
  const [first, other] = [new Gateway("first", fake.network, {}), new Gateway("second", fake.network, {})];
  first.carrier.probe = () => Promise.resolve();
  other.carrier.probe = probe;
  return pursue({
    gateways: [first, other],
    attempt: (attempt) => (attempt.gateway === first ? refusal("chain_suspended") : second(attempt)),
    ...{ submission: { copies: 1 }, network: fake.network, budget: new RetryBudget() },
    ...{ patienceMs: 400, retryForMs: 3_000, timeoutMs: 90_000, signal: undefined },
  });
}

test("a frozen gateway is sent no copy of what another has refused", async (t) => {
  const sent = t.mock.fn(never);
  await rejectsWith(simulateTime(t)(besideARefusal(never, sent), 6_000), "chain_suspended", "declined");
  assert.equal(sent.mock.callCount(), 0);
});

test("a refusal stands beside a gateway that swallows its copy", async (t) => {
  const within = simulateTime(t);
  const ending = besideARefusal(() => Promise.resolve(), never);
  await rejectsWith(within(ending, 6_000), "chain_suspended", "unknown");
});

test("no refusal stands against saved", async (t) => {
  const [within, began] = [simulateTime(t), Date.now()];
  const savesAndIsOut = (attempt: Attempt) => {
    if (Date.now() - began < 100) attempt.heard();
    return Date.now() - began < 30_000 ? refusal("unavailable", 10) : sleep(10).then(() => "commit");
  };
  const ending = besideARefusal(() => Promise.resolve(), savesAndIsOut);
  assert.equal(await within(ending, 40_000), "commit");
});

test("a refusal stands beside several frozen gateways, whose attempts overlap", async (t) => {
  const gateways = ["sound", "a", "b", "c"].map((name) => new Gateway(name, fake.network, {}));
  for (const gateway of gateways) gateway.carrier.probe = gateway.url === "sound" ? () => Promise.resolve() : never;
  const within = simulateTime(t);
  const ending = pursue({
    gateways,
    attempt: () => refusal("chain_suspended"),
    ...{ submission: { copies: 1 }, network: fake.network, budget: new RetryBudget() },
    ...{ patienceMs: 1_000, retryForMs: 3_000, timeoutMs: 90_000, signal: undefined },
  });
  await rejectsWith(within(ending, 25_000), "chain_suspended", "declined");
});

test("a gateway that only saves for one chain is passed soon, though it serves others", async (t) => {
  const [deaf, sound] = [new Gateway("deaf", fake.network, {}), new Gateway("sound", fake.network, {})];
  const [within, budget] = [simulateTime(t), new RetryBudget()];
  const submit = (heard: boolean) =>
    pursue({
      gateways: [deaf, sound],
      attempt: (attempt) => {
        attempt.heard();
        return heard || attempt.gateway === sound ? sleep(10).then(() => attempt.gateway.url) : never();
      },
      ...{ submission: { copies: 1 }, network: fake.network, budget },
      ...{ patienceMs: 400, retryForMs: 3_000, timeoutMs: 90_000, signal: undefined },
    });
  const unheard = Promise.all(Array.from({ length: 20 }, () => submit(false)));
  const others = async () => {
    for (let i = 0; i < 70; i++) assert.equal(await submit(true), "deaf");
  };
  const [answers] = await within(Promise.all([unheard, others()]), 1_000);
  assert.deepEqual(new Set(answers), new Set(["sound"]));
});
