# A storage node's rebuild, restore or new index never ended

**Found by** tests of storage and of disks, in three ways.

| how it showed | cause | fix |
|---|---|---|
| An emptied node filled its disk with its debts | each debt had its batch's header, some 37 bytes a section against a location's 3 (that test's figures) | debts keep 8,192 sections of headers in all. Repair asks for the others, up to 48 slots from each sequencer at a time |
| A restore that left under 128 MiB free stood at slot 0 | no segment moved to the archive until the log was read, and the log was not read without room | a segment may move once it is scanned, or at once if the room is needed |
| A new index waited for ever for a dead archive | the scan had no limit | after 10 s it passes over the archive, and those batches are rebuilt from peers. If they cannot, the node searches its archive again |

**What lost.** Pausing the follower while there are many debts. Live batches then stay unsettled for the whole rebuild, so no later segment can move, and the disk fills all the same.

**Cost.** A long rebuild reads each slot from the sequencers twice.

**Tests.** `TestTheDebtsOfALongHistoryTakeLittleRoom`, `TestARestoreEndsOnADiskThatItFills` and `TestANewIndexDoesNotWaitForEverForADeadArchive` in `internal/storage`.
