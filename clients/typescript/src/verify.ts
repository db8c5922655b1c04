// Checks of what executors sign. Each takes canonical bytes only, and throws if they do not prove the answer.

import type { ChainOutcome, Outcome, Reason, Snapshot } from "./answers.js";
import { decode, fromUtf8, Reader } from "./codec.js";
import { merkleHolds } from "./crypto.js";
import { must } from "./errors.js";
import { fromJsonBytes } from "./json.js";
import type { Network } from "./network.js";
import type { Piece } from "./proof/cursor.js";
import type { Submission } from "./submission.js";
import * as wire from "./wire.js";

const causes = ["committed", "failed", "timeout", "lagging", "conflict", "busy", "no_hold"];
/** How many recent statements are remembered, since one attestation covers many outcomes. */
const maxRemembered = 4096;

export interface OutcomeProof {
  provenOutcome: Uint8Array;
  signedAttestation: Uint8Array;
}

/** What a read's answer is held to. */
export interface Expectation {
  questions: { chain: number; digest: string }[];
  provisional: boolean;
  verify: boolean;
  /** A final answer's slot lies within these. */
  least: number;
  most: number;
}

export class Verifier {
  /** Whether the latest check of a statement held. Outcomes that arrive together wait for one check. */
  readonly #vouched = new Map<string, Promise<boolean>>();

  constructor(private readonly network: Network) {}

  /** A commit needs every chain's outcome, in order and of one slot and place. An abort needs any one. */
  async outcome(id: string, chains: string[], proofs: OutcomeProof[]): Promise<Outcome> {
    must(proofs.length <= chains.length, "it has too many outcomes");
    const legs = await Promise.all(proofs.map((proof) => this.#open(proof)));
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
  async absence(submission: Submission, encoded: Uint8Array): Promise<void> {
    const signed = decode(wire.signed(wire.absence), encoded);
    const { chain, id, from, until } = signed.statement;
    const start = submission.expiryMicros - BigInt(this.network.genesis.params.lifetime_seconds) * 1_000_000n;
    must(
      id === submission.id && submission.chains.includes(this.network.chain(chain).name),
      "the absence is another's",
    );
    must(until === submission.expiryMicros && from === (start > 0n ? start : 0n), "the absence is of another period");
    await this.#checkSigned(wire.absence, signed, Infinity); // it speaks of no one slot, so the newest executors vouch
  }

  async snapshot(expected: Expectation, encoded: Uint8Array[]): Promise<Snapshot> {
    must(encoded.length === expected.questions.length, "it has the wrong number of readings");
    const all = encoded.map((data) => decode(wire.signed(wire.reading), data));
    const slot = Math.min(...all.map(({ statement }) => statement.slot));
    const readings = all.map(({ statement: got }, i) => {
      const asked = expected.questions[i];
      must(got.chain === asked?.chain && got.question === asked.digest, "a reading answers another question");
      if (!expected.provisional) {
        must(!got.provisional && got.slot === slot, "the readings are not all final and of one slot");
        must(
          expected.least <= slot && slot <= expected.most,
          "the readings are stale, or of another slot than was asked",
        );
      }
      return {
        chain: this.network.chain(got.chain).name,
        slot: got.slot,
        root: got.root,
        reason: got.reason.cause === 0 ? undefined : reasonOf(got.reason),
        result: fromJsonBytes(got.result),
      };
    });
    if (expected.verify) await Promise.all(all.map((signed) => this.#checkSigned(wire.reading, signed, slot)));
    return { label: expected.provisional ? "provisional" : "final", slot, readings };
  }

  async span(chain: number, encoded: Uint8Array, data: Uint8Array): Promise<Piece> {
    const signed = decode(wire.signed(wire.span), encoded);
    const got = signed.statement;
    must(got.chain === chain, "the span is of another chain");
    must(got.outcomes === wire.spanDigest(data), "the outcomes are not those of the span");
    await this.#checkSigned(wire.span, signed, got.until);
    const outcomes = [];
    for (const input = new Reader(data); input.left > 0;) {
      const page = wire.slotOutcomes.read(input);
      for (const outcome of page.outcomes) outcomes.push(this.#show(outcome, chain, page.slot));
    }
    return { ...got, chain: this.network.chain(chain).name, bytes: data.length, outcomes };
  }

  async #open(proof: OutcomeProof): Promise<Outcome["legs"][number]> {
    const signed = decode(wire.signed(wire.attestation), proof.signedAttestation);
    const { outcome, index, proof: path } = decode(wire.provenOutcome, proof.provenOutcome);
    const { chain, slot, root, outcomes, count, first } = signed.statement;
    must(merkleHolds(outcomes, wire.outcome.digest(outcome), index, count, path), "the attestation lacks the outcome");
    await this.#checkSigned(wire.attestation, signed, slot);
    return { ...this.#show(outcome, chain, slot), index: first + index, root };
  }

  async #checkSigned<T extends { chain: number }>(format: wire.Tagged<T>, signed: wire.Signed<T>, slot: number) {
    const digest = format.digest(signed.statement, this.network.id);
    const key = `${digest} ${this.network.changes}`; // a change may unseat those who signed
    const earlier = this.#vouched.get(key);
    if (earlier && (await earlier)) return; // if it failed, these signatures may be better
    const check = this.network.checkExecutors(signed.statement.chain, slot, digest, signed.signatures);
    if (this.#vouched.size >= maxRemembered) this.#vouched.clear();
    const held = check.then(() => true).catch(() => false);
    this.#vouched.set(key, held);
    await check;
  }

  #show(outcome: wire.Outcome, chain: number, slot: number): Omit<ChainOutcome, "index"> {
    return {
      id: outcome.id,
      chain: this.network.chain(chain).name,
      committed: outcome.reason.cause === 0,
      place: outcome.place,
      slot,
      reason: reasonOf(outcome.reason),
      culprit: outcome.culprit === 0 ? undefined : this.network.chain(outcome.culprit).name,
      result: fromJsonBytes(outcome.result),
      events: outcome.events.map(({ name, data }) => ({ name: fromUtf8(name), data: fromJsonBytes(data) })),
    };
  }
}

function reasonOf({ cause, name, detail }: wire.Reason): Reason {
  return { cause: causes[cause] ?? `cause_${cause}`, code: fromUtf8(name), detail: fromUtf8(detail) };
}
