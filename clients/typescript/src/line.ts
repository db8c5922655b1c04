// A gateway saves one signer's submissions on a chain in the order in which its stream brings them. So the client keeps
// those that are not yet saved in a line, and gives a gateway none of them before the earlier ones. One that a gateway has
// refused goes again only if no later one can have passed it.

import type { HarborlineError } from "./errors.js";
import type { Gateway } from "./gateways.js";

/** A request in a line. */
export interface Member {
  /** Those that have been given it, and have yet to answer. */
  openAt(): Gateway[];
  /** Says that the one before it has moved. */
  nudge(): void;
}

interface Line {
  key: string;
  last?: Spot | undefined;
  /** At or after the last spot that is open at a gateway. */
  lastOpen?: Spot | undefined;
  /** The number of the last request that may be ordered, which may have left the line. */
  lastExposed: number;
  /** The last that a request may be retried after. Until one is saved, only the first in line goes. */
  refusal?: HarborlineError | undefined;
}

interface Spot {
  line: Line;
  member: Member;
  number: number;
  prev?: Spot | undefined;
  next?: Spot | undefined;
}

export class Lines {
  readonly #lines = new Map<string, Line>();
  #lastNumber = 0;

  /** Puts a submission at the end of a line for each leg. */
  join({ chains, signers }: { chains: readonly string[]; signers: readonly string[] }, member: Member): Turn {
    const number = ++this.#lastNumber;
    const spots = chains.map((chain, i) => {
      const key = `${chain} ${signers[i]}`;
      const line = this.#lines.get(key) ?? { key, lastExposed: 0 };
      const spot: Spot = { line, member, number, prev: line.last };
      if (line.last) line.last.next = spot;
      else this.#lines.set(key, line);
      return (line.last = spot);
    });
    return new Turn(spots, this.#lines);
  }
}

/** A request's part in the lines. Once it has left them, nothing holds it back. */
export class Turn {
  constructor(
    private spots: Spot[],
    private readonly lines: Map<string, Line>,
  ) {}

  get isFirst(): boolean {
    return this.spots.every(({ prev }) => !prev);
  }

  /** The refusal that holds up the requests before this one. */
  get refusalAhead(): HarborlineError | undefined {
    return this.spots.find(({ prev, line }) => prev && line.refusal)?.line.refusal;
  }

  /** A later request may be ordered. */
  get isPassed(): boolean {
    return this.spots.some(({ line, number }) => line.lastExposed > number);
  }

  /** A later request is open at a gateway. */
  get mayBePassed(): boolean {
    return this.spots.some(({ line, number }) => {
      while (line.lastOpen?.member.openAt().length === 0) line.lastOpen = line.lastOpen.prev;
      return (line.lastOpen?.number ?? 0) > number;
    });
  }

  /** Those that have all the requests just before this one, the one that got them last first. */
  get leads(): Gateway[] {
    const [first = [], ...others] = this.spots.flatMap(({ prev }) => (prev ? [prev.member.openAt()] : []));
    return first.filter((gateway) => others.every((open) => open.includes(gateway))).reverse();
  }

  noteAttempt(): void {
    for (const spot of this.spots) {
      if ((spot.line.lastOpen?.number ?? 0) < spot.number) spot.line.lastOpen = spot;
      spot.next?.member.nudge();
    }
  }

  noteRefusal(refusal: HarborlineError): void {
    for (const { line } of this.spots) line.refusal = refusal;
  }

  noteExposure(): void {
    for (const { line, number } of this.spots) line.lastExposed = Math.max(line.lastExposed, number);
  }

  /** Is for a request that later ones need no longer wait for. */
  leave(saved = false): void {
    for (const spot of this.spots) {
      const { line, prev, next } = spot;
      if (prev) prev.next = next;
      if (next) next.prev = prev;
      else if (!(line.last = prev)) this.lines.delete(line.key);
      if (line.lastOpen === spot) line.lastOpen = prev;
      if (saved) line.refusal = undefined;
      next?.member.nudge();
    }
    this.spots = [];
  }
}
