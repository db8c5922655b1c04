import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Code, ConnectError, createRouterTransport } from "@connectrpc/connect";

import { GatewayService, RefusalSchema } from "../src/gen/harborline/v1/gateway_pb.js";
import { ObserverService } from "../src/gen/harborline/v1/observer_pb.js";
import { Observer } from "../src/index.js";
import { rejectsWith } from "./support.js";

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

test("an observer's client refuses a key that no header can hold, and does not repeat it", () => {
  assert.throws(() => new Observer("http://127.0.0.1:1", { apiKey: "secret\nsecret" }), {
    code: "malformed",
    message: /^(?!.*secret)/s,
  });
});
