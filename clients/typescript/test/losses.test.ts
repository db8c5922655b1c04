import assert from "node:assert/strict";
import { test } from "node:test";

import { decode } from "../src/codec.js";
import { isGivenUp, takesAsEmpty } from "../src/losses.js";
import * as wire from "../src/wire.js";

const [root, zeros] = ["01".padEnd(64, "0"), "0".repeat(64)];
const admitted = (slot: number, hex: string) => ({ slot, change: decode(wire.change, Buffer.from(hex, "hex")) });

// TestTheBytesOfActs in internal/protocol/wire holds the Go code to the same bytes.
const loss = admitted(100, `0901002901000a14011e${root}01010f`);
const checkpoint = admitted(101, `0b0100450211${zeros}${zeros}010100`);

test("only the batches that a loss names are given up", () => {
  const givenUp = [9, 10, 20, 21, 30].filter((slot) => isGivenUp([loss, checkpoint], { slot, group: 0, root }));
  assert.deepEqual(givenUp, [10, 20, 30]);
});

test("a chain takes as empty only the batches that a loss or a checkpoint says", () => {
  const empty = (amendments: (typeof loss)[], chain: number, batch = { group: 0, root }) =>
    [9, 14, 15, 17, 18, 20, 21, 30].filter((slot) => takesAsEmpty(amendments, chain, { slot, ...batch }));
  assert.deepEqual(empty([loss], 1), [15, 17, 18, 20, 30]);
  assert.deepEqual(empty([loss], 1, { group: 1, root: zeros }), []);
  assert.deepEqual(empty([loss], 2), []);
  assert.deepEqual(empty([loss, checkpoint], 2), [18, 20, 30]);
  assert.deepEqual(empty([checkpoint], 2), []);
});
