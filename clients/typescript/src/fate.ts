// Only this file tells a caller refused. One who is told so signs the calls anew, so it is said only of an id that
// exists nowhere else, or of an ending that is proven.

import { HarborlineError } from "./errors.js";

/** Completes the error of a call none of whose attempts was taken, as far as gateways say. */
export function turnedAway(error: HarborlineError, submission?: { copies: number; calls?: number }): HarborlineError {
  const abroad = submission !== undefined && (submission.copies > 0 || (submission.calls ?? 0) > 1);
  return Object.assign(error, { refused: submission !== undefined && !abroad, declined: abroad });
}

interface Fixings {
  expiry?: unknown;
  salt?: unknown;
}

/** Reports whether a draft fixes its id, which an earlier build may therefore have given. */
export const isRepeatable = ({ expiry, salt }: Fixings): boolean => Boolean(expiry) && Boolean(salt);

/** Completes the error of a draft that has not become a submission. */
export function unbuilt(error: unknown, draft: Fixings | undefined): unknown {
  if (error instanceof HarborlineError) error.refused = !isRepeatable(draft ?? {});
  return error;
}

/** Hides the code and the flags of an error that the caller has ended a call with: they are another call's. */
export function borrowed<E>(error: E): E | HarborlineError {
  if (!(error instanceof HarborlineError)) return error;
  return new HarborlineError("outcome_unknown", `its caller ended the call with "${error.message}"`, { cause: error });
}

const proven = (code: string, message: string) => Object.assign(new HarborlineError(code, message), { refused: true });

/** These are for endings that have been verified. */
export const expired = (): HarborlineError => proven("expired", "the submission has expired without taking effect");
export const aborted = (): HarborlineError =>
  proven("aborted", "the submission has aborted, and its chains do not all name one place");
