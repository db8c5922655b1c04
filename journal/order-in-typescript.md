# A sender's order in TypeScript

**The problem.** The TypeScript client tracked a call in four places: its lines, the calls set aside, the strays, and the series that lent their lanes to one another.
An honest decline could stop a signer for minutes, and three tests were expected failures. A seeded test that mixes four ways to sign, bundles and declines showed more: the client refused a call whose key it held.

**The choice.** `src/order` is a port of Go's package `order`, and both run `clients/order.json`. Around it, `sending.ts` is one call, `signing.ts` says who signs each leg, and `turn.ts` has the queues.
The port keeps awaited calls and devices, which this client never makes, so that the two cores stay the same.

| question | answer | what lost |
|---|---|---|
| What if a submission is signed again while a call still sends it? | Each call holds its own `Copy` of the bytes | Forbidding that would refuse a second `submit`, which the manual calls always safe |
| When is a parsed signature checked? | Before the call joins its lines, and for Ed25519 on another thread | At its end, as before, forged bytes could set a line's highest number meanwhile |
| Does `verifySaved: false` leave a call open? | No, since the program has chosen to believe. Later numbers of its lane still outlast it | Keeping each until its expiry takes memory for two minutes of traffic, and makes a wallet wait for a reading of the log |
| How do calls keep their order through a program's own transport? | They share a lane, and each waits for a gateway's word on the one before it | A lane for each needed a proof from the log between any two |

The losers in the first three rows were reasoned, and not built.

**What it did not gain.** The source is about 750 lines longer. Part of that is the core's cases for Go, and part is a position for each leg, without which two declines in different lanes lock a bundle out.

**Speed** is no worse. These are three alternating runs in Node with 512 calls in flight, on four cores of an overloaded machine, so small differences mean nothing.

| processor time for a call | before | after |
|---|---|---|
| one leg | 449, 463, 469 µs | 400, 422, 446 µs |
| a bundle | 608, 619, 637 µs | 531, 587, 609 µs |

**Wrong guesses.** Three tests gave a call up with a signal that had already ended. Such a call now never joins a line, so sending it later is a first sending, and commits. They now end it after its first attempt begins.
The new seeded test failed at 2 of 1,200 seeds at first. In both, the earlier call was in the log as `overtaken`, which the test had taken for a call that could still run.

**A signal** rejects a call with the program's own reason. That object now gets the flag `unordered` too, since an error of ours in its place would break programs that look for an `AbortError`.
