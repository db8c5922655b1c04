# TypeScript never finished a long reading of the log

**Found by** a test of the clients. A bundle was signed 30 s before it was sent, and its busy chain stopped. Go told the abort after 26 s, and
TypeScript ended in `timeout` (that test's figures).

**Cause.** It came with the fix for [a second ending](second-ending.md), which has clients read the silent chain's earlier sections. That reading was no
activity of its attempt, which was given up after 15 s. The next began again at the oldest section, which had left the cache, while the first read on unheeded.

**Fix.** As in Go, an attempt lasts while it reads the log, no other is begun meanwhile, and the reading stops with its attempt.

**Option that lost.** Remembering how far each id's search has come: it is not needed once no search is begun twice.

**Cost.** A gateway's claim can keep a request for as long as its check takes, which the bundle's period of validity bounds.

**Tests.** "a long reading of the log is waited for" and the next, in `clients/typescript/test/endings.test.ts`.
