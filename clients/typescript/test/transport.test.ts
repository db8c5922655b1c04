import assert from "node:assert/strict";
import { test } from "node:test";

import { platform } from "#platform";
import { createClient } from "@connectrpc/connect";

import { GatewayService } from "../src/gen/harborline/v1/gateway_pb.js";
import { defaultTransport } from "../src/transport.js";

test("an API key goes to a relative URL only from a page with TLS", async (t) => {
  t.after(() => Reflect.deleteProperty(globalThis, "location"));
  const sent: unknown[] = [];
  t.mock.method(platform, "fetch", (url: string, { headers }: RequestInit) => {
    sent.push([new URL(url).origin, new Headers(headers).get("Authorization")]);
    return Promise.reject(new Error("no answer"));
  });
  for (const href of ["https://a.example/shop/", "http://a.example/shop/"]) {
    Object.assign(globalThis, { location: { href } });
    await assert.rejects(createClient(GatewayService, defaultTransport("/", "secret")).status({}));
  }
  assert.deepEqual(sent, [["https://a.example", "Bearer secret"]]);
});
