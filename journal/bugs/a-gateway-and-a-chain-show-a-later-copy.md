# A gateway and a chain that lied together could show a later copy's abort

**Found by** a review of changes to tests. The case had been taken out of TypeScript's "the ending is the first copy's", and a bound beside it had gone from 45 to 55 s.

**How it showed.** With copies at two places, the other chain signed the later one and the gateway gave the log's proof for it. Both clients returned that place and
reason, which the silent chain contradicts once it is back.

**Cause.** [To spare a long reading](old-bundles-abort-is-never-told.md), clients skipped the search for an earlier copy where a chain agreed with the gateway.
But any gateway may lie, and so may a chain's owner.

**Fix.** The shortcut is gone from both clients. What it was for is met by [a reading that goes on](thin-line-never-carries-the-log.md). The 45 s were missed because a
gateway that gives one section a call costs a round more than before. TypeScript now has 16 calls open, as Go has, and takes 40 s.

**Options that lost.** Reading only the places that a verdict names: a dead chain casts none. Fetching the proof's copy together with the earlier sections saves
that round too, but lets a false proof begin a search.

**Cost.** Every abort for which the log speaks needs the silent chain's sections since the bundle's start: about 2 s of them for a bundle that is sent at once. On processes, with
a bundle 16 s old on a chain that had taken 1,500 calls, Go told the abort after 4.3 s. On a line of 40 KB/s it took 74 s, and 24 with the shortcut.

**Tests.** "a gateway and a chain together cannot show a later copy" in `TestReadingASilentChainsPast`, and the first case of "the ending is the first copy's". The two tests that
required the search to be skipped now require each section to be read exactly once.
