// This folder decides which of a gateway's answers a client may believe, as the Go package internal/protocol/proof does. It does
// no input or output, and reads no clock. Each check takes canonical bytes, and throws if they do not prove the answer.
//
// Every answer comes with the gateway's newest final header. The header must be recent by the client's own clock, so
// that a gateway cannot hide the replacement of a key for longer than maxAgeMs. Statements then count only with the
// signatures of their chain's current executors, and only if they speak of no slot past that header.
//
// Those signatures name the era, and the header must be of the same one. So a client that knows of a recovery believes nothing
// that it has lost, and one that does not finds no recent header.

import { bytesToHex } from "@noble/hashes/utils.js";

import { decode, encode } from "../codec.js";
import { digest, merkleClimb, merkleClimbAll, verifyFast } from "../crypto.js";
import { must } from "../errors.js";
import type { Network } from "../network.js";
import * as wire from "../wire.js";

/** How old the newest final header may be by the client's clock. */
export const maxAgeMs = 60_000;
const maxRemembered = 4096;

/** A slot is older than maxAgeMs. */
export class Stale extends Error {
  constructor(readonly ageMs: number) {
    super(
      `its slot is ${Math.round(ageMs / 1000)} s old by this computer's clock, and the limit is ${maxAgeMs / 1000} s: ` +
        "the clock is ahead, the gateway is behind, or the network has stopped",
    );
  }
}

/** An answer cannot be judged until the caller has learnt more of the registry. */
export class RegistryBehind extends Error {
  override readonly message = "it has not proven the registry of its header";
}

/** Shares the result of a check among the answers that need it, since one signature covers many. */
class Memo<T> {
  readonly #results = new Map<string, Promise<T>>();

  /** The key must hold all that the result depends on. */
  once(key: string, check: () => Promise<T>): Promise<T> {
    let result = this.#results.get(key);
    if (!result) {
      if (this.#results.size >= maxRemembered) this.#results.clear();
      this.#results.set(key, (result = check()));
    }
    return result;
  }
}

function checkFinalOnce(memo: Memo<void>, network: Network, finalHeader: Uint8Array): Promise<void> {
  return memo.once(`${network.revision} ${digest("", finalHeader)}`, () => {
    const { header, finality } = decode(wire.finalHeader, finalHeader);
    return network.checkFinal(header, finality);
  });
}

/** A block that has been proven final, and the era that it was made in. */
export interface Tip {
  era: string;
  slot: number;
  time: bigint;
  block: string;
}

const otherEra = "the proof is of another era";

/** Remembers what a client has verified. The caller keeps the network's registry up to date. */
export class Verifier {
  readonly #signatures = new Memo<boolean>();
  readonly #headers = new Memo<void>();
  /** All the answers of one reply come with the same bytes. */
  #last?: { finalHeader: Uint8Array; revision: number; taken: Promise<void> };
  #proven: Tip | undefined;

  constructor(private readonly network: Network) {}

  get #tip(): Tip | undefined {
    return this.#proven?.era === this.network.era ? this.#proven : undefined;
  }

  /** The newest slot of the present era that has been proven final, or zero. */
  get newest(): number {
    return this.#tip?.slot ?? 0;
  }

  /** Reports whether that slot is recent, which shows that no later era has begun. */
  isCurrent(nowMs: number): boolean {
    return nowMs - Number((this.#tip?.time ?? 0n) / 1000n) <= maxAgeMs;
  }

  /** Returns the judge of the answers that came with a final header. One that is no news costs no check. */
  async judge(finalHeader: Uint8Array, nowMs: number, waitedMs = 0): Promise<Judge> {
    const { revision } = this.network;
    if (this.#last?.finalHeader !== finalHeader || this.#last.revision !== revision) {
      this.#last = { finalHeader, revision, taken: this.#take(finalHeader) };
    }
    await this.#last.taken;
    must(this.#tip, otherEra);
    const judge = new Judge(this.network, this.#tip, nowMs, this.#signatures, this.#headers, waitedMs);
    judge.checkRecent(judge.time, 0);
    return judge;
  }

  async #take(finalHeader: Uint8Array): Promise<void> {
    const { network } = this;
    const { header } = decode(wire.finalHeader, finalHeader);
    const { slot, time } = header;
    if (slot <= this.newest) return;
    if (header.registry.changes > network.changes) throw new RegistryBehind();
    const era = network.eraAt(slot);
    await checkFinalOnce(this.#headers, network, finalHeader);
    if (era === network.era && slot > this.newest)
      this.#proven = { era, slot, time, block: wire.blockHeader.digest(header) };
  }
}

/** The check of each group, which its endings share, with the registry and the final slot that it went by. */
const groupChecks = new WeakMap<
  wire.Group,
  { network: Network; revision: number; slot: number; done: Promise<void> }
>();

/** Checks statements at one moment. */
export class Judge {
  constructor(
    readonly network: Network,
    /** The newest final block. */
    readonly tip: Tip,
    private readonly nowMs: number,
    private readonly signatures: Memo<boolean>,
    private readonly headers: Memo<void>,
    private readonly waitedMs: number,
  ) {}

  get slot(): number {
    return this.tip.slot;
  }

  get time(): bigint {
    return this.tip.time;
  }

  /** Holds a time to maxAgeMs, as of when the question was asked. */
  checkRecent(time: bigint, waitedMs = this.waitedMs): void {
    const ageMs = this.nowMs - Number(time / 1000n);
    if (ageMs - waitedMs > maxAgeMs) throw new Stale(ageMs);
  }

  /** Throws unless a group's attestation holds, and covers its outcomes. */
  checkGroup(group: wire.Group): Promise<void> {
    const { network, slot } = this;
    const earlier = groupChecks.get(group);
    if (earlier?.network === network && earlier.revision === network.revision && earlier.slot === slot)
      return earlier.done;
    const done = this.#checkGroup(group);
    groupChecks.set(group, { network, revision: network.revision, slot, done });
    return done;
  }

  async #checkGroup({ attestation, outcomes, proof }: wire.Group): Promise<void> {
    const { statement, final } = attestation;
    const leaves = outcomes.map(({ index, outcome }) => ({ index, hash: wire.outcome.digest(outcome) }));
    must(merkleClimbAll(leaves, statement.count, proof) === statement.outcomes, "the attestation lacks the outcome");
    await this.check(wire.attestation, attestation, statement.slot);
    if (!statement.ahead) return;
    // Executors sign the outcomes of a proposed block, which may then be dropped.
    must(
      final?.header.slot === statement.slot && wire.blockHeader.digest(final.header) === statement.hash,
      "the outcomes are of a block that is not shown to be final",
    );
    // Retired keys could pass a dropped block for final.
    must(
      this.network.isOfNewestEpoch(final.header),
      "the outcomes were signed ahead of a block that is not of the newest epoch",
    );
    await checkFinalOnce(this.headers, this.network, encode(wire.finalHeader, final));
  }

  /** Throws unless a majority of its chain's current executors signed a statement, which speaks of slots up to last. */
  async check<T extends { chain: number }>(format: wire.Tagged<T>, signed: wire.Signed<T>, last: number) {
    must(last <= this.slot, "it speaks of a slot that is not final");
    const { statement, signatures } = signed;
    const { executors } = this.network.chain(statement.chain);
    const stated = format.digest(statement, this.network.id);
    const holds = async ({ executor, leaf, leaves, proof, signature }: wire.TreeSignature, i: number) => {
      const [key, root] = [executors[executor]?.key, merkleClimb(stated, leaf, leaves, proof)];
      if (!key || !root || executor <= (signatures[i - 1]?.executor ?? -1)) return false;
      const tree = wire.statements.digest({ root, leaves }, this.tip.era);
      return this.signatures.once(key + tree + bytesToHex(signature), () => verifyFast(key, tree, signature));
    };
    const quorum = Math.floor(executors.length / 2) + 1;
    must(
      signatures.length === quorum && (await Promise.all(signatures.map(holds))).every(Boolean),
      "the signatures are not a valid quorum",
    );
    must(this.network.era === this.tip.era, otherEra);
  }
}
