# One caller took all places for Fetch, or for changes of the registry

**Found by** tests of the gateway and of its guards.

**How it showed.** 120 calls that waited for a slot shut all others out of `Fetch`, and so out of proofs of aborts. An owner's 100 copies of an upgrade kept most
of the admins' suspensions out.

**Cause.** Only reads, lookups and pages of history had a share for each caller. Each other kind of call had one count for all.

**Fix.** Their budget, in which no caller holds more than stays free, is in package `ask` and serves every count: batches, slots' overviews, slices, roots,
changes, searches for earlier copies and open tags. Changes count by the chain that they are about, so an owner with many addresses cannot touch the admins' places.
An executor reads only four lists of roots at once, so the gateway asks two of each caller's at a time.

Spans have no share. Each caller of one is a `Watch`, and those are shared out at a quarter of the spans' limit.

**Option that lost.** Letting copies of a change share a place. An owner can sign any number of different ones.

**Cost.** One caller gets half of each limit, such as 56 batches. Three callers that keep asking for roots can still make an executor drop another's question.

**Tests,** in `internal/gateway`: all of `callers_test.go`.
