// Chains enforce a sender's order, by the signed positions of lane.ts. Lines only keep honest traffic from being overtaken,
// so a mistake here costs an abort.
//
// A gateway saves one signer's submissions on a chain in the order in which its stream brings them. So the client keeps
// those that are not yet saved in a line, and gives a gateway none of them before the earlier ones. Each names those just
// before it, and the gateway sends it back unless those are saved or ahead of it. One that is passed all the same is not sent
// again: it would only abort, and use up its id.

import type { HarborlineError } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { Position } from "./lane.js";
import { keepsOut, type Times } from "./lasting.js";
import type { Body } from "./wire.js";

/**
 * The most of a line that is sent and not yet saved. A gateway refuses some of a longer burst and takes later ones, and
 * those that it has refused have then lost their place.
 */
const maxSent = 1024;

/** A request in a line. */
export interface Member {
  /** Those that have been given it, and have yet to answer. */
  openAt(): Gateway[];
  /** Its attempt at one of those. */
  attemptAt(gateway: Gateway): { tag?: number } | undefined;
  /** Says that the one before it has moved. */
  nudge(): void;
  /** Takes it out of its lines, since it could now be saved only after a later one. */
  giveWay(refusal: HarborlineError): void;
  /** Says that a later one whose position keeps it out has gone ahead on a chain, or is saved there. */
  notePassed(chain: string, isSaved: boolean): void;
}

interface Line {
  key: string;
  chain: string;
  first?: Spot | undefined;
  last?: Spot | undefined;
  /** At or after the last spot that is open at each gateway. */
  lastOpen: Map<Gateway, Spot | undefined>;
  /** How many of its requests have had an attempt. They are its first. */
  sent: number;
  /** The one after those, if it waits for room. */
  waiting?: Member | undefined;
  /** These number the last request that may be ordered, and the last that was saved. They may have left the line. */
  lastExposed: number;
  lastSaved: number;
  /** The last that may be retried and names no other chain. Until one is saved, only the first in line goes. */
  refusal?: HarborlineError | undefined;
}

interface Spot {
  line: Line;
  member: Member;
  /** The lines of all its legs. */
  lines: Line[];
  number: number;
  signed: (Position & Times) | undefined;
  isSent?: boolean;
  isKeptOut?: boolean;
  /** Its own last one, until its next attempt. */
  refusal?: HarborlineError | undefined;
  prev?: Spot | undefined;
  next?: Spot | undefined;
}

/** Reports whether an earlier request can never commit once a later one is saved. */
const passes = ({ signed: later }: Spot, { signed: earlier }: Spot) => !!later && !!earlier && keepsOut(later, earlier);

interface Joining {
  chains: readonly string[];
  signers: readonly string[];
  body?: Body;
}

export class Lines {
  readonly #lines = new Map<string, Line>();
  /** The spots that have left each line unsaved, and are not kept out there yet. */
  readonly #aside = new Map<string, Set<Spot>>();
  #lastNumber = 0;

  /** Puts a submission at the end of a line for each leg. */
  join({ chains, signers, body }: Joining, member: Member): Turn {
    const number = ++this.#lastNumber;
    const lines: Line[] = [];
    const spots = chains.map((chain, i) => {
      const key = `${chain} ${signers[i]}`;
      const line: Line = this.#lines.get(key) ?? {
        key,
        chain,
        lastOpen: new Map(),
        sent: 0,
        lastExposed: 0,
        lastSaved: 0,
      };
      const leg = body?.legs[i];
      const signed = leg && {
        lane: leg.lane ?? 0n,
        number: leg.number ?? 0,
        expiry: body.header.expiry,
        notBefore: body.header.notBefore,
      };
      const spot: Spot = { line, member, lines, number, signed, prev: line.last };
      lines.push(line);
      if (line.last) line.last.next = spot;
      else this.#lines.set(key, line);
      line.first ??= spot;
      return (line.last = spot);
    });
    return new Turn(spots, this.#lines, this.#aside);
  }
}

/** A request's part in the lines. */
export class Turn {
  /** The spots that it had before it gave way. */
  #former: Spot[] = [];

  constructor(
    private readonly spots: Spot[],
    private readonly lines: Map<string, Line>,
    private readonly aside: Map<string, Set<Spot>>,
  ) {}

  get isFirst(): boolean {
    return this.spots.every(({ prev }) => !prev);
  }

  /** It has given way, and some that joined before it are not saved yet. */
  get wouldPass(): boolean {
    return this.#former.some(({ line, number }) => (this.lines.get(line.key)?.first?.number ?? number) < number);
  }

  /** It has given way, and none is left in those lines. */
  get isAlone(): boolean {
    return !this.#former.some(({ line }) => this.lines.has(line.key));
  }

  /** The refusal that holds up the requests before this one. */
  get refusalAhead(): HarborlineError | undefined {
    return this.spots.find(({ prev, line }) => prev && line.refusal)?.line.refusal;
  }

  /** Grows whenever one of its lines moves on. */
  get progress(): number {
    return this.spots.reduce((sum, { line }) => sum + line.lastSaved, 0);
  }

  /** A later request may be ordered. */
  get isPassed(): boolean {
    return this.spots.some(({ line, number }) => line.lastExposed > number);
  }

  /** A later request is open at a gateway that does not have this one. */
  get mayBePassed(): boolean {
    return this.spots.some(({ line: { lastOpen }, member, number }) =>
      [...lastOpen].some(([gateway, last]) => {
        while (last && !last.member.openAt().includes(gateway)) last = last.prev;
        lastOpen.set(gateway, last);
        return (last?.number ?? 0) > number && !member.openAt().includes(gateway);
      }),
    );
  }

  /** Those that have all the requests just before this one, the one that got them last first. */
  get leads(): Gateway[] {
    const [first = [], ...others] = this.spots.flatMap(({ prev }) => (prev ? [prev.member.openAt()] : []));
    return first.filter((gateway) => others.every((open) => open.includes(gateway))).reverse();
  }

  /** The attempts at a gateway of the requests just before this one. */
  attemptsAhead(gateway: Gateway): { tag?: number }[] {
    return this.spots.flatMap(({ prev }) => prev?.member.attemptAt(gateway) ?? []);
  }

  /** Reports whether its lines have room for it. If one has none, it is nudged when a request leaves that. */
  seekRoom(): boolean {
    const full = this.spots.find(({ line, isSent }) => !isSent && line.sent >= maxSent);
    if (full) full.line.waiting = full.member;
    return !full;
  }

  /** Removes the requests just before this one that wait because of a chain which this one does not name. */
  clearWay(): void {
    for (const spot of this.spots) {
      while (spot.prev) {
        const { member, lines, refusal: own } = spot.prev;
        const [refusal] = lines.flatMap(({ chain, refusal = own }) =>
          refusal?.chain === chain && !spot.lines.some((line) => line.chain === chain) ? refusal : [],
        );
        if (!refusal || member.openAt().length > 0) break;
        if (passes(spot, spot.prev)) member.notePassed(spot.line.chain, false);
        member.giveWay(refusal);
      }
    }
  }

  nudgeNext(): void {
    for (const { next } of this.spots) next?.member.nudge();
  }

  noteAttempt(gateway: Gateway): void {
    for (const spot of this.spots) {
      const { lastOpen } = spot.line;
      if ((lastOpen.get(gateway)?.number ?? 0) < spot.number) lastOpen.set(gateway, spot);
      if (!spot.isSent) spot.line.sent++;
      spot.isSent = true;
      spot.refusal = undefined;
    }
    this.nudgeNext();
  }

  noteRefusal(refusal: HarborlineError): void {
    const named = this.spots.filter(({ line }) => line.chain === refusal.chain);
    for (const { line } of named.length > 0 ? named : this.spots) line.refusal = refusal;
    for (const spot of this.spots) spot.refusal = refusal;
    this.nudgeNext();
  }

  noteExposure(): void {
    for (const { line, number } of this.spots) line.lastExposed = Math.max(line.lastExposed, number);
  }

  /** Tells the earlier requests of its lines that it is in the log. */
  notePlace(): void {
    for (const spot of this.spots) {
      const tell = (earlier: Spot) => {
        if ((earlier.isKeptOut = passes(spot, earlier))) earlier.member.notePassed(spot.line.chain, true);
        return earlier.isKeptOut;
      };
      for (let earlier = spot.prev; earlier && !earlier.isKeptOut; earlier = earlier.prev) tell(earlier);
      for (const earlier of this.aside.get(spot.line.key) ?? []) if (tell(earlier)) this.#dropAside(earlier);
    }
  }

  /** Lets later ones pass. */
  stepAside(): void {
    const spots = [...this.spots];
    if (spots.length === 0) return;
    this.leave();
    this.#former = spots;
    for (const spot of spots)
      this.aside.set(spot.line.key, (this.aside.get(spot.line.key) ?? new Set<Spot>()).add(spot));
  }

  #dropAside(spot: Spot): void {
    const spots = this.aside.get(spot.line.key);
    if (spots?.delete(spot) && spots.size === 0) this.aside.delete(spot.line.key);
  }

  /** Is for a request that later ones need no longer wait for. */
  leave(saved = false): void {
    for (const spot of this.#former) this.#dropAside(spot);
    for (const spot of this.spots.splice(0)) {
      const { line, prev, next } = spot;
      if (prev) prev.next = next;
      else line.first = next;
      if (next) next.prev = prev;
      else if (!(line.last = prev)) this.lines.delete(line.key);
      for (const [gateway, last] of line.lastOpen) if (last === spot) line.lastOpen.set(gateway, prev);
      if (saved) {
        line.refusal = undefined;
        line.lastSaved = Math.max(line.lastSaved, spot.number);
      }
      if (spot.isSent) {
        line.sent--;
        line.waiting?.nudge();
        line.waiting = undefined;
      }
      next?.member.nudge();
    }
  }
}
