# Sequencers without their disks began a second log

**Found by** a test of old and empty disks. It is past the bound on faults, where the manual promises a stop.

**How it showed.** After a blackout all sequencers started with empty folders, as when volumes are not mounted yet. They signed a
second slot 1. Clients were told "saved" of payments that were gone once the real disks were back. Three of four that were set up again
from their first folders did the same.

**Cause.** A node with an empty disk signed once all peers had answered, even if all were as empty. And a first folder is a new
network's, for all that a sequencer can tell.

**Fix.** A node that has seen no view end signs only if some sequencer's disk has a trace of the network, and a quorum of the first
storage group says that it knows of no slot. Otherwise it says why it waits, and goes on when a real disk is back.

| rejected | why |
|---|---|
| never sign unless a peer's disk is trusted | a damaged journal would end a network of one, though its slots are whole |
| all sequencers must answer at the first start | one that is down or mute would block a new network, and four first folders would still pass |
| wait a moment for storage to object | storage may start later |
| ask storage at every fallback | recovery from a blackout would then need a quorum of storage too |

A first version asked whether the node knew of a final slot. But a power cut just after slot 1 can take the finalization from every
sequencer while storage has the slot, and they would have waited for ever. They keep the notarization, so the rule goes by decisions.

**Cost.** A new network makes no slot until a quorum of storage runs, and needs the mark that `init` leaves in one sequencer's `data`.

**Left.** If sequencers and storage all return to their first folders, that is a new network to them.

**Tests.** `TestSequencersThatAreAllEmptyWaitForARealDisk`, `TestSequencersFromTheirFirstFoldersBeginNoSecondLog`,
`TestAPowerCutJustAfterTheFirstSlotIsNotTakenForLostDisks`.
