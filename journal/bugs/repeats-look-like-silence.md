# A follower on a thin link never caught up

**How it showed.** `TestCatchingUpMovesAtMostTwiceWhatItNeeds` failed at 1 Mbit/s once catching up was paced. Our first guess was the pace. But without it the test failed too, as soon as one of its pauses
was 14, 16 or 17 s in place of 15. It had passed by luck.

**Cause.** Each move to another sequencer has a window of slices sent again. While those repeats filled the link, nothing new came, and the follower took that for its source's silence and moved again.
It also blamed a new source for the late slices of the old one, and made 14 moves before the first repeat had come to warn it. Repeats took about twice the link, for good.

**Fix.** During its stay, a follower that is far behind counts a repeat as a sign of life, and does not leave at the first short silence. Slices of a source that it has left lengthen that stay, up to the same 16 s as before.

With pauses of 13 to 18 s the test now passes, in 164 to 223 s of the 229 that it allows. The lucky run took 122, so some waste remains.
