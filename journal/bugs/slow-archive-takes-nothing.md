# A slow archive never got a segment, and a dead connection was kept

**Found by** a test of what the code assumes of its platform.

**How it showed.** Behind a line of 1 MB a second each upload was broken off near its end. And after a firewall forgot a
connection to a bucket that speaks HTTP/2, no call got through for minutes.

**Cause.** A call had a fixed time, whatever its progress. HTTP/2 keeps a connection when a request on it is given up.

**Fix.** A call's time starts again at each read of its data. A folder is written and synced by the MiB, so that its
progress is real and a try that is given up ends soon. Buckets are reached over HTTP/1.1, and a call that gets no answer
also closes the idle connections.

**What lost.** A fixed 10 s without progress is too short: socket buffers take an upload's last megabytes long before
the server does. So the old allowance by size stays, as the longest pause.

**Cost.** A sync for each MiB of an upload to a folder.

**Test.** `TestOnlyACallWithoutProgressIsGivenUp`, `TestACallThatIsGivenUpTakesItsConnectionWithIt`.
