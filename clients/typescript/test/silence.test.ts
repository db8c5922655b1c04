import assert from "node:assert/strict";
import { test } from "node:test";

import { decode } from "../src/codec.js";
import { byPreference, Gateway } from "../src/gateways.js";
import { RetryBudget } from "../src/overload.js";
import { type Attempt, pursue } from "../src/pursuit.js";
import * as frames from "../src/stream/frames.js";
import { replyWith, serve } from "./bridge.js";
import * as fake from "./fake.js";

test("a gateway that falls silent is left before the patience ends, and the next is told of the resend", async (t) => {
  const resent: boolean[] = [];
  const open = async (answers: boolean) => {
    const url = await serve(
      t,
      () => undefined,
      (socket) =>
        socket.on("message", (message: Buffer) => {
          const { ping, submits } = decode(frames.request, message);
          resent.push(...submits.map((submit) => submit.resent));
          const saved = submits.map(({ tag }) => ({ place: fake.place, tags: [tag] }));
          if (ping || answers) socket.send(replyWith({ pong: ping, saved }));
        }),
    );
    return new Gateway(url, fake.network, {});
  };
  const [frozen, sound] = [await open(false), await open(true)];
  const submission = fake.submissionOn(1);
  const attempt = (attempt: Attempt) => {
    submission.copies++;
    return attempt.gateway.carrier.follow(submission, false, attempt)();
  };
  const report = await pursue({
    ...{ gateways: [frozen, sound], attempt, submission, network: fake.network, budget: new RetryBudget() },
    ...{ patienceMs: 10_000, retryForMs: 0, timeoutMs: 9_000, signal: undefined },
    traffic: { kind: "submissions", chains: ["chain-1"] },
  });
  assert.equal(report.kind, "saved");
  assert.deepEqual(resent, [false, true]);
  assert.equal(byPreference([frozen, sound], { chain: 0 }, 3)[0], sound);
  assert.equal(frozen.awaitingSilence.size + sound.awaitingSilence.size, 0);
});
