// The stream's two kinds of message, field for field as in the Go package internal/process/api/frame.

import { bool, bytes, type Codec, type Decoded, list, marked, struct, text, uint, uint32 } from "../codec.js";
import { maxReplyBytes } from "../platform/platform.js";
import * as wire from "../wire.js";

export const protocol = "harborline.v1";
export const maxItems = 4096;
export const maxQuestions = 16_384;
export const maxRequestBytes = 2 << 20;
const maxReplyItems = 1 << 16;

export const modes = { final: 0, atLeast: 1, exactly: 2, provisional: 3 };

const question = struct({ chain: uint32, query: text(maxRequestBytes), args: bytes(maxRequestBytes) });
const submit = struct({ tag: uint, provisional: bool, resent: bool, submission: bytes(maxRequestBytes) });
const read = struct({ tag: uint, mode: uint, slot: uint, questions: list(question, maxQuestions) });
const watch = struct({
  tag: uint,
  chain: uint32,
  cursor: text(128),
  page: uint32,
  filter: wire.filter,
  credit: uint32,
});
const [watchMark, registryMark, linesMark] = [1, 2, 4];
/** The marked parts of a frame may be left out. */
type Frame<T, Marked extends keyof T> = Omit<T, Marked> & Partial<Pick<T, Marked>>;
const wholeRequest = struct({
  ping: uint,
  submits: list(submit, maxItems),
  reads: list(read, maxItems),
  cancels: list(uint, maxItems),
  watching: marked(
    watchMark,
    struct({ watches: list(watch, maxItems), credits: list(struct({ tag: uint, bytes: uint32 }), maxItems) }),
  ),
  wantsRegistry: marked(registryMark, struct({})),
  follows: marked(linesMark, list(list(uint, wire.maxLegs), maxItems)),
});
export type Request = Frame<Decoded<typeof wholeRequest>, "watching" | "wantsRegistry" | "follows">;
export const request: Codec<Request> = wholeRequest;
export type Watch = Omit<Decoded<typeof watch>, "tag">;
export type Read = Omit<Decoded<typeof read>, "tag">;

const tags = list(uint, maxReplyItems);
const refusal = struct({ code: text(64), message: text(1 << 16), chain: text(64), retryAfterMs: uint32 });
export type Refusal = Decoded<typeof refusal>;

const timing = struct({
  accepted: uint32,
  sealed: uint32,
  certified: uint32,
  saved: uint32,
  provisional: uint32,
  final: uint32,
});

const ending = struct({
  tag: uint,
  timing: uint32,
  outcomes: list(struct({ group: uint32, position: uint32 }), wire.maxLegs),
  absences: list(bytes(maxReplyBytes), wire.maxLegs),
  logProofs: list(struct({ chain: uint32, copy: wire.place, until: uint }), wire.maxLegs),
});

const span = struct({
  tag: uint,
  until: uint,
  nextPage: uint32,
  signedSpan: bytes(1 << 16),
  data: bytes(maxReplyBytes),
});
export type Span = Decoded<typeof span>;
/** What a span takes of its watch's credit. */
export const weightOf = ({ data }: { data: Uint8Array }): number => 1024 + data.length;

const wholeReply = struct({
  changes: uint32,
  pong: uint,
  finalHeader: bytes(maxReplyBytes),
  saved: list(struct({ place: wire.place, tags }), maxReplyItems),
  provisional: list(struct({ tag: uint, chain: uint32, reason: wire.reason, result: wire.result }), maxReplyItems),
  groups: list(wire.group, maxReplyItems),
  timings: list(timing, maxReplyItems),
  endings: list(ending, maxReplyItems),
  answers: list(struct({ tag: uint, readings: list(bytes(maxReplyBytes, 32), maxQuestions) }), maxReplyItems),
  refused: list(struct({ refusal, tags }), maxReplyItems),
  end: list(refusal, 1), // an option is coded like a list of at most one
  spans: marked(watchMark, list(span, maxReplyItems)),
  registry: marked(registryMark, bytes(maxReplyBytes, 1)),
  lines: marked(linesMark, struct({ waiting: tags, outOfTurn: tags })),
});
export type Reply = Frame<Decoded<typeof wholeReply>, "spans" | "registry" | "lines">;
export const reply: Codec<Reply> = wholeReply;
