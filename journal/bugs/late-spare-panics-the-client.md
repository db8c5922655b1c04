# A spare that had lost could panic the Go client

A program on the Go client ended with a nil pointer in `fetchSections`. All nodes had been killed, some chains were replaying from empty disks, and the cores were starved.
So the client was proving many aborts from the log, and its calls took over a second, after which they get a spare.

A spare that loses is cancelled, but nobody waits for it. This one already had its reply, and went on to verify the further sections against their batches. Meanwhile the winner
had ended the reads, which clears those batches to free their pages. The call now keeps its own list of them.

The first idea was to have every call wait for its spares, which would rule out the whole kind. But a lookup's spare may read the log under a context that
outlasts it, so a lying gateway could then have held up an answer that was already verified. All other attempts were read instead. None uses anything that its caller changes afterwards, and
`unaryCall` now states that rule.

Tests in virtual time never met this, because there a cancelled attempt cannot be between its reply and its verdict. `TestASpareMayOutliveItsReadOfTheLog` holds attempts just there.
