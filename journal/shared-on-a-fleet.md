# Shared executors on separate machines

**The question.** 400 chains should take 250,000 small submissions a second on 400 cores, with a bundle p99 of 350 ms. One machine of 32 cores is out of processor time at a
fifth of that rate, and its links cost far less than a network's, so it cannot show what a bundle waits for at full size. With shared executors, which machine or
thread is then full first, and how far is the p99 from that of da203992 on the same machines?

The smallest fleet that answers it is the one of [the earlier runs](ten-times-peak.md), since the target is for that size.
