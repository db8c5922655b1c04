# Backups without their node's past are called whole

**Found by** a test of restores, on real processes.

**How it showed.** `backup` exited with 0 for a rebuilding executor, a sequencer without its archive, a sequencer on an empty disk, and a folder
whose disk was not mounted. A nightly job would then have deleted the good backups.

**Cause.** A backup was whole unless the node had written the file `gap`, and only some ways to lack the past write it.

**Fix.** The claim now rests on evidence. The daemon removes the file `data/whole` at each start, and writes it once the node is ready. It removes it
again if the node says that it lacks slots, goes back, or gets a new chain. The manifest records a missing mark, so `--check` agrees later.
`gap` stays: sequencers keep their backfill in it, and storage nodes tell by it of losses that they find while they run.

**Options that lost.** Asking `/readyz` says nothing of a stopped node. A mark that follows readiness would be gone after every orderly stop of a
network, since the last nodes see their peers leave.

**Cost.** One question to the core each second. A folder that only an earlier release has run has no mark, so this program writes its backup and
then fails. So it does for a node that was restarted while its network was down.

**Tests.** `TestABackupIsWholeOnlyIfItsNodeHasShownThatItHasItsPast` in `internal/tools/backup`, and `internal/process/daemon/whole_test.go`.
