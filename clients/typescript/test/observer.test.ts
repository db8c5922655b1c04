import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Code, ConnectError, createRouterTransport } from "@connectrpc/connect";

import { GatewayService, RefusalSchema } from "../src/gen/harborline/v1/gateway_pb.js";
import { ObserverService } from "../src/gen/harborline/v1/observer_pb.js";
import { Observer } from "../src/index.js";
import { rejectsWith } from "./support.js";
import { simulateTime } from "./time.js";

test("an observer's follower from now keeps its start through an outage", async () => {
  /** Is down at the first call, and ends the follower at the second. */
  const noting = <R>(requests: R[]) =>
    async function* (request: R): AsyncGenerator<never> {
      await sleep(100);
      const value = requests.push(request) === 1 ? { code: "unavailable", retryAfterMs: 1 } : { code: "unknown_chain" };
      throw new ConnectError("", Code.Unavailable, {}, [{ desc: RefusalSchema, value }]);
    };
  const watches: { beganMsAgo: number }[] = [];
  const feeds: { cursor: string }[] = [];
  const transport = () =>
    createRouterTransport((router) => {
      router.service(GatewayService, { watch: noting(watches) });
      router.service(ObserverService, { changes: noting(feeds) });
    });
  const observer = new Observer("", { transport });
  await rejectsWith(observer.watch("payments").next(), "unknown_chain");
  await rejectsWith(observer.changes("payments", { cursor: "now" }).next(), "unknown_chain");
  assert.deepEqual(
    [watches.map(({ beganMsAgo }) => beganMsAgo >= 90), feeds.map(({ cursor }) => cursor)],
    [
      [false, true],
      ["now", ""],
    ],
  );
});

test("calls to an observer go on soon after a sleep in which their connections were forgotten", async (t) => {
  const within = simulateTime(t);
  const [awake, tries] = [Date.now, { position: 0, changes: 0 }];
  const slept = { ms: 0 };
  t.mock.method(Date, "now", () => awake() + slept.ms);
  const forgotten = (signal: AbortSignal) =>
    new Promise((_, fail) => signal.addEventListener("abort", () => fail(new ConnectError("", Code.Canceled))));
  const transport = () =>
    createRouterTransport((router) =>
      router.service(ObserverService, {
        async position(_, { signal }) {
          if (tries.position++ === 0) await forgotten(signal);
          return { slot: 7n };
        },
        async *changes(_, { signal }) {
          if (tries.changes++ === 0) await forgotten(signal);
          yield { cursor: "c" };
        },
      }),
    );
  const [observer, stop] = [new Observer("", { transport }), new AbortController()];
  t.after(() => stop.abort());
  const calls = Promise.all([observer.position(stop), observer.changes("payments", stop).next()]);
  await within(new Promise((resolve) => setTimeout(resolve, 10_000)), 11_000);
  assert.deepEqual(tries, { position: 1, changes: 1 }, "a silence alone is no reason");
  slept.ms = 60_000;
  await within(calls, 7_000);
  assert.deepEqual(tries, { position: 2, changes: 2 });
});

test("an observer's client refuses a key that no header can hold, and does not repeat it", () => {
  assert.throws(() => new Observer("http://127.0.0.1:1", { apiKey: "secret\nsecret" }), {
    code: "malformed",
    message: /^(?!.*secret)/s,
  });
});
