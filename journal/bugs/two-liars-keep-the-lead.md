# Two lying sequencers kept the log slow for over 20 s

**Found by** the simulator, in 2 of 18,341 forced seeds ([slow-liars.md](../slow-liars.md)). The cause was a guess.

**How it showed.** Seven sequencers at a round trip of 160 ms, in simulated time. Two run twice, and each honest member hears one process of
each. Of 21 random choices of seats and sides, one stayed slow: 54, 9, 61, 26, 30, 7 and 23 slots in each 4 s, where the others came to 240.
Its liars were holder and deputy of one term. At a round trip of 80 ms, twelve pairs of lie and seats made no gap over 1.5 s.

**Cause.** After a spoilt view nobody votes ahead, and a leader was late if its views took over a round trip. These liars' votes reach only
some, so views took longer than that under any leader. Honest leaders were blamed three times in a row, each time a quarter of the liars'
blame faded, and the liars got the lead again.

**Fix.** While nobody votes ahead, a leader is late only by its own proposal. That case has 54, 9, 162, 246 and 246. Eleven others did not change.

**Wrong guesses.** That honest leaders of spent views were blamed, and that members disagreed on whether to vote ahead. Three drafts for those changed no figure.

**Left.** Of 40 further cases with holder and deputy as liars, each showing one process to two members, 9 had under 100 slots in the fifth 4 s. The worst made
232 slots in the 20 s. Members that are shown different blocks blame different leaders for one view: we saw one view put down to a liar by some, and
to an honest member by others. They would have to share their evidence, and a liar who shows a block to too few signs nothing wrong. The log never stopped.

**Tests.** `TestSlowVotesAreNotHeldAgainstHonestLeaders`. What was left has [a fix of its own](liars-that-split-the-voters.md).
