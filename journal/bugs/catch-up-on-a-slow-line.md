# A sequencer behind a slow line never caught up

**Found by** a test of ordering. The figures of the fault are that test's.

**How it showed.** It had missed 6 MB, behind 10 Mbit/s. After 90 s it had received 110 MB, and was falling further behind.

**Cause.** It asked the next peer for the same 4 MiB after each timeout of 50 ms, and again at each stale answer. Every useful answer waited
behind the copies. Repairs did the same every 250 ms. Each question about views also listed up to 1,024 hashes.

**Fix.** The asker says how many bytes it wants. One request is out, and is given three times as long as the last answer took. A
repeat asks for half, so all copies together are no larger than the first answer. Prompt answers double the amount, and a late one counts
from anyone who was asked. Questions about views list only the blocks that a peer could offer.

On real processes behind the same line it was then ready within 15 s.

**Rejected.** Only doubling the wait. It has to grow to many seconds for 4 MiB, which a mute peer or a healed partition then costs too.

A first version held the next request back while any answer was being checked. The test of forged history showed that a liar could
keep that up with answers that nobody had asked for.

**Test.** `TestASequencerCatchesUpOverASlowLine`.
