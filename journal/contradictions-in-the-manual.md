# Contradictions in the manual

A list of every promise of 0.6.0 found 19 places where two pages disagreed. Each is settled by what the system does. None needed a change of the code, but for those that name a bug.

| the pages disagreed on | what the system does, and the manual now says |
|---|---|
| whether any known bug loses data | The README names the worst open bugs, and the known issues all of them |
| a sender's order without a position | The known issues have what is left of that bug |
| whether a refused call holds up later ones | One that has ended does not. Calls that wait behind its retries end with its refusal |
| whether `audit` checks every batch's signers | It was a bug of `audit` |
| whether a node ever writes a name again | Only a damaged stripe, as a new version. If the archive refuses, the stripe stays on the disk |
| whether storage finds rot within 90 days | It was a bug, and it does again |
| how many nodes may share an archive | As many as may be absent, which is more with the quorums for three zones |
| why a dead storage node needs fewer others | It adds no stripe meanwhile. With liars a quorum may be too few, so its disk is kept until its successor is ready |
| how many storage nodes lose nothing | 7, or 8 with a quorum of 8 of 12 |
| whether 4 or 7 holders rebuild old data | 4 shards of a batch, or 7 stripes of a pack |
| when a bundle aborts before its deadline | Also when a verdict is overdue while other calls wait. The 80 slots are a gateway's wait |
| whether a cancel withdraws a submission | Only before it is in a batch, so it may still commit |
| what a resend costs a pass | Room until the chain has answered, and a count in `usage` |
| which programs link go-ethereum | `harborline-evm` and `harborline-port` |
| what three dead wardens cost | A wait, and after 6 hours the pause |
| whether releases can be skipped | Up to 0.6.0 |
| the figures for faults and for 1,000 chains | Each stands once |
| when a renewed certificate is served | Within two seconds, since the files are read once a second |
| the quorum behind "saved" | The network's own, which is 5 of 7 by default |
