// The record: what clients sent and what the network said, one JSON line each. The checks see nothing else.
// Times are milliseconds on the checker's own monotonic clock.
import { createReadStream, createWriteStream, type WriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { finished } from "node:stream/promises";

export const VERSION = 5;

export type App = "payments" | "points" | "exchange" | "cards" | "guest";
export interface Chain {
  id: number;
  name: string;
  app: App;
  contended: boolean;
}
export interface Setup {
  version: number;
  seed: string;
  chains: Chain[];
  accounts: string[];
  balance: number;
  deadline: number;
  reportAge: number;
  patience: number;
  heartbeat: number;
  /** The checker started the nodes itself. */
  local: boolean;
  /** The faults and settings that were asked for. */
  asked: string[];
}

export interface Leg {
  chain: string;
  method: string;
  args: object;
  signer: string;
  /** The one that the signer acts for, if that is not its own. */
  account?: string;
  /** Further calls. They have no flows. */
  then?: { method: string; args: object }[];
}
export interface Draft {
  legs: Leg[];
  messages: { from: string; to: string; data: object }[];
  amounts?: { name: string; setter: string; min: number; max: number }[];
  decider: string | null;
}
export interface Sent extends Draft {
  id: string;
  /** Of its bytes. */
  digest: string;
  /** Its expiry had passed long before it was signed. */
  stale?: boolean;
  /** Its length without a memo, and when it expires. */
  size: number;
  expiry: number;
  /** It was sent after the last fault, through this gateway alone, and nothing stands in its way. */
  probe?: number;
  /** Names the client library that numbered it. Those of one sender are recorded in the order of sending. */
  sender?: string;
  /** The rate of its pass, if that is scarce. All such submissions have one signer and one chain. */
  pass?: { calls: number; periodSeconds: number };
  /** It was sent beside a chain that misbehaves, and has nothing to do with that. */
  bystander?: boolean;
}

export interface Place {
  slot: number;
  batch: number;
}
export interface Outcome {
  id: string;
  chain: string;
  place: Place;
  slot: number;
  cause: string;
  code?: string;
  /** Only of a conflict. */
  detail?: string;
  culprit?: string;
  result?: unknown;
  events?: unknown[];
  /** Only in a history. */
  call?: { signer: string; method: string };
}
export interface Stage {
  at: number;
  id: string;
  stage: "saved" | "provisional" | "final" | "expired";
  place: Place;
  outcomes: Outcome[];
  /** How a final one says that the whole submission ended. */
  cause?: string;
  culprit?: string;
  /** Of the chains that signed no outcome, how many signed an absence, and the ids of those for which the log spoke. */
  absences?: number;
  byLog?: number[];
  /** One of its outcomes was signed before its slot was final. */
  ahead?: boolean;
}

/** Without a code it is no refusal but a lost connection, which says nothing. */
export interface Failure {
  code?: string;
  status?: string;
  message: string;
  retryAfter?: boolean;
  chain?: string;
  /** The error's detail has the same code and advice as its headers. */
  detailAgrees?: boolean;
}
interface Call {
  gateway: number;
  start: number;
  error?: Failure;
}
export interface Attempt extends Call {
  id: string;
  /** The bytes were spoilt on purpose, and this is the refusal that they deserve. */
  flaw?: string;
  stages: Stage[];
  /** When a Stream gave a final outcome, which is no stage here because it is not readable. */
  finalAt?: number;
}
/** One use of the method Stream. */
export interface Tags {
  /** The gateway ended it, without an error. */
  whole: boolean;
  tags: { id: string; ends: string[] }[];
}
export interface Lookup extends Call {
  id: string;
  chain: string;
  stage?: Stage;
}
export interface Fetch extends Call {
  id: string;
  place: Place;
  when: "at once" | "storage down" | "end";
  digest?: string;
}

export interface Query {
  chain: string;
  name: string;
  args: object;
}
export interface Read extends Call {
  queries: Query[];
  want: { provisional?: boolean; atLeastSlot?: number; exactlySlot?: number };
  answer?: {
    label: string;
    slot: number;
    readings: { chain: string; slot: number; time: number; root: string; code?: string; result?: unknown }[];
  };
}
/** Every page of every chain's audit query, at one slot. */
export interface Books {
  slot: number;
  pages: { chain: string; value: number | string; locked: number; net?: number[] }[];
}
export interface Trial extends Draft {
  slot: number;
  /** Each leg's refusal, or empty. */
  codes: string[];
}

export interface Span {
  /** The live observer follows the run. The late one asks for the history again after the last fault. */
  observer: "live" | "late";
  chain: string;
  at: number;
  asked: number;
  from: number;
  until: number;
  outcomes: Outcome[];
}
/** One executor's changes of root in the slots from..until. */
export interface Roots {
  chain: string;
  executor: number;
  from: number;
  until: number;
  roots: [slot: number, root: string][];
}
/** A gateway's view. A gateway that does not answer is itself among the silent. */
export interface Status {
  at: number;
  slot: number;
  silent: string[];
}
/** What the client library made of one gateway's proofs. */
export interface Proof {
  of: string;
  rejected?: string;
}
/** Pages of a history, each from the cursor of the last. */
export interface Walk {
  chain: string;
  account?: string;
  from?: number;
  oldestFirst: boolean;
  limit: number;
  pages: { slot: number; more: boolean; ids: string[] }[];
}
/** What one call of the client library returned. */
export interface Belief {
  call: "submit" | "resend" | "lookup" | "read" | "history" | "watch";
  id?: string;
  chain?: string;
  /** Its only gateway was the liar, in this mood, and whether that gave a false answer. */
  lie?: string;
  lied?: boolean;
  /** The library was Go's. */
  go?: boolean;
  /** The liar had retired keys for all the chain's seats. */
  retired?: boolean;
  /** The slot of an outcome that this client had verified before. */
  knew?: number;
  ending?: {
    id: string;
    as: "committed" | "aborted" | "expired";
    slot?: number;
    /** A leg for which the log spoke claims no result. */
    results?: { chain: string; result?: unknown; fromLog?: boolean }[];
  };
  readings?: { query: Query; slot: number; result: unknown }[];
  span?: { chain: string; from: number; until: number; ids: string[] };
  walk?: Walk;
  error?: Failure;
}

/** An event about an errand, in a chain's history. */
export interface ErrandEvent {
  chain: string;
  name: string;
  id: string;
  /** The call that emitted it, and its slot and time. */
  by: string;
  slot: number;
  time: number;
}
/** A call that was to place an errand, and what its payee has at the end. */
export interface Wage {
  placedBy: string;
  payee: string;
  amount: number;
  balance: number;
}

export interface Fault {
  name: string;
  action: string;
  nodes: string[];
  /** What the manual says of the time from start to end, in which all the nodes were down. */
  expect: "progress" | "no saves" | "dead chains" | "nothing";
  chains?: string[];
  /** The chains' bytes a second. */
  quota?: number;
  /** By how many bytes the guest's state could grow. */
  room?: number;
  /** The first slot of the guest's version 2. */
  versionSlot?: number;
  /** What the manual says of the operator's commands, and whether it was so. */
  claims?: Record<string, boolean>;
  start: number;
  end: number;
  startSlot: number;
  endSlot: number;
  /** How many of the slots past a dead chain's deadline went by while the machine starved the checker. */
  missedSlots?: number;
  /** Observations which show that it took hold. */
  evidence: Record<string, boolean>;
  /** Nodes that were not ready long after it ended. */
  unready: string[];
}
/** A process that ended, or should have, without the checker's doing. */
export interface Exit {
  node: string;
  retired: boolean;
  status: string;
  keptKey: boolean;
}
export interface Audit {
  exit: number;
  batches: number;
  output: string;
}

export interface Entries {
  setup: Setup;
  sent: Sent;
  attempt: Attempt;
  tags: Tags;
  lookup: Lookup;
  fetch: Fetch;
  read: Read;
  books: Books;
  trial: Trial;
  span: Span;
  roots: Roots;
  status: Status;
  proof: Proof;
  belief: Belief;
  errand: ErrandEvent;
  wage: Wage;
  fault: Fault;
  exit: Exit;
  audit: Audit;
  /** The slot that every chain's history must reach. */
  end: { slot: number };
}
export type Recording = { [Kind in keyof Entries]: Entries[Kind][] };

export const now = (): number => Math.round(performance.now() * 1000) / 1000;

export class Recorder {
  readonly #file: WriteStream;

  constructor(path: string) {
    this.#file = createWriteStream(path, { flags: "wx" });
  }

  add<Kind extends keyof Entries>(kind: Kind, entry: Entries[Kind]): void {
    if (!this.#file.writableEnded) this.#file.write(JSON.stringify([kind, entry]) + "\n");
  }

  close(): Promise<void> {
    return finished(this.#file.end());
  }
}

export async function load(path: string): Promise<Recording> {
  // prettier-ignore
  const recording: Recording = {
    setup: [], sent: [], attempt: [], tags: [], lookup: [], fetch: [], read: [], books: [], trial: [],
    span: [], roots: [], status: [], proof: [], belief: [], errand: [], wage: [], fault: [], exit: [], audit: [], end: [],
  };
  for await (const line of createInterface({ input: createReadStream(path) })) {
    const [kind, entry] = JSON.parse(line) as [keyof Entries, unknown];
    (recording[kind] as unknown[]).push(entry);
  }
  if (recording.setup[0]?.version !== VERSION) throw new Error(`${path} is no record of version ${VERSION}`);
  return recording;
}
