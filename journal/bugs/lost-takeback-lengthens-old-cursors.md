# A rollback gave followers of 0.4.0 a cursor that they could not read

**Found by** a test of cursors with the programs of 0.4.0. After a chain's second takeback, the cursor that `harborline watch` gave for an old follower to go on from was "neither a slot nor a whole cursor" to it.

**Cause.** Since [cursors name takebacks](lost-takeback-is-missed.md), `RollbackOn` added that ending even to a cursor that had none.

**Fix.** A rollback's cursor has the ending only if the former one had it, in Go and TypeScript.

**Cost.** A cursor of 0.4.0 names takebacks only once it has moved under this release, and not already when it is rolled back.

**Still open.** An old `Client` refuses a cursor with the ending that is carried over from an observer or a gateway's JSON. An old `Observer` does not read its cursors, and works.

**Rejected.** Giving the ending only to callers that ask for it: old indexers and followers by JSON would keep void results again, which is worse than a refusal.
Packing it into SEEN and BLOCK: old clients admit 113 bits there, too few for three slots and the block's hash, so the check for `other_log` would be weaker.

**Later.** The fix and its tests went with [the support for those programs](../old-programs.md).
