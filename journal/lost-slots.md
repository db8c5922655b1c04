# Giving up old slots that no sequencer has

**Problem.** If every sequencer lacked some page, none got ready again, and no seat could be replaced. The backfill and the repairs also stood at that page, so
later pages that only one sequencer had were never copied. An emptied storage node waited for the same slots for ever.

Only the chosen option was built.

| option | judgement |
|---|---|
| An act that the admins sign | It needs a new kind of change in the log, and so a further version of the rules |
| Be ready once all peers say that they lack the page | A peer says the same while its archive is down, or while it has too many reads. The operator would then empty the only holder |
| One slot, before which all is given up | A hole of one page would end the repair of all that lies before it |
| **Ranges in `node.toml`, as `lost_slots`** | No format changes. A sequencer deletes nothing for it, so taking the setting out has it look for those pages again |

The state after a hole comes from a peer, and proves itself as in [a leap](leaping.md). Only slots under version 4 of the rules have that proof, so a range that ends in older slots has to
be extended to the switch.

**What needed care.** The index's entries for a gap are hints that may lead to a second log, so those of a hole are cleared before the gap moves past it. Pages from the node's own archive count only once a page of
the present log follows them. None follows the last page before a hole, so that one always comes from a peer.

**Tests.** `internal/sequencer/lost_test.go` takes the range from the nodes' logs, as the manual says. `TestAnEmptiedNodeGetsReadyWithoutTheSlotsThatItsOperatorGivesUp` is for storage.
