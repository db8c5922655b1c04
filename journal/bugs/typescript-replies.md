# TypeScript could not hang up on a reply, bound it, or wait for it

**Found by** tests of the clients.

**How it showed.** After some 40 s a `watch` ignored its signal and its own timeout. One gateway's 400 KB of gzip took the
client to 2 GB (that test's figure). A reply that needed 20 s was given up at 15.

**Cause.** With `redirect: "error"`, Node 20 loses the way from an abort to the connection at a garbage collection. Nothing
counted the bytes of a body, for a limit or as progress.

**Fix.** `Reply` in `transport.ts` reads each body itself. It cancels the reader at an abort, stops at 32 MiB unpacked for
each message, and tells the attempt of each piece. An attempt ends after 15 s without a byte. Redirects are `manual`, so one
fails as a bad status.

**Rejected.** Only changing the mode of redirects, which still rests on the runtime. Giving the last gateway the whole
timeout, as Go does: a hung connection would then never be replaced.

**Cost.** One more stream for each call, not measured. A program's own `transport` gets none of this.

**Tests.** In `follow.test.ts`, those in which a span or a reply takes 40 s, "a follower hangs up" and "no more than 32 MiB of a reply are read".
