# A chain forgot a number while an earlier call could still be ordered

**Found by** the simulator, and by a test of the promises. A price was set to 1 and then 2, and ended at 1, when the client's clock was 30 s fast and a gateway froze
for 80 s. And a lying gateway kept a call whose expiry was too far, and had it ordered once it became valid, after its signer's next.

**Cause.** The client judged by its own clock whether an open call could outlive the next one's number. It also sent calls that outlive even a lasting number.

**Fix.** It compares only signed times. A plain number is kept until its call's expiry, and for 70 s from its `NotBefore`. If an open call expires later, the number is
lasting. An expiry more than 12 s past the lifetime is refused before the bytes leave: a lasting number is kept for the lifetime and 70 s, and a clock may be 58 s ahead.
Commands keep a lane for a minute past its last expiry. A wider margin on the clock would have made most numbers lasting.

**Cost.** A call with a salt and an expiry has no `NotBefore`, so its number is lasting whenever an open call expires after it.

**Tests.** `TestANumberOutlastsAnEarlierCallThoughTheClockIsFast`, `TestACallThatNoNumberCanOutlastIsNotSent`, and their twins in `line.test.ts`.
