// The Go tests make clients/withdrawal-vectors.json. This uses only what release 0.5.0 has, so it runs there too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";

import { Network, parseJson, stringifyJson, Submission } from "../src/index.js";
import { type Claim, verifyEnding } from "../src/proof/ending.js";
import type { Log } from "../src/proof/inquest.js";
import { Verifier } from "../src/proof/judge.js";
import { verifyPage } from "../src/proof/page.js";
import { verifySections } from "../src/proof/saved.js";

const vectors = parseJson(readFileSync(new URL("../../../withdrawal-vectors.json", import.meta.url), "utf8")) as {
  genesis: unknown;
  submission: string;
  section: string;
  overview: string;
  final_header: string;
  final_time_ms: number;
  commit: { proven_outcome: string; signed_attestation: string };
  absence: string;
  races: { name: string; commits: boolean; withdrawn_in: number; page: string }[];
};

const network = Network.parse(stringifyJson(vectors.genesis));
const bundle = Submission.parse(network, hexToBytes(vectors.submission));
const judge = await new Verifier(network).judge(hexToBytes(vectors.final_header), vectors.final_time_ms);
const logProofs = [{ chain: 2, copy: { slot: 150, batch: 1 }, until: 350 }];
const fetched = {
  provenSlice: hexToBytes(vectors.overview),
  sections: [{ data: hexToBytes(vectors.section), invalidProof: new Uint8Array() }],
};
const outcome = {
  provenOutcome: hexToBytes(vectors.commit.proven_outcome),
  signedAttestation: hexToBytes(vectors.commit.signed_attestation),
};

for (const race of vectors.races) {
  test(`a lying chain proves only the ending that the log gave: ${race.name}`, async () => {
    const log: Log = {
      page: (chain, slot) => verifyPage(network, chain, slot, hexToBytes(race.page)),
      sections: (_, batches) => Promise.all(batches.map(({ place }) => verifySections(network, place, [], fetched))),
    };
    const settle = async (claim: Partial<Claim>) =>
      (await verifyEnding(judge, bundle, { outcomes: [], signedAbsences: [], logProofs, ...claim }))(log);
    const commit = () => settle({ outcomes: [outcome] });
    const abort = () => settle({ signedAbsences: [hexToBytes(vectors.absence)] });
    if (race.commits) {
      assert.equal((await commit())?.slot, 300);
      await assert.rejects(abort, /a yes from each/);
    } else {
      await assert.rejects(commit, /lacks a yes/);
      const { reason, culprit, slot } = (await abort()) ?? assert.fail();
      assert.deepEqual([reason.cause, culprit, slot], ["timeout", "chain-3", race.withdrawn_in]);
    }
  });
}
