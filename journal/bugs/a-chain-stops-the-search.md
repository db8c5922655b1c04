# A lying chain made an honest gateway call an abort expired

**Found by** the simulator, during work on storage. A bundle had aborted as `lagging` on an honest chain, which was then silent. The other
chain lied, and the gateway said `expired`. That was seed 10406, on 67899ab with a change to storage. It passes there with this fix.

**Cause.** The gateway did not look for the silent chain's first copy if another chain had signed an absence or an abort at the copy, or if a
verdict named it. Each of those is one chain's word. A verdict that named a false earlier place also ended the search.

The clients were not fooled: they read the sections, and found the abort. The simulator's client found it too, but then recorded the gateway's
summary. That summary is all that a caller over plain HTTP has, so it was a wrong answer all the same.

**Fix.** Whenever the log speaks for a chain, the gateway reads that chain's earlier sections, and gives the proof of the first copy. The simulator
now requires an honest gateway's summary to be what the client finds.

So that the search is affordable, it takes each section's root from the slices that it has, and reads up to 512 small sections at once. It keeps
four bytes for each bundle in a section that it has read, so all the bundles of an outage search at the cost of one.

**Options that lost.** Changing only the simulator's record, which would have hidden the gateway's wrong answer. Searching only the slots that the
silent chain has not reported on: a deciding leg that got no turn leaves no verdict.

**Cost.** About 2 s of the silent chain's sections in each outage, or up to a lifetime of them for a bundle without a start time. Up to 32 MiB of
memory. If one of those sections is lost for good, the abort waits as its chain does.

**Tests.** `TestALyingChainCannotMakeAGatewayCallAnAbortExpired`, `TestALyingChainCannotMakeAGatewayShowALaterCopy`,
`TestAGatewayReadsASilentChainsPastOnceForAllItsBundles`.
