import assert from "node:assert/strict";
import { test } from "node:test";

import { isScheduled } from "../src/wire.js";

test("a scheduled call's id shows its chain and slot", () => {
  const [id, at] = ["f0c620af47655dd8c6a94e9772506a7cad819fa70171fc0d717f7e9f48fa08e6", { slot: 7, batch: 65535 }];
  assert.deepEqual(
    [isScheduled(id, 5, at), isScheduled(id, 6, at), isScheduled(id, 5, { slot: 7, batch: 0 })],
    [true, false, false],
  );
});
