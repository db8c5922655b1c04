// The end of a session. From "Sessions" in docs/build/accounts.md. Only readings show a slot's time, so the others lie between two.
import { grantEnds } from "../model/keys.js";
import type { Leg } from "../record.js";
import type { Evidence } from "./evidence.js";

/** Bounds on the time of any slot, in milliseconds since 1970. */
export class SlotTimes {
  readonly #known: { slot: number; time: number }[];

  constructor({ record }: Evidence) {
    this.#known = record.read
      .flatMap(({ answer }) => (answer?.label === "LABEL_FINAL" ? answer.readings : []))
      .sort((a, b) => a.slot - b.slot);
  }

  earliest(slot: number): number {
    return this.#known[this.#firstAfter(slot) - 1]?.time ?? 0;
  }

  latest(slot: number): number {
    return this.#known[this.#firstAfter(slot - 1)]?.time ?? Number.MAX_SAFE_INTEGER;
  }

  /** Whether a refusal may be that of a grant which came after its own end. */
  cameLate(leg: Leg | undefined, code: string | undefined, slot: number): boolean {
    return leg !== undefined && code === "bad_arguments" && grantEnds(leg) <= this.latest(slot);
  }

  #firstAfter(slot: number): number {
    let [low, high] = [0, this.#known.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if ((this.#known[middle]?.slot ?? 0) > slot) high = middle;
      else low = middle + 1;
    }
    return low;
  }
}
