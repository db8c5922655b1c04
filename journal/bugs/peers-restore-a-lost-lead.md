# Peers' ceilings gave a log back the lead that it had just lost (partly open)

**Found by** a review of [the fix that shares ceilings](clock-set-back-while-down.md), which caused it, on real processes.

**How it showed.** An idle log was 20 s ahead, three of four clocks were put right, and the lead fell to 16.1 s. When a second sequencer booted fast, it went back to 19.6 to
20 s (that review's figures). In simulated time it went from 18.2 to 19.9 s.

**Cause.** A node lowered its ceiling four times a second, and each time took it back from its peers' answers. A clock that stays fast keeps the old ceiling for up to 128 slots, which
is 32 s in an idle log. The right ones passed it to each other. Two clocks that stayed fast, one of them down for a few seconds, did the same without that.

**Fix.** Peers' ceilings are for a node that cannot know how long the log has stood. One that has seen the log lose some lead has a ceiling of its own, and takes no other until its
machine boots. The file `clock` keeps that in a fourth field.

| rejected (reasoned) | why |
|---|---|
| pass on only ceilings that a node has from blocks | it leaves the two clocks that stayed fast |
| refuse ceilings only while peers side with this clock | they stop doing so just when a second clock is fast |
| shorter eras | the first slots after an outage may be dated by a slow clock, and would wipe out the evidence |

**Wrong guess.** The first staging put three clocks right at one moment, and showed nothing: nodes that ask at the same moment all answer with a ceiling that was just lowered.

**Cost.** Such a node does not catch up on an outage by its peers' word, but its own uptime covers that. Two slow clocks that have taken the log back together look the same as
a lost lead. So where they once caught up when a right one came back, they now keep the log behind for as long as the quorum needs one of them, as [a test of this fix showed](pauses-sink-the-log.md).

**Left.** A right clock whose machine boots has seen no loss. If the rest of its quorum all stayed fast, and one of them missed the loss, it takes their ceiling. It sees just what a slow
clock sees after a boot. The log never regains more than it had.

**Tests.** `TestPeersCeilingsDoNotRestoreALeadThatAnIdleLogHasLost`. `TestAMachineThatBootsDoesNotRestoreALeadThatTheLogHasLost` is expected to fail.
