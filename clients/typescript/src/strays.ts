// A call that is not proven saved may be with a gateway, whatever that has said. The client cannot choose every position, so it holds
// the very bytes of each later call against that one's. If they would not keep it from running late, they wait, or are not sent.

import { maxLeadMs, nowMs } from "./clock.js";
import { lastingBit } from "./lane.js";
import { keepsOut } from "./lasting.js";
import type { Network } from "./network.js";
import type { Submission } from "./submission.js";

interface Stray {
  expiryMs: number;
  /** Is set if a gateway has called it saved. It holds that to the log, once. */
  checkClaim: (() => Promise<void>) | undefined;
}

/** Such calls of one lane, with their highest number and last expiry. */
interface StrayLane {
  ids: Map<string, Stray>;
  rank: number;
  expiryMs: number;
}

const legsOf = ({ ownLegs }: Submission) =>
  ownLegs.map(({ signer, chain, lane = 0n, number = 0 }) => ({
    line: `${signer} ${chain}`,
    signer,
    lane,
    rank: number % lastingBit,
  }));

export class Strays {
  /** By signer and chain. */
  readonly #lines = new Map<string, Map<bigint, StrayLane>>();
  #sweepAt = 0;
  /** Each line's last calls that are on their way in one lane. Those before them are waited for already. */
  readonly #onTheirWay = new Map<string, { lane: bigint; rank: number; waits: Map<Promise<void>, Submission> }>();

  constructor(private readonly network: Network) {}

  /** Takes the moment at which a call is proven saved or has ended, and returns those that it has to wait for. */
  begin(submission: Submission, settled: Promise<void>): Promise<void>[] {
    return legsOf(submission).flatMap(({ line, lane, rank }) => {
      const last = this.#onTheirWay.get(line);
      const joins = last && lane !== 0n && last.lane === lane && last.rank < rank;
      const others = joins ? [] : [...(last?.waits ?? [])];
      const isResend = others.some(([, { id }]) => id === submission.id);
      const own = last && (joins || isResend) ? last : { lane, rank, waits: new Map<Promise<void>, Submission>() };
      if (joins) own.rank = rank;
      own.waits.set(settled, submission);
      this.#onTheirWay.set(line, own);
      void settled.then(() => {
        own.waits.delete(settled);
        if (this.#onTheirWay.get(line)?.waits.size === 0) this.#onTheirWay.delete(line);
      });
      return (isResend ? [] : others).map(([wait, earlier]) => {
        if (!earlier.isAwaited) earlier.checkReceipt?.();
        earlier.isAwaited = true;
        return wait;
      });
    });
  }

  add(submission: Submission, proveSaved?: () => Promise<boolean>): void {
    if (this.#lines.size >= this.#sweepAt) {
      for (const line of this.#lines.keys()) if (this.#live(line).size === 0) this.#lines.delete(line);
      this.#sweepAt = 2 * (this.#lines.size + 1);
    }
    const expiryMs = Number(submission.expiryMicros / 1000n);
    let check: Promise<void> | undefined;
    const note = (isSaved: boolean) => {
      if (isSaved) this.remove(submission);
    };
    const checkClaim = proveSaved && (() => (check ??= proveSaved().then(note, () => undefined)));
    for (const { line, signer, lane, rank } of legsOf(submission)) {
      if (submission.forges(signer)) continue;
      const lanes = this.#live(line);
      const own = lanes.get(lane) ?? { ids: new Map<string, Stray>(), rank, expiryMs };
      for (const [id, oldest] of own.ids) {
        if (!this.#isPast(oldest.expiryMs)) break;
        own.ids.delete(id);
      }
      own.ids.set(submission.id, { expiryMs, checkClaim });
      [own.rank, own.expiryMs] = [Math.max(own.rank, rank), Math.max(own.expiryMs, expiryMs)];
      this.#lines.set(line, lanes.set(lane, own));
    }
  }

  remove(submission: Submission): void {
    if (this.#lines.size === 0) return;
    for (const { line } of legsOf(submission))
      for (const { ids } of this.#live(line).values()) ids.delete(submission.id);
  }

  /** Drops the calls that a commit keeps out. */
  noteCommit(submission: Submission, signers: string[]): void {
    if (this.#lines.size === 0) return;
    for (const { signer, chain, lane = 0n, number = 0 } of submission.ownLegs) {
      const lanes = this.#live(`${signer} ${chain}`);
      const own = lanes.get(lane);
      const last = own && { lane, number: own.rank, expiry: BigInt(own.expiryMs) * 1000n };
      if (last && signers.includes(signer) && keepsOut({ ...submission.header, lane, number }, last))
        lanes.delete(lane);
    }
  }

  /** Yields such calls that could run after this one, by id. One of them that is sent again is no later call. */
  *passedBy(submission: Submission): Generator<[string, Stray], void> {
    if (this.#lines.size === 0 || !submission.awaitsItsTurn) return;
    const passed: Map<string, Stray>[] = [];
    for (const leg of legsOf(submission)) {
      for (const [lane, { ids, rank }] of this.#live(leg.line)) {
        if (ids.has(submission.id)) return;
        if (lane === 0n || leg.lane !== lane || leg.rank <= rank) passed.push(ids);
      }
    }
    for (const ids of passed) yield* ids;
  }

  /** Holds however far this machine's clock is ahead. */
  #isPast(expiryMs: number): boolean {
    return expiryMs + maxLeadMs < nowMs(this.network);
  }

  /** Drops a line's lanes whose calls have all ended or expired. */
  #live(line: string): Map<bigint, StrayLane> {
    const lanes = this.#lines.get(line) ?? new Map<bigint, StrayLane>();
    for (const [lane, { ids, expiryMs }] of lanes) {
      if (ids.size === 0 || this.#isPast(expiryMs)) lanes.delete(lane);
    }
    return lanes;
  }
}
