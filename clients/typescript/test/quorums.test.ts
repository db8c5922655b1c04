// The Go tests make clients/quorum-vectors.json, and hold the Go client to the same steps.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";

import { decode } from "../src/codec.js";
import { Network, parseJson, stringifyJson } from "../src/index.js";
import * as wire from "../src/wire.js";

const vectors = parseJson(readFileSync(new URL("../../../quorum-vectors.json", import.meta.url), "utf8")) as {
  genesis: object;
  network_id: string;
  steps: { proven_registry?: string; final_header?: string; holds: boolean; era: string }[];
};
const parse = (edits = {}) => Network.parse(stringifyJson({ ...vectors.genesis, ...edits }));

test("6 of 9 sequencers finalize, and 4 end an era", async () => {
  const network = parse();
  assert.equal(network.id, vectors.network_id);
  for (const [i, step] of vectors.steps.entries()) {
    const take = () => {
      if (step.proven_registry) return network.learn(hexToBytes(step.proven_registry));
      const { header, finality } = decode(wire.finalHeader, hexToBytes(step.final_header ?? ""));
      return network.checkFinal(header, finality);
    };
    if (step.holds) await take();
    else await assert.rejects(take(), /quorum|too few/, `step ${i}`);
    assert.equal(network.era, step.era, `step ${i}`);
  }
});

test("quorums that are unsafe, or that the id would not cover, are refused", () => {
  const stating = (size: number, quorum: number, liars: number) => ({
    quorums_need_release_0_6: { sequencers: { size, quorum, liars } },
  });
  assert.throws(() => parse({ version: 5 }), /version 5 states no quorums/);
  for (const edit of [stating(9, 5, 2), stating(9, 6, 3), stating(7, 5, 2), stating(9, 10, 0)]) {
    assert.throws(() => parse(edit), /does not suit 9 sequencers/);
  }
});
