# TypeScript said `refused` of a payment that committed, through a signal or a callback

**Found by** a test of the clients, on processes. A program sent four payments with one `AbortController`, and stopped at the first failure with `controller.abort(error)`. The fourth met
`buffer_full`. The other three, already sent, rejected with that same error, whose `refused` says that signing anew is safe. It paid 200 for 100. An `onSaved` that threw an error of `build` did the same.

**Cause.** A signal's reason and a callback's error passed through as they were. An error's flags speak of one submission, and nothing kept them from ending another's call.
Go returns `ctx.Err()`, never the cause, and has no such route.

**Fix.** If a call is ended by its caller with a `HarborlineError`, it rejects with `outcome_unknown`, and has that error as its `cause`. Other reasons pass through as before.

We found the same mistake once more by reading. An error with `ECONNREFUSED` was taken to mean that the submission never left, even if a callback threw it after the gateway had answered.
A later call could then say `refused`. A submission that a gateway has spoken of now counts as sent, whatever ends the attempt.

**What lost.** Doing so only in `submit` and `save`, as we first did: a test of that fix had lookups of committed ids reject with another lookup's `not_found`. Copying the error without its flags: its code may be `expired`, and programs act on that too.

**Cost.** A program that compares the rejection with such a reason must look at `cause`.

**Test.** "a signal or a callback brings no other submission's fate" in `once.test.ts` fails without either part.
