import assert from "node:assert/strict";
import { test } from "node:test";

import { stringifyJson } from "../src/json.js";

test("a getter that is not enumerable is refused, and not left out", () => {
  const amount = { get: () => 5 };
  assert.throws(() => stringifyJson({ pay: Object.defineProperty({ to: "bob" }, "amount", amount) }), /getter amount/);
  assert.equal(stringifyJson(Object.defineProperty({}, "amount", { ...amount, enumerable: true })), '{"amount":5}');
  assert.equal(stringifyJson(Object.defineProperty({ n: 1 }, "mark", { value: "a library's own" })), '{"n":1}');
});
