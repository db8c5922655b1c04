# Leads on sequencers and executors, and what came of them

Reviews had left these as suspicions. "Read" means that we found the remedy in the code, and did not stage the fault again.

## Tried

| suspicion | what we did | result |
|---|---|---|
| `TestRandomFaultsChangeNoRoot/1` fails now and then | 200 runs on one core, and 25 more on a core shared with four busy loops | none failed. It runs in simulated time |
| across regions the log crawls for 75 s after faults | in simulated time at a round trip of 80 ms, cut off 2 or 3 of 7 for 14 s, also with 300 ms for each sync | 67 slots or more in the first second after, and about 82 from the next. Not tried on processes, nor with links that are striped, which the report suspected |
| two emptied executors wait for a snapshot that no quorum can vouch for | one emptied and one down, with 40 MB of log at 12 Mbit/s | ready in 31 s, and in 29 s if such an offer never pauses the log for long. Left as it is. Small sections were not tried |
| two liars hold the log for over 20 s | | [it shows](bugs/two-liars-keep-the-lead.md) |
| corrected clocks; a liar and an upgrade; two copies | | [each](bugs/corrected-clocks-are-doubted.md) [of them](bugs/one-executor-holds-up-an-upgrade.md) [shows](bugs/two-copies-out-of-reach.md) |
| emptied sequencers that joined in a stall let a stale read pass | two of four emptied, and a power cut | [it showed](bugs/forgotten-slot-passes-the-barrier.md), and is fixed |
| an old sequencer stays trusted across a hand-over | | [it showed](bugs/old-disk-across-a-handover.md), and is fixed |
| a power cut at a hand-over's first commit, after which one stays down, stops the log | six seeds in simulated time, in `TestAHandoverOutlivesAPowerCutAtItsFirstCommit` | the log went on in each |
| asking for peers' clocks lets fast ones move the log | | [both ways of asking did](bugs/fast-clocks-move-the-log.md), and are fixed |
| a burst of `Roots`; no room for `running-ahead`; an IPv6 peer | | [each](bugs/burst-of-roots.md) [of them](bugs/no-room-for-the-mark.md) [showed](bugs/peer-of-another-ip-version.md), and is fixed |

## Read

| suspicion | remedy |
|---|---|
| a replay drops late answers from any sequencer but the present one | the pager takes them from all that it has asked |
| a follower joins a second log to the first | it compares parents, and an executor also [the slices' links](bugs/executors-ahead-of-the-log.md) |
| a sequencer whose disk hangs, or that is cut off, is ready and fit | `Ready` asks the journal, the store and the last progress |
| with slow slots a restarted sequencer signs without its nonce | the stall scales with the interval |
| repairs have no back-pressure, and ask again every 250 ms | they wait for the disk, and share `portions` with catching up |
| a failed history log is only warned of | `past.note` stops the node |
| a passing error deletes an executor's checkpoints | a refusal ends the start, and a damaged store is set aside |
| an executor's effort counts no fuel | `Step` adds it |
| a blocked standard error freezes a node | the log is written beside the loop, and drops lines |
| a sequencer answers one asker without limit | the transport [meters each peer](bugs/one-peer-stops-the-log.md) |
| a missing index of slots is taken for an empty log | a start makes it again from the segments |
| outcomes signed ahead on a full disk have no note | they are not sent then |

## Still so

- **A line with little to spare.** A restarted sequencer's links lag by different amounts, so it asks for views and slots that are on their way. In simulated time, with seven
  sequencers, it was in step within 4 s on 1.5 times the line that keeping up takes. On 1.1 and 1.2 times it stayed 20 to 500 slots behind for the 30 s that we watched, in one seed each.
  Doubling the pause between unanswered questions mended 1.2 and not 1.1. We dropped that, since it slows the recovery of lost messages for a gain in pace.
  Putting off questions while slots still arrive changed nothing. On 1.1 times, history and views take two to three times the room to spare, beside all the proposals and votes.
  `TestASequencerGetsBackInStepOnALineWithLittleToSpare` is expected to fail.
- **A large registry** (read). A starting gateway or storage node asks every sequencer again and again, and each answer has all the amendments that it lacks. The first that arrives
  ends that, so it costs time. A test of disks measured 8 s with 16 MB.
- **A name with two addresses** (read). If the first never answers, a dial ends after 1 s, before Go tries the second.
