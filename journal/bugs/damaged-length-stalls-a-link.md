# One damaged bit stalled a link for minutes

**Found by** a test with lying proxies.

**How it showed.** A proxy changed one bit in the length of one TLS record on each link, and was faithful afterwards. Nothing committed in the next 500 s. A changed bit in a record's contents cost 2 s.

**Cause.** TLS checks a record only once it is whole. The reader waited for 8 KiB more, and a stalled network sends few bytes. TCP saw nothing wrong.

**Fix.** A connection ends if one record has not arrived within 4 s, and is dialled again.

**What lost.** A bound of 10 s: the links of one path stall in turn, and that took 24 s. Heartbeats: they add traffic to every idle link, and would end the links of each paused node.

**Cost.** A connection that carries under 4 KB a second cannot carry large records. One whose sender is frozen in a write for 4 s loses its queue, and the cores send again.

**Test.** `TestADamagedLengthStallsALinkOnlyForSeconds`, and `TestQuietAndSlowLinksStay`.
