// What the client hands back. Results and events are decoded JSON, in which an integer past 2^53 is a bigint.

/** Where a submission was ordered: its slot, and its batch's position in that slot. */
export interface Place {
  slot: number;
  batch: number;
}

export interface Reason {
  /**
   * One of committed, failed, timeout, lagging, conflict, busy, no_hold, state_full and overtaken, or for a bundle
   * disputed. One that a later release has added is cause_N.
   */
  cause: string;
  /** The application's stable error code, if the cause is failed. */
  code: string;
  detail: string;
}

/** Something that a committed call announced. */
export interface Event {
  name: string;
  data: unknown;
}

/** How a submission ended. An abort is an ending too, not an error. */
export interface Ending {
  id: string;
  /** It took effect on all its chains. Otherwise it did on none. */
  committed: boolean;
  place: Place;
  /** The slot in which it became final. */
  slot: number;
  reason: Reason;
  /** The chain that an abort is due to. */
  culprit: string | undefined;
}

/** An ending as one chain's executors signed it. */
export interface ChainOutcome extends Ending {
  chain: string;
  /** Its position in the chain's serial history within the slot. */
  index: number;
  /** The chain's time after the slot. The slots of release 0.1.0 have none. */
  time: Date | undefined;
  result: unknown;
  events: Event[];
}

/** An outcome as a chain's history has it. In the slots of release 0.1.0 it has no signer or method. */
export interface PastOutcome extends ChainOutcome {
  /** The account that the leg on this chain has acted for. Of an errand that commits, it is the party. */
  signer: string | undefined;
  method: string | undefined;
}

export interface Outcome extends Ending {
  /**
   * Each chain's own word, in order, with its state root after the slot. That is all zeros if the outcome was signed
   * ahead, as under a light load, but a read at that slot always has it. An abort lacks the chains that never got the
   * bundle, or for which the log spoke. If they disagree, the outcome's reason is the log's, or that of a chain that
   * blames itself. Failing both, its cause is disputed, with no culprit. The signer and method are those of the leg
   * that was sent, so a lookup has none.
   * So is the count of further calls, if there are any. The result is then a list.
   *
   * A commit has a leg for each chain. If that is fromLog, the chain gave no word and the log proves that it committed.
   * It then has no time, index, root, result or events, which a lookup gives once the chain is back.
   */
  legs: (ChainOutcome & { root: string; fromLog?: true; signer?: string; method?: string; furtherCalls?: number })[];
}

/** A leg that has run. Nobody vouches for it, and it may yet be rolled back. An integer past 2^53 is a string here. */
export interface ProvisionalLeg {
  chain: string;
  reason: Reason;
  result: unknown;
}

export interface Query {
  chain: string;
  name: string;
  /** As a leg's. */
  args?: unknown;
}

export interface Reading {
  chain: string;
  slot: number;
  /** The time that the query saw. */
  time: Date;
  root: string;
  /** Set, in place of a result, if the application refused the query. */
  reason: Reason | undefined;
  result: unknown;
}

/** The answer to a read. If it is final, all its readings are of one slot. */
export interface Snapshot {
  label: "final" | "provisional";
  /** If provisional, the lowest of the readings' slots. */
  slot: number;
  /** In the order of the queries. */
  readings: Reading[];
}

/** What a leg does when it runs alone. */
export interface TriedLeg {
  chain: string;
  /** The application's refusal, no_hold if its chain would deny it a hold, or empty. */
  code: string;
  detail: string;
  result: unknown;
  events: Event[];
  /** The tables in which it would hold keys, unless it is the deciding leg. */
  holds: string[];
  /** It wrote a key that does not have its account in it, so others' bundles may want that too. */
  shared?: boolean;
  fuel: number;
}

/** A submission's legs on the final state of one slot. It says nothing of waits, lag, or what is ordered meanwhile. */
export interface DryRun {
  slot: number;
  legs: TriedLeg[];
  /** The leg that would abort the submission. */
  failure: TriedLeg | undefined;
  /** With which the legs were tried. */
  messages: { from: string; to: string; data: Uint8Array }[];
  decider: string | null;
}

/** Every outcome that became final on a chain in the slots from..until, which may be none. */
export interface Span {
  chain: string;
  from: number;
  until: number;
  /** In the order of the chain's serial history. */
  outcomes: PastOutcome[];
  /** The cursor from which watch goes on. Store it together with what was made of the outcomes. */
  next: string;
}

/** Every outcome that was asked for, from a cursor to next. */
export interface Page {
  outcomes: PastOutcome[];
  /** The cursor from which to go on. With oldestFirst it also finds what comes after the last page. */
  next: string;
  /** The page stops short of the end of history. It may then be short, or even empty. */
  more: boolean;
  /** The newest slot that counts. */
  slot: number;
}

/** What one executor says of its chain. A slot that is not listed has the root of the last one before it. */
export interface Roots {
  /** It keeps the roots of the slots from since to head. */
  since: number;
  head: number;
  openLegs: number;
  roots: { slot: number; root: string }[];
}

/** One gateway's view of the network. */
export interface Status {
  ready: boolean;
  slot: number;
  /** Submissions that the gateway has accepted, and that are not final yet. */
  inFlight: number;
  chains: {
    name: string;
    lagSlots: number;
    lagging: boolean;
    shed: number;
    stateBytes: number;
    stateLimit: number;
    /** Set while the chain migrates its state, and so serves no calls. The counts are of the step's entries. */
    migration?: { since: number; step: number; visited: number; left: number };
  }[];
  nodes: { name: string; answering: boolean }[];
}
