import assert from "node:assert/strict";
import { test } from "node:test";
import { Starvation } from "../src/run/starvation.js";

test("only a wait for the machine excuses a late answer", () => {
  const starvation = new Starvation(0, 0);
  assert.equal(starvation.share(100, 10), 0, "an ordinary poll");
  assert.equal(starvation.share(2000, 1900), 0, "the client library computes for two seconds");
  assert.equal(starvation.share(5000, 2150), 0.5, "the process is hardly run for three");
});
