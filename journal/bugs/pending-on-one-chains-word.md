# One chain made `lookup` say pending of any id, and a gateway wrote to the terminal

**Found by** a test of the guards; the text, by a review.

**How it showed.** A chain that called every id open made `lookup` of an id that was never sent say `pending`. `fetch` took the
first chain's place and tried no other. `status` printed a gateway's reason for refusing with its control characters, and an
error kept a gateway's line ends, so that its text could pass for the command's own advice.

**Cause.** "Open" is not signed, and nothing checked it. The command line escapes an error but for line ends, which its own
hints need.

**Fix.** Go's `Lookup` says `pending` only if the section at the claimed place holds the id. It checks within the attempt, so a
gateway that invents a place cannot outweigh an honest one. `fetch` goes on to the next chain that claims the id. The text of a
client's `Error` is one line, and `status` escapes what a gateway says.

**Rejected.** Ignoring `pending` in a search of all chains, which would deny an id that is in flight. Leaving TypeScript as it
was, since its `lookup` asks only chains that the caller names: a gateway could still say `pending` for one. It makes the same check.

**Cost.** A lookup of a pending id fetches one section, and says `unavailable` if storage cannot give it.

**Tests.** `TestPendingNeedsAPlaceThatHoldsTheID`, `TestAGatewaysTextStaysOnItsLine`, and "pending needs a place that holds the id" in TypeScript.
