// How a submission ended. One chain's word proves nothing about another, so every ending needs them all.

import type { Outcome } from "../answers.js";
import { decode } from "../codec.js";
import { must } from "../errors.js";
import * as wire from "../wire.js";
import { type Abort, checkLogProof, commitSlot, inquest, type Log, type LogProof } from "./inquest.js";
import type { Judge } from "./judge.js";
import { showOutcome } from "./show.js";

type Leg = Outcome["legs"][number];

/** An outcome as the stream gives it, or as a call does. */
export type OutcomeProof = Grouped | { provenOutcome: Uint8Array; signedAttestation: Uint8Array };

interface Grouped {
  group: wire.Group;
  position: number;
}

/** A submission's header, with its digest. */
export interface Subject {
  id: string;
  header: wire.Header;
}

/** A gateway's account of how a submission ended. */
export interface Claim {
  outcomes: OutcomeProof[];
  signedAbsences: Uint8Array[];
  logProofs: LogProof[];
}

/** Shows that a submission did not commit on one chain, and no longer can. */
interface Word {
  chain: string;
  /** Missing if the word rests on the expiry, or is unplaced. */
  abort?: Abort | undefined;
  /** The chain's first copy, if it had any, may be in a batch that was given up. */
  unplaced?: boolean;
  fromLog?: boolean;
}

/** Gives the outcome, or undefined if the submission has expired. It reads the log only if the claim rests on it. */
export type Settle = ((log: Log) => Promise<Outcome | undefined>) & { isCommit?: true };

/**
 * Checks all that executors have signed of a claim, and returns the step that checks the rest. It needs one word
 * for each chain. For a commit that is an outcome or a proof from the log, and at least one is an outcome. For anything
 * else it is an abort, an absence or a proof from the log.
 */
export async function verifyEnding(judge: Judge, { id, header }: Subject, claim: Claim): Promise<Settle> {
  const { network } = judge;
  const chains = header.legs.map(({ chain }) => network.chain(chain).name);
  const { outcomes, signedAbsences, logProofs } = claim;
  must(
    outcomes.length + signedAbsences.length + logProofs.length === chains.length,
    "it does not have one word for each chain",
  );
  const legs = await Promise.all(outcomes.map((proof) => verifyLeg(judge, id, proof)));
  if (legs.some(({ committed }) => committed))
    return Object.assign(verifyCommit(judge, header, legs, logProofs), { isCommit: true as const });

  const absent = await Promise.all(signedAbsences.map((encoded) => verifyAbsence(judge, id, header.expiry, encoded)));
  const signed: Word[] = [...legs.map((leg) => ({ chain: leg.chain, abort: leg })), ...absent];
  for (const proof of logProofs) checkLogProof(judge, header, proof);
  const spoken = [...signed.map(({ chain }) => chain), ...logProofs.map(({ chain }) => network.chain(chain).name)];
  must(
    chains.every((chain) => spoken.includes(chain)),
    "it lacks the word of one of the chains",
  );

  const inOrder = (a: { chain: string }, b: { chain: string }) => chains.indexOf(a.chain) - chains.indexOf(b.chain);
  return async (log) => {
    const words = [...signed];
    for (const proof of logProofs) {
      const word = await inquest(network, header, proof, log);
      words.push({ chain: network.chain(proof.chain).name, ...word, fromLog: true });
    }
    const abort = abortOf(words.sort(inOrder));
    if (!abort) return undefined;
    const { place, slot, reason, culprit } = abort;
    return { id, committed: false, place, slot, reason, culprit, legs: legs.sort(inOrder) };
  };
}

/** Holds the signed legs to the header's order, and has the log speak for the other chains. */
function verifyCommit(judge: Judge, header: wire.Header, signed: Leg[], logProofs: LogProof[]): Settle {
  const { network } = judge;
  const chains = header.legs.map(({ chain }) => network.chain(chain).name);
  const [own, proofs] = [[...signed], [...logProofs]];
  const legs = chains.map((chain): Leg => {
    const [first, next] = [signed[0], own[0]?.chain === chain && own.shift()];
    if (next) return next;
    const proof = proofs.shift();
    must(
      first && proof && network.find(proof.chain)?.name === chain,
      "a commit lacks the outcome of one of its chains",
    );
    must(proof.copy, "the proof of a commit names no place");
    checkLogProof(judge, header, proof);
    const unknown = { time: undefined, index: 0, root: wire.zeroHash, result: undefined, events: [] };
    return { ...first, ...unknown, chain, place: proof.copy, fromLog: true };
  });
  const commit = commitOf(chains, legs);
  return async (log) => {
    for (const proof of logProofs) {
      const slot = await commitSlot(network, header, proof, log);
      must(slot === commit.slot, "the chains committed in different slots or places");
    }
    return commit;
  };
}

/** Returns one chain's own word on an id. */
export async function verifyLeg(judge: Judge, id: string, proof: OutcomeProof): Promise<Leg> {
  const { group, position } = "group" in proof ? proof : groupOfOne(proof);
  const found = group.outcomes[position];
  must(found?.outcome.id === id, "the outcome is of another submission");
  await judge.checkGroup(group);
  const { chain, slot, time, ahead, hash, first } = group.attestation.statement;
  const root = ahead ? wire.zeroHash : hash;
  return Object.assign(showOutcome(judge.network, found.outcome, chain, { slot, time }), {
    index: first + found.index,
    root,
  });
}

export function groupOfOne(given: Exclude<OutcomeProof, Grouped>): Grouped {
  const attestation = decode(wire.signedAttestation, given.signedAttestation);
  const { outcome, index, proof } = decode(wire.provenOutcome, given.provenOutcome);
  return { group: { attestation, outcomes: [{ index, outcome }], proof }, position: 0 };
}

/** Throws unless the legs are commits on these chains, in order, and of one slot and place. */
export function commitOf(chains: string[], legs: Leg[]): Outcome {
  const [first] = legs;
  must(first, "it has no outcome");
  const { id, place, slot, reason } = first;
  for (const [i, leg] of legs.entries()) {
    must(leg.committed, "it has both a commit and an abort");
    must(legs.length === chains.length && leg.chain === chains[i], "a commit lacks the outcome of one of its chains");
    must(
      leg.slot === slot && leg.place.slot === place.slot && leg.place.batch === place.batch,
      "the chains committed in different slots or places",
    );
  }
  return { id, committed: true, place, slot, reason, culprit: undefined, legs };
}

/** Checks that a chain never saw an id in all its period of validity. */
async function verifyAbsence(judge: Judge, id: string, expiry: bigint, encoded: Uint8Array): Promise<Word> {
  const signed = decode(wire.signed(wire.absence), encoded);
  const got = signed.statement;
  must(
    got.id === id && got.until === expiry && got.from === judge.network.lifetimeBefore(expiry),
    "the absence is of another submission or period",
  );
  must(judge.time > expiry, "the submission has not expired");
  await judge.check(wire.absence, signed, 0);
  return { chain: judge.network.chain(got.chain).name };
}

/**
 * Sums up the words of all a submission's chains. It gives undefined if the submission simply expired. If they differ,
 * the place and reason are the log's, or else those of a chain that blames itself, or else it is disputed. That has no
 * place or slot if no word has one, and one is unplaced.
 */
function abortOf(words: Word[]): Abort | undefined {
  const first = words.find(({ abort }) => abort)?.abort;
  const disputed = { reason: { cause: "disputed", code: "", detail: "" }, culprit: undefined };
  if (!first) {
    return words.some(({ unplaced }) => unplaced) ? { place: { slot: 0, batch: 0 }, slot: 0, ...disputed } : undefined;
  }
  const byLog = words.find(({ abort, fromLog }) => abort && fromLog)?.abort;
  if (byLog && (byLog.place.slot !== first.place.slot || byLog.place.batch !== first.place.batch)) return byLog;
  const gist = (abort?: Abort) => JSON.stringify([abort?.reason, abort?.culprit]);
  if (words.every(({ abort }) => gist(abort) === gist(first))) return first;
  const believed = byLog ?? words.find(({ abort, chain }) => abort?.culprit === chain)?.abort;
  return believed ?? { ...first, ...disputed };
}
