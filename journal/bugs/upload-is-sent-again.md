# Both clients resent a request that was still leaving

**Found by** a test of the clients, which paid with a memo of 200 KB over an uplink of 8 KB/s. The payment committed after 25 s, and both clients
ended in `timeout` at healthy gateways. With three gateways on one uplink TypeScript got nothing ordered at all (that test's figures).

**Cause.** The mirror of [a long answer](long-answer-is-given-up.md), whose fix looked only at downloads. Go allowed a request 128 KiB/s,
then dropped its tag and queued a second copy behind the first. TypeScript sent a copy to every gateway within 1.2 s, and gave each up after 15 s.

**Fix.** A pong shows that the gateway has read all before its ping. Go pings already, and TypeScript puts a ping in each frame of 4 KiB or more. Until
the pong, the only gateway is not sent the request again. With several, the next is tried once the request has had its time at 4 KiB/s, at most half of the timeout,
and the first one's answer still counts.

**Options that lost.** The socket's backlog, which is empty once the kernel or a proxy has the bytes. A lower assumed rate alone, which would slow
every large request's failover, also from a gateway that has read it.

**A wrong guess.** The first TypeScript test passed without the fix: 1,000 queries are 15 KB on the wire, not the 80 KB that the client counts.

**Cost.** A gateway that speaks but does not read keeps a large request for that long. One that is silent is left as soon as before.

**Tests.** `TestASubmissionThatIsStillLeavingGetsItsAnswer` in `client`, and `clients/typescript/test/upload.test.ts`.
