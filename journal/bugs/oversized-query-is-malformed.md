# TypeScript called an oversized query malformed

**Found by** a test of the clients. A query or dry run with over 4 KiB of arguments gave `malformed`, where the manual has `too_large`.

**Cause.** The limit was first met by the encoder of the question's digest, all of whose errors count as `malformed`.

**Fix.** A read checks each query's size first. Go and the command line give `too_large` already: the gateway's for a read, and the client's own for a dry run.

**Test.** The last of `clients/typescript/test/read.test.ts`.
