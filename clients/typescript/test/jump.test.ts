import assert from "node:assert/strict";
import { test } from "node:test";

import { platform } from "#platform";

import { jumpMs, noteSent } from "../src/jump.js";

test("a jump of the clock is ignored for a while, and a sleep never", (t) => {
  const now = { wall: 1e12, awake: 0, sinceBoot: 5_000 };
  t.mock.method(Date, "now", () => now.wall);
  t.mock.method(performance, "now", () => now.awake);
  t.mock.method(platform as Required<typeof platform>, "sinceBootMs", () => now.sinceBoot);
  const sleep = (ms: number) => ((now.wall += ms), (now.sinceBoot += ms));
  noteSent();
  sleep(90_000);
  assert.equal(jumpMs(), 0);
  now.wall += 70_000;
  assert.equal(jumpMs(), 70_000);
  sleep(40_000);
  assert.equal(jumpMs(), 0);
});

// It looks just like a sleep of that length, after which an answer that old must not be believed.
test("a jump is ignored in a browser too, which has no clock that counts sleep", (t) => {
  const now = { wall: 2e12, awake: 1e6 };
  t.mock.method(Date, "now", () => now.wall);
  t.mock.method(performance, "now", () => now.awake);
  const own = Object.getOwnPropertyDescriptor(platform, "sinceBootMs") ?? assert.fail();
  delete platform.sinceBootMs;
  t.after(() => Object.defineProperty(platform, "sinceBootMs", own));
  noteSent();
  now.wall += 70_000;
  assert.equal(jumpMs(), 0, "the known issue is gone, so expect 70,000");
  t.todo("expected failure: the answer to a call that is on its way is judged by the clock that has jumped");
});
