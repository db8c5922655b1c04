# With a slow archive a replay of history never moved

**Found by** a test of the operator's tools, from a lead of a test of ordering.

**How it showed.** With 2.5 s for each read of the sequencers' archives, no slot of a gap was filled in 140 s.

**Cause.** The pager asked the next sequencer after 2 s, and dropped the answers of all but that one.

**Fix.** It takes answers from every sequencer that it has asked for the page, and stays with the one that completes it.
Its patience doubles, up to 16 s, until a page comes.

**What lost.** Late answers alone would let a liar, whose turn comes round every few seconds, spoil each slow page.

**Cost.** Several silent sequencers in a row take longer to pass.

**Test.** `TestAPagerTakesAnswersThatComeLate`.
