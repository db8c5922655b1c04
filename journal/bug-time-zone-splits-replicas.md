# Executors in different time zones got different results

**Found by** a test of a chain author's work.

**How it showed.** A call added six months to a `time.Time` argument. With executors in Berlin, New York and UTC, the first
call ended one of them and the second stopped the chain.

**Cause.** Go puts a parsed time in `time.Local` if the offsets match, and summer time then applies on one host only.
`time.Unix` gives the host's zone too.

**Fix.** Package `executor` sets `time.Local` to UTC as it is initialised, before the author's `main` package is.

| rejected | why |
|---|---|
| mend the decoder | `time.Unix` in the author's code is the commoner way |
| set it in package `app` | clients import that, and their zone is their own |
| a setting in `node.toml` for chains that ran in another zone | replicas could differ again. Such a program sets `time.Local` in its `main`, which all replicas share |

**Cost.** A chain's executors log in UTC. A chain whose past results depend on another zone needs that line, or its replay
stops at the first result that differs.

**Test.** `TestNoResultDependsOnTheHostsTimeZone`.
