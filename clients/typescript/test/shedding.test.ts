import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { HarborlineError, refused } from "../src/errors.js";
import { Gateway } from "../src/gateways.js";
import { pursue } from "../src/pursuit.js";
import { Shedding } from "../src/shedding.js";
import { defaultTransport } from "../src/transport.js";

const lagging = (chain: string) =>
  Object.assign(new HarborlineError("chain_lagging", "", { chain, retryAfterMs: 1 }), { declined: true });

/** Counts the places that are left, and leaves them free. */
function places(shedding: Shedding, error: HarborlineError, now: number): number {
  const taken = Array.from({ length: 10_000 }, () => shedding.holdBack(error, now, 3_000)).filter((free) => !!free);
  for (const free of taken) free();
  return taken.length;
}

test("few refused requests wait once shedding lasts, and many again after a pause", () => {
  const shedding = new Shedding();
  const over = (times: number[], error: HarborlineError) => times.map((now) => places(shedding, error, now));
  assert.deepEqual(over([0, 1_500, 3_000, 3_001], lagging("a")), [2048, 2048, 2048, 32]);
  assert.deepEqual(over([3_001], lagging("b")), [2048]);
  assert.deepEqual(over([5_002], lagging("a")), [2048]);
  assert.deepEqual(over([0, 2_000, 4_000], refused("unavailable", "")), [8192, 8192, 8192]);
});

test("a request without a place gets its refusal at once, and an ended one frees its place", async () => {
  const [shedding, url, control] = [new Shedding(), "http://127.0.0.1:1", new AbortController()];
  const gateways = [new Gateway(url, defaultTransport(url, undefined))];
  const attempt = () => Promise.reject(lagging("a"));
  const times = { patienceMs: 60_000, retryForMs: 60_000, timeoutMs: 60_000 };
  const send = (signal?: AbortSignal) =>
    pursue({ gateways, attempt, submission: { copies: 1 }, shedding, signal, ...times });

  const waiting = send(control.signal);
  await sleep(0);
  for (let i = 1; i < 2048; i++) assert.ok(shedding.holdBack(lagging("a"), performance.now(), 60_000));
  await assert.rejects(send(), { code: "chain_lagging", declined: true });
  control.abort();
  await assert.rejects(waiting, { name: "AbortError" });
  assert.ok(shedding.holdBack(lagging("a"), performance.now(), 60_000));
});
