# Positions that were taken early failed payments on a healthy network

**Found by** a test of programs that follow the manual of 0.4.0. Offers for a co-signer, bytes that were given away, and outside signatures that were sent through `Via`,
a program's own transport, two clients, or in another order, ended as `overtaken` or `out_of_order`. In Go, a `SignWith` function that read `Bytes` hung its signer's calls.
TypeScript refused a further call that named its leg's default signer.

**Cause.** [One lane for all open calls](one-signer-in-several-lanes.md) supposed that whatever is signed is sent next, in that order, by one client. Go asked a device again with locks held.

**Fix.** An early position borrows its lane again, and later calls take another. So that a dismissed prompt still costs no order, a call in a new lane leaves only once those
that it should follow are saved. If one of those is given up, all later calls must be in its lane, as before. Go asks a device again only then, and holds no lock.
`SignAt` counts the expiries of calls that are not sent yet.

| rejected | why |
|---|---|
| Equal numbers for open prompts | The next call but one still overtakes them |
| A wait at every change of lanes | A batch that was signed ahead would send one call for each slot |

**Cost.** A change of lanes waits for a save. Outside signatures that are all made before the first is sent have no order while they are pursued, as in 0.4.0. Nor have
parsed copies that overlap. Go again sends stored bytes that have no position as they are, so those can run late. [A later fix](calls-outside-the-order.md) covers all three.

**Tests.** The end of `client/order_test.go`, `line.test.ts` and `draft.test.ts`.
