# Leads on storage, archives and operators' tools, and what came of them

Reviews had left these as suspicions. "Read" means that we found the remedy in the code, and did not stage the fault again.

## Tried

| suspicion | result |
|---|---|
| files that are listed but unreadable; a run of them; failed lists; a demand during a census | [all four show](bugs/unreadable-files-count-as-held.md) |
| rot in `owner.json` stops a node | [it shows](bugs/rotten-owner-file.md) |
| the patrol never forgets damage | it hid [a later loss of that file](bugs/damaged-file-goes-unmissed.md) |
| the first folder, copied over a used one, brings back `new-disk` and ends a rebuild | no: the index keeps the rebuild. `TestTheMarkOfANewDiskDoesNotEndARebuild` |
| a test on a real bucket had been changed and never run | all of `internal/process/archive` passed five times on SeaweedFS |

## Read

| suspicion | remedy |
|---|---|
| a change of members asks for fitness at a cut-off gateway's old slot, or takes a node that it cannot hear for gone | [a barrier comes first, and receipts in the log count](bugs/gateway-behind-refuses-for-good.md) |
| `member list --save` believes a cut-off gateway | it saves only proven changes, and [exits with 6](bugs/old-registry-passes-for-the-present.md) |
| `member remove` leaves a storage group without a gateway; the dashboard ignores groups | [refused](bugs/storage-group-without-a-gateway.md); [mended with the alerts](bugs/alerts-with-storage-groups.md) |
| `sign` and `--out` write in place | [a draft and a rename](bugs/out-replaces-a-key.md) |
| a new index skips an empty mount point for good, waits for a dead archive, or fills its disk | [it searches again, passes over it, and lets segments move](bugs/rebuild-never-ends.md) |
| a passing error, or a segment that cannot be deleted, costs the index | [neither does](bugs/passing-error-drops-the-index.md) |
| an unwritable index, or a user's quota, leaves a node ready | [a failed flush is returned](bugs/index-rot-hangs-a-node.md), and [waiting for room counts as full](bugs/storage-on-a-hung-disk.md) |
| an old disk of a sequencer or executor replaces archived files | all roles share [the move that was mended](bugs/old-disk-overwrites-the-archive.md) |
| uploads to a slow folder pile up | [one that is given up ends within a MiB](bugs/slow-archive-takes-nothing.md) |
| allocating ahead takes a storage node's reserve | it is at most 64 MiB |
| repairs ask for 1,024 slots at every tick | 48 are open with each sequencer |
| redundancy is overstated just after a pause, or by a node that is not placed | neither gives a figure |

## Still so, by reading

None of these loses data or gives a wrong answer, and none was staged.

- A storage node that lacks a large registry asks every sequencer for all of it, up to 16 times a second, until the first answer has come. That costs time on a slow line.
- On a frozen file system `io_submit` may block outside Go's scheduler, and so stop the whole process until the thaw. The node then counts as down.
- An executor that is outvoted, or unfaithful to its earlier answers, exits with 1, so a supervisor starts it again. It counts as the one that may lie.
