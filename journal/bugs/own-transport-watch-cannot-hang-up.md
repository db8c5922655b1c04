# With a program's own transport, a watch stayed at a frozen gateway

**Found by** a test of the TypeScript client on real processes, with connect-web's transport in Node 20. After a garbage collection, neither its patience nor its signal ended the watch.

**Cause.** The carrier ended a watch only if the transport heeded the abort, and that `fetch` stops doing so. An earlier fix covered only the default transport.

**Fix.** The carrier waits for the next reply or the abort, whichever comes first.

**Cost.** Such a transport keeps its request open until the gateway answers or the connection breaks.

**Test.** "a signal ends a watch, though the program's transport does not heed it".
