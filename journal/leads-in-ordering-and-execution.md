# Leads on sequencers and executors, and what came of them

Reviews had left these as suspicions. "Read" means that we found the remedy in the code, and did not stage the fault again.

## Tried

| suspicion | what we did | result |
|---|---|---|
| `TestRandomFaultsChangeNoRoot/1` fails now and then | 200 runs on one core, and 25 more on a core shared with four busy loops | none failed. It runs in simulated time |
| across regions the log crawls for 75 s after faults | in simulated time at a round trip of 80 ms, cut off 2 or 3 of 7 for 14 s, also with 300 ms for each sync | 67 slots or more in the first second after, and about 82 from the next. Not tried on processes, nor with links that are striped, which the report suspected |
| two emptied executors wait for a snapshot that no quorum can vouch for | one emptied and one down, with 40 MB of log at 12 Mbit/s | ready in 31 s, and in 29 s if such an offer never pauses the log for long. Left as it is. Small sections were not tried |
| two liars hold the log for over 20 s | | [it shows](bug-two-liars-keep-the-lead.md) |
| corrected clocks; a liar and an upgrade; two copies | | [each](bug-corrected-clocks-are-doubted.md) [of them](bug-one-executor-holds-up-an-upgrade.md) [shows](bug-two-copies-out-of-reach.md) |

## Read

| suspicion | remedy |
|---|---|
| a replay drops late answers from any sequencer but the present one | the pager takes them from all that it has asked |
| a follower joins a second log to the first | it compares parents, and an executor also [the slices' links](bug-executors-ahead-of-the-log.md) |
| a sequencer whose disk hangs, or that is cut off, is ready and fit | `Ready` asks the journal, the store and the last progress |
| with slow slots a restarted sequencer signs without its nonce | the stall scales with the interval |
| repairs have no back-pressure, and ask again every 250 ms | they wait for the disk, and share `portions` with catching up |
| a failed history log is only warned of | `past.note` stops the node |
| a passing error deletes an executor's checkpoints | a refusal ends the start, and a damaged store is set aside |
| an executor's effort counts no fuel | `Step` adds it |
| outcomes signed ahead on a full disk have no note | they are not sent then |

## Still so, by reading

- An emptied sequencer that joined in a stall knows only the votes that its peers kept. A stale read needs more of them than the fault bound.
- `fetchMissing` asks again after a fixed pause. A node that is far behind gets no blocks in those answers, and the others get only blocks that are not final.
- A few calls of `Roots` at once use up an executor's places for them. The rest are dropped, and counted.
- An executor cannot start if its disk has no room to create `running-ahead`. We met that in a test, after a power cut had lost the file.
