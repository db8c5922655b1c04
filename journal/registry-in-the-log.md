# Changing the registry through the log

**Problem.** A chain has to join, replace an executor and upgrade while the network runs. Every node and client must
agree on the keys, settings and version of each slot, and a client has only the genesis file. Except for the figure
below, the options were reasoned from the code as it stands, not built and measured.

| option | why not |
|---|---|
| edit the genesis and restart | stops everyone, and changes the network's id |
| keep the registry on a chain of its own | sequencers need it to admit reports, and execute nothing; all would stop with that chain |
| a Merkle tree of the present entries | proves one entry cheaply, but replay and old outcomes need past entries too |
| **a list of signed amendments, whose running hash is in each header** | chosen |

One final header proves the whole list, so the registry of any slot follows from it. Followers get amendments with the
first slice that needs them. The price is that a newcomer takes all of them: 1,000 registrations are 210 KB and 20 ms
(`go test ./internal/protocol/wire -bench Learning`, on a busy machine). So the history is capped, and after 100 changes an owner
needs the admins.

A change is a chain's whole entry with a revision number. Signers see all that they agree to, and a replayed or
overtaken change is refused without any nonce. A change counts from the slot after its own, so that a block is judged by
a registry that is already known.

**Versions are numbers, not hashes of programs.** A hash would tie a chain to one compiler and platform, and would
forbid the only cure for a saved call that loops: the same version with that call mended. The price showed on running
processes. We changed a call under its old number and restarted: the executors went on from their checkpoints without
complaint, though a replay would run the new code on the old calls. `chain run` now warns when its program has changed.

That could give a wrong answer. A replay is checked against the chain's reports, but a crash, or a call that loops,
leaves answered calls that no report covers. In the simulator, three executors that were killed and given changed code
then read a final balance of 1,006 where they had committed 1,005. Refusing a changed program after a crash would forbid
the cure. So each executor notes the digest of the last slot that it answers for, and a replay must reach the same one
before it signs or reports. A write for each slot took 15 µs (p99 91), or 0.1 cores at peak, so the note is a mapped
file. It is never synced: a power cut of two executors together with changed code is still not caught.

A looping call harms other chains no more than a dead chain does. On processes they committed everything, its bundles
aborted, and the mended program answered the call. A bundle that committed just before the loop has no outcome from
that chain until then, so its client waits.

**What went wrong.**

- Genesis data was first read by the executors, after the chain was registered. A file that an editor had spread over
  several lines could not be read, and the data can never change. `register` now builds the first state beforehand.
- The test of upgrades cut an idle chain off for 400 ms, and its bundle timed out. That had nothing to do with upgrades:
  idle executors had been made to ask for news every 3 s, to save CPU. A gateway's poll now wakes them.
