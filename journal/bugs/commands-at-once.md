# A command ran after a later one that was started beside it

**Found by** a review of [the calls outside a sender's order](calls-outside-the-order.md). A `call` waits at a frozen gateway, or is suspended. A second one for the same key commits, and then the first does.

**Cause.** A command held its signer's lane file until it ended. Any that found the file locked took a new lane, where it kept nothing out. Nor was it noted there, so if it
ended without an outcome, it could run after all later commands too.

**Fix.** The file is locked only to take a position, and lists the open submissions. So all commands share the lane, and the chain enforces their order. To cause no abort, each waits until the earlier
ones on its chains are saved. Each of those holds a lock of its own until then, which the system frees if it is killed. A bundle locks all its signers' files in one order, so no two wait for each other.

| option that lost | why |
|---|---|
| Wait for one lock that is held until the outcome | A suspended command would stop its signer for good, and a dead chain would hold up the others |
| Share the lane, and do not wait | Processes race to the gateway, so honest calls would abort as `overtaken` |
| Wait only for the command just before | That one may be interrupted while it waits itself |
| Send anyway at the timeout | All of a queue would race. They now end unsent, with exit code 4 |

**Cost.** A signer's commands on one chain are saved one at a time. A suspended command holds up the later ones there for a minute, by default. A command of release 0.4.0
does not wait, so it can overtake a newer one that runs beside it.

**Tests.** `TestACommandFollowsOneThatStillRuns`, which was expected to fail, and `TestCommandsAtOnceLeaveInTheOrderOfTheirPositions`.
