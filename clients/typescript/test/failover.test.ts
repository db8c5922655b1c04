// The Go client runs the same table.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { usualGateway } from "../src/gateways.js";
import { Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import * as fake from "./fake.js";
import { refusing, rejectsWith } from "./support.js";
import { simulateTime } from "./time.js";

const cases = JSON.parse(readFileSync(new URL("../../../failover.json", import.meta.url), "utf8")) as {
  name: string;
  call: "submit" | "lookup";
  /** Each one's answers in turn, of which the last repeats. */
  gateways: string[][];
  ends: string;
  fate?: "declined" | "unknown";
  asked?: number[];
}[];

for (const want of cases) {
  test(`what follows a refusal: ${want.name}`, async (t) => {
    const within = simulateTime(t);
    const submission = fake.submissionOn(1);
    submission.toBytes(); // which signs it on this thread
    const progress = {
      stage: Stage.FINAL,
      finalHeader: fake.finalHeader(9),
      outcomes: [fake.prove(1, 9, submission.id)],
    };
    const asked = [0, 0];
    const gateways = want.gateways.map((answers, i): fake.Methods => {
      const next = () => answers[Math.min((asked[i] = (asked[i] ?? 0) + 1), answers.length) - 1] ?? "";
      return {
        async *follow() {
          const answer = await Promise.resolve(next());
          if (answer.startsWith("saved, ")) yield { progress: { stage: Stage.SAVED, place: { slot: 7n } } };
          if (answer !== "commit") throw refusing(answer.replace("saved, ", ""));
          yield { progress };
        },
        lookup() {
          const answer = next();
          if (answer !== "commit") throw refusing(answer);
          return { progress };
        },
      };
    });
    const sender = want.call === "submit" ? submission.signers[0] : undefined;
    const client = fake.dialAll(usualGateway({ chain: 1, sender }, 3, 2) === 0 ? gateways : gateways.reverse());
    const call = want.call === "submit" ? client.submit(submission) : client.lookup(submission.id, ["chain-1"]);
    if (want.ends === "commit") {
      assert.ok((await within(call, 10_000)).committed);
      assert.ok(asked[0]);
    } else {
      await rejectsWith(within(call, 10_000), want.ends, want.fate);
      assert.deepEqual(asked, want.asked);
    }
  });
}
