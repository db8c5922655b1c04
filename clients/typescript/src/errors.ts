import { ConnectError } from "@connectrpc/connect";

import { RefusalSchema } from "./gen/harborline/v1/gateway_pb.js";

/** The network was recovered from a disaster, and may have lost slots that come before a cursor. */
export interface Rollback {
  /** The last slot that is as it was. Undo all that came from later slots. */
  kept: number;
  /** The cursor from which to go on after that. */
  cursor: string;
}

interface Facts {
  rollback?: Rollback;
  retryAfterMs?: number;
  chain?: string;
  cause?: unknown;
}

/**
 * Every error of the client, but for the reason of an AbortSignal and what a callback throws. If that is one of these,
 * any call but watch ends with outcome_unknown, and has it as the cause.
 */
export class HarborlineError extends Error {
  override readonly name = "HarborlineError";
  /** Positive if the same request may succeed later. */
  readonly retryAfterMs: number;
  /** The chain that the error is due to, if any. */
  readonly chain: string | undefined;
  /** Is set if the code is rolled_back. */
  readonly rollback: Rollback | undefined;
  /**
   * The submission cannot take effect, so signing its calls anew is safe: it never left this process, or its expiry is
   * proven. Otherwise submit the same one again. It means nothing for a read.
   */
  refused = false;
  /**
   * No gateway took the submission in this call, by their own word. That has no proof: a gateway that lies, or anyone
   * else who has the bytes, can have it ordered until it expires. It is never set with refused.
   */
  declined = false;
  /**
   * The submission has a signature without a position, and a gateway may have kept it. So it can still run, also after
   * its signer's later calls. Submit it again until it has an outcome, if those must follow it.
   */
  unordered = false;
  /** @internal It ended a whole stream, so it says nothing of the other gateways. */
  ofStream = false;
  /** @internal A later call of its signer is saved, and keeps it from committing at its position. */
  isKeptOut = false;

  constructor(
    /** A gateway's stable code, or expired, aborted, forfeited, would_abort, pending, unverified, outdated, rolled_back, out_of_order, timeout or buffer_full. */
    readonly code: string,
    message: string,
    facts: Facts = {},
  ) {
    super(message.startsWith(code) ? message : `${code}: ${message}`, "cause" in facts ? { cause: facts.cause } : {});
    this.retryAfterMs = facts.retryAfterMs ?? 0;
    this.rollback = facts.rollback;
    this.chain = facts.chain === "" ? undefined : facts.chain;
  }

  get retryable(): boolean {
    return this.retryAfterMs > 0;
  }
}

/** Ends an attempt whose request never left this process. */
export class Unsent extends HarborlineError {
  override declined = true;
}

/** Ends an attempt that a gateway has sent back, since it had refused an earlier submission of the same signer. */
export class OutOfTurn extends HarborlineError {
  constructor() {
    super("overloaded", "an earlier submission of its signer was refused");
  }
}

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export const outdated = (): HarborlineError =>
  new HarborlineError("outdated", "this client is too old for the network: install a newer release");

/** Blames a gateway for an answer, unless it is proven that this client is too old to judge it. */
export const unverified = (url: string, cause: unknown): HarborlineError =>
  cause instanceof HarborlineError && cause.code === "outdated"
    ? cause
    : new HarborlineError("unverified", `the answer of ${url} does not hold: ${messageOf(cause)}`, { cause });

/** Runs a step that fails only on a caller's bad input. */
export function checkingInput<T>(step: () => T): T {
  try {
    return step();
  } catch (error) {
    throw error instanceof HarborlineError
      ? error
      : new HarborlineError("malformed", messageOf(error), { cause: error });
  }
}

const ownFindings = [
  "expired",
  "aborted",
  "outdated",
  "would_abort",
  "forfeited",
  "buffer_full",
  "out_of_order",
  "timeout",
  "closed",
  "rolled_back",
];

/** Converts a gateway's refusal, which cannot have the code of one of the client's own findings. */
export function fromRefusal(code: string, message: string, facts: Facts): HarborlineError {
  return ownFindings.includes(code)
    ? new HarborlineError("unverified", `a gateway says "${code}", and gives no proof`)
    : new HarborlineError(code, message, facts);
}

/** Converts an attempt's error. Its declined says that this attempt left nothing to be ordered, if the gateway is honest. */
export function fromAttempt(error: unknown): HarborlineError {
  if (error instanceof HarborlineError) return error;
  const [refusal] = ConnectError.from(error).findDetails(RefusalSchema);
  const converted = refusal
    ? fromRefusal(refusal.code, refusal.message, { retryAfterMs: refusal.retryAfterMs, chain: refusal.chain })
    : new HarborlineError("unavailable", `no gateway answers: ${messageOf(error)}`, { retryAfterMs: 20, cause: error });
  converted.declined = refusal !== undefined && refusal.code !== "outcome_unknown";
  return converted;
}

/** Only Node tells this apart from a call whose connection broke. */
export function neverConnected(error: unknown): boolean {
  return error instanceof Error && (("code" in error && error.code === "ECONNREFUSED") || neverConnected(error.cause));
}

/** Refuses any other field, which would be dropped. Types allow further fields wherever a value is no literal. */
export function checkKnown(what: string, given: object, fields: string[]): void {
  for (const [field, value] of Object.entries(given)) {
    if (value !== undefined && !fields.includes(field))
      throw new HarborlineError("malformed", `${what} cannot have its own "${field}"`);
  }
}

export function must(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
