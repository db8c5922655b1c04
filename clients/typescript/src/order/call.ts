import type { Line } from "./line.js";
import { isSame, type Life, type Position, Tally } from "./position.js";

/** Where a call stands. The calls in the first three states make up the queues of their lines. */
export type State =
  | "waiting" // it has not left
  | "signing" // it keeps its turn while it is signed again
  | "sent" // it may be with a gateway, and its client pursues it
  | "aside" // it is pursued too, but later calls do not wait for it
  | "claimed" // it is saved, by a gateway's word
  | "proven" // it is in the log, so it cannot come after a later call
  | "abandoned" // it has ended without an outcome, and may still be ordered
  | "abandonedClaimed" // it has too, but may be in the log, which has yet to be checked: a gateway has said so, or it is stored
  | "ended"; // it cannot run late

/** How a leg can get another position. */
export type Way =
  | "unordered" // it needs none, and only takes its turn in the queue
  | "key" // the client signs it
  | "device" // a function that the client can call signs it
  | "prompt" // the program can ask its signer again
  | "fixed"; // it cannot

/** Names a line. */
export interface LineKey {
  readonly signer: string;
  readonly chain: string;
}

export interface Part extends LineKey {
  way: Way;
  at: Position;
  /** A higher number of its lane may be in the log, by what the client knows from outside the Book. */
  passed?: boolean;
}

/** One sending of a submission. Its client attaches a C to it, and a Q to the queue of each line. */
export class Call<C, Q> {
  readonly legs: Leg<C, Q>[];
  /** Only a Book changes these two. The twin is the call of the same id that joined before it. */
  state: State = "waiting";
  twin: Call<C, Q> | undefined;
  /**
   * Its positions came in bytes. They may have been sent before, and their lane may have gone on since. So the log is asked for
   * its id before it is refused, and before a key follows it into that lane. Its client sets this before it joins.
   */
  isStored = false;
  /** The log was asked for it while it waited, and has not shown it. */
  isAbsent = false;
  /** For one without a position. */
  standsIn = false;

  constructor(
    readonly id: string,
    readonly life: Life,
    parts: Part[],
    readonly owner: C,
    /** A call that is made before this one's end is not a later one. */
    readonly isAwaited = false,
  ) {
    this.legs = parts.map((part) => new Leg(this, part));
  }

  get isUnsent(): boolean {
    return this.state === "waiting" || this.state === "signing";
  }

  /** Later calls line up behind it. */
  get isQueued(): boolean {
    return this.isUnsent || this.state === "sent";
  }

  get isAbandoned(): boolean {
    return this.state === "abandoned" || this.state === "abandonedClaimed";
  }

  get isClaimed(): boolean {
    return this.state === "claimed" || this.state === "abandonedClaimed";
  }

  get isInDoubt(): boolean {
    return this.isStored && this.state === "abandonedClaimed";
  }

  get isOrdered(): boolean {
    return this.legs.some(({ way }) => way !== "unordered");
  }

  /** It can run after some later calls, though it was not marked as unordered. */
  get isUnprotected(): boolean {
    return this.legs.some(({ way, at }) => way !== "unordered" && !at.lane);
  }
}

/** A call's part on one chain, and its entry in that line. */
export class Leg<C, Q> implements Part {
  readonly signer: string;
  readonly chain: string;
  /** Of its line. */
  readonly name: string;
  way: Way;
  at: Position;
  passed: boolean;

  line: Line<C, Q> | undefined;
  prev: Leg<C, Q> | undefined;
  next: Leg<C, Q> | undefined;
  /** The highest rank of its lane that had left when its line turned to another, while it waited. */
  floor = 0;
  /** From when it leaves until it cannot run late. Later calls must then keep it out or wait. */
  isOpen = false;
  /** It kept out all awaited calls that were abandoned when it joined. Those that follow have no order with it. */
  isClear = false;
  /** It has waited behind a call without a position, which was then abandoned. */
  isStranded = false;
  /** It repeats a sending that can no longer run late, and that the Book has forgotten while it waited. */
  isSpent = false;
  /** Its chain was asked for its abandoned call, and has not shown it. */
  isAbsent = false;

  constructor(
    readonly call: Call<C, Q>,
    part: Part,
  ) {
    this.signer = part.signer;
    this.chain = part.chain;
    this.name = nameOf(part);
    this.way = part.way;
    this.at = part.at;
    this.passed = part.passed ?? false;
  }

  get isInDoubt(): boolean {
    return this.call.isInDoubt && !this.isAbsent;
  }

  /** It cannot be given a position, and has no other loose call to follow. To refuse it would lock its signer out. */
  get passesStandIn(): boolean {
    const { line, way, at } = this;
    const isOnlyLoose = line?.hasStandIn && line.loose.count + line.looseAwaited.count === 1;
    return Boolean(isOnlyLoose) && (way === "fixed" || (way === "prompt" && !at.lane));
  }

  /** The leg just before a queued one in its queue. */
  get before(): Leg<C, Q> | undefined {
    return this === this.line?.head ? undefined : this.prev;
  }

  /** Reports whether an earlier leg of the same line can never commit once this one is in the log. */
  keepsOut({ at, call }: Leg<C, Q>): boolean {
    if (!at.lane || at.lane !== this.at.lane || call.id === this.call.id) return false;
    return new Tally().add(at, call.life.expiry).areKeptOutBy(this.at, this.call.life);
  }

  /** Returns the leg of an earlier sending that this one only repeats, from a call and its twins. */
  original(twins: Call<C, Q> | undefined): Leg<C, Q> | undefined {
    for (let twin = twins; twin; twin = twin.twin) {
      const leg = this.twinIn(twin);
      if (leg && !twin.isUnsent) return leg;
    }
    return undefined;
  }

  /** The ordered leg that another call of the same id has in this line and at this position. */
  twinIn({ legs }: Call<C, Q>): Leg<C, Q> | undefined {
    return legs.find(({ name, way, at }) => name === this.name && way !== "unordered" && isSame(at, this.at));
  }
}

export const nameOf = ({ signer, chain }: LineKey): string => `${chain} ${signer}`;
