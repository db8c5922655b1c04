import assert from "node:assert/strict";
import { test } from "node:test";

import { HarborlineError, Unsent } from "../src/errors.js";
import { Gateway } from "../src/gateways.js";
import { type Account, accountOf, overdue, Pauses, RetryBudget, type Traffic } from "../src/overload.js";
import { type Attempt, pursue } from "../src/pursuit.js";
import * as fake from "./fake.js";
import { rejectsWith } from "./support.js";
import { simulateTime, sleep } from "./time.js";

const refusal = (code: string, chain?: string, retryAfterMs = 1) =>
  Object.assign(new HarborlineError(code, "", { chain, retryAfterMs }), { declined: true });
const on = (...chains: string[]): Traffic => ({ kind: "submissions", chains });

function drain(budget: RetryBudget, account: Account, now: number): number {
  let spent = 0;
  while (budget.spend(account, now)) spent++;
  return spent;
}

test("each cause of retries has an account, which time and answers fill again", () => {
  const budget = new RetryBudget();
  const accounts = [refusal("chain_lagging", "a"), refusal("overloaded", "b"), refusal("unavailable")].map(
    (error) => accountOf(error) ?? assert.fail(),
  );
  const drained = (now: number) => [...accounts, overdue].map((account) => drain(budget, account, now));
  assert.deepEqual(drained(0), [4096, 4096, 8192, 256]);
  assert.deepEqual(drained(1_000), [100, 100, 100, 100]);
  for (let i = 0; i < 200; i++) budget.noteAnswer();
  assert.deepEqual(drained(1_000), [10, 10, 10, 10]);
  assert.deepEqual(drained(1_000_000), [4096, 4096, 8192, 256]);
});

test("a pause stops only the traffic that was refused, for longer if the refusal was slow", () => {
  const pauses = new Pauses();
  const paused = (now: number) =>
    [on("a"), on("b"), on("b", "a"), { ...on("a"), kind: "reads" as const }].map((t) => !!pauses.find(t, now));
  pauses.extend(on("a"), refusal("overloaded", "a", 100), 1, 0);
  assert.deepEqual(paused(39), [true, false, true, false]);
  assert.deepEqual(paused(40), [false, false, false, false]);
  pauses.extend(on("a"), refusal("overloaded", undefined, 100), 20, 200);
  pauses.extend(on("a"), refusal("overloaded", undefined, 100), 1, 201); // which does not shorten it
  assert.deepEqual(paused(279), [true, true, true, false]);
  assert.ok(pauses.find(on("a"), 279) instanceof Unsent);
  assert.deepEqual(paused(280), [false, false, false, false]);
  pauses.extend(on("b"), refusal("chain_lagging", "b", 100), 500, 300);
  assert.deepEqual(paused(399), [false, true, true, false]);
  assert.deepEqual(paused(400), [false, false, false, false]);
});

/** Sends requests to a gateway that refuses them all, with a budget of so many retries. */
function refusing(error: () => HarborlineError, retries: number) {
  const budget = Object.assign(new RetryBudget(), { spend: () => retries-- > 0 });
  const gateways = [new Gateway("http://127.0.0.1:1", fake.network, {})];
  const times = { patienceMs: 60_000, retryForMs: 60_000, timeoutMs: 60_000 };
  const gateway = {
    asked: 0,
    send(copies: number) {
      const attempt = () => (gateway.asked++, Promise.reject(error()));
      const request = { attempt, submission: { copies }, traffic: on("a"), signal: undefined };
      return pursue({ gateways, network: fake.network, budget, ...request, ...times });
    },
  };
  return gateway;
}

test("each retry of shed load is paid for, and a request without a retry gets its refusal", async () => {
  const gateway = refusing(() => refusal("over_quota", "a"), 2);
  await rejectsWith(gateway.send(1), "over_quota", "declined");
  assert.equal(gateway.asked, 3);
});

test("an overloaded gateway is sent nothing more", async (t) => {
  t.mock.method(performance, "now", () => 1);
  const gateway = refusing(() => refusal("overloaded", undefined, 1_000), 0);
  await rejectsWith(gateway.send(1), "overloaded", "declined");
  await rejectsWith(gateway.send(0), "overloaded", "refused");
  assert.equal(gateway.asked, 1);
});

test("a lagging chain is still asked about a submission that was sent before", async (t) => {
  t.mock.method(performance, "now", () => 1);
  const gateway = refusing(() => refusal("chain_lagging", "a", 1_000), 0);
  for (const copies of [1, 0, 1]) await rejectsWith(gateway.send(copies), "chain_lagging");
  assert.equal(gateway.asked, 2);
});

/** Sends five submissions in turn. Their usual gateway refuses them in the chain's name, and the other takes them. */
async function besideRoom(code: string) {
  const gateways = [1, 2].map((port) => new Gateway(`http://127.0.0.1:${port}`, fake.network, {}));
  const plan = {
    gateways,
    network: fake.network,
    budget: new RetryBudget(),
    traffic: on("a"),
    signal: undefined,
  };
  const times = { patienceMs: 60_000, retryForMs: 100, timeoutMs: 60_000 };
  const attempt = ({ gateway }: Attempt) =>
    gateway === gateways[0] ? Promise.reject(refusal(code, "a", 10)) : Promise.resolve("taken");
  const ends = new Set<string>();
  for (let i = 0; i < 5; i++) {
    const end = pursue({ ...plan, ...times, attempt, submission: { copies: 0 } });
    ends.add(await end.catch((error: unknown) => (error as HarborlineError).code));
  }
  return [...ends];
}

test("a client gives what one gateway has no room for to another, unless the chain lags", async (t) => {
  const within = simulateTime(t);
  await within(sleep(10), 100);
  assert.deepEqual(await within(besideRoom("overloaded"), 5_000), ["taken"]);
  assert.deepEqual(await within(besideRoom("chain_lagging"), 5_000), ["chain_lagging"]);
});
