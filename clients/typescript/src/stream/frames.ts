// The stream's two kinds of message, field for field as in the Go package internal/api/frame.

import { bool, bytes, type Decoded, list, struct, text, uint, uint32 } from "../codec.js";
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
export const request = struct({
  ping: uint,
  submits: list(submit, maxItems),
  reads: list(read, maxItems),
  cancels: list(uint, maxItems),
});
export type Request = Decoded<typeof request>;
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

export const reply = struct({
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
});
export type Reply = Decoded<typeof reply>;
