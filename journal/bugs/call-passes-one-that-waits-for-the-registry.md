# In TypeScript, a call passed one that waited for the registry

**Found by** a test of the TypeScript client. A grant named a chain that its client had not heard of, since another client had built it. The removal that was sent next
ran first, and the removed key spent. There was no fault.

**Cause.** The client learnt the chain before it gave the call its position.

**Fix.** Later submissions wait behind that call, for one `refresh`. Taking the position first would have kept the order too, but by aborting the grant.

**Test.** "a call does not pass one for which the client has to learn a chain" in `line.test.ts`.
