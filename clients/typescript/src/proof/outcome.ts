import type { Outcome } from "../answers.js";
import { decode } from "../codec.js";
import { merkleHolds } from "../crypto.js";
import { must } from "../errors.js";
import type { Submission } from "../submission.js";
import * as wire from "../wire.js";
import type { Judge } from "./judge.js";
import { showOutcome } from "./show.js";

export interface OutcomeProof {
  provenOutcome: Uint8Array;
  signedAttestation: Uint8Array;
}

/** A commit needs every chain's outcome, in order and of one slot and place. An abort needs any one. */
export async function verifyOutcome(
  judge: Judge,
  id: string,
  chains: string[],
  proofs: OutcomeProof[],
): Promise<Outcome> {
  must(proofs.length <= chains.length, "it has too many outcomes");
  const legs = await Promise.all(proofs.map((proof) => open(judge, proof)));
  const [first] = legs;
  must(first, "it has no outcome");
  const { committed, place, slot, reason, culprit } = first;
  for (const [i, leg] of legs.entries()) {
    must(leg.id === id && chains.includes(leg.chain), "the outcome is of another submission or chain");
    must(leg.committed === committed, "it has both a commit and an abort");
    if (!committed) continue;
    must(legs.length === chains.length && leg.chain === chains[i], "a commit lacks the outcome of one of its chains");
    must(
      leg.slot === slot && leg.place.slot === place.slot && leg.place.batch === place.batch,
      "the chains committed in different slots or places",
    );
  }
  return { id, committed, place, slot, reason, culprit, legs };
}

/** Checks that one of the submission's chains never saw it in all its period of validity. */
export async function verifyAbsence(judge: Judge, submission: Submission, encoded: Uint8Array): Promise<void> {
  const signed = decode(wire.signed(wire.absence), encoded);
  const { chain, id, from, until } = signed.statement;
  const start = submission.expiryMicros - BigInt(judge.network.genesis.params.lifetime_seconds) * 1_000_000n;
  must(id === submission.id && submission.chains.includes(judge.network.chain(chain).name), "the absence is another's");
  must(until === submission.expiryMicros && from === (start > 0n ? start : 0n), "the absence is of another period");
  await judge.check(wire.absence, signed, 0);
}

async function open(judge: Judge, proof: OutcomeProof): Promise<Outcome["legs"][number]> {
  const signed = decode(wire.signed(wire.attestation), proof.signedAttestation);
  const { outcome, index, proof: path } = decode(wire.provenOutcome, proof.provenOutcome);
  const { chain, slot, root, outcomes, count, first } = signed.statement;
  must(merkleHolds(outcomes, wire.outcome.digest(outcome), index, count, path), "the attestation lacks the outcome");
  await judge.check(wire.attestation, signed, slot);
  return { ...showOutcome(judge.network, outcome, chain, slot), index: first + index, root };
}
