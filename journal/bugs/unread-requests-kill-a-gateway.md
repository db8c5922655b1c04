# One address ended a gateway by sending on many gRPC connections

**Found by** a test of gateways, on real processes.

**How it showed.** Streams of large reads, each on a connection of its own, took a gateway with 2 GiB out of memory after 471 of them, while it counted under 100 MiB.

**Cause.** Each HTTP/2 connection had a window of 4 MiB, and Go's server keeps all that it lets in until the call reads it. Calls that wait for their turn at decoding read slowly.

**Fix.** Only 32 connections have that window, and an address no more of them than stay free. The others have the least, 64 KiB. Go has one setting for a server, so there are two.

**What lost,** by reasoning. A small window for all would hold every far gRPC client to under 1 MB/s. Charging 4 MiB to a call that waits misses those that only lack a core. Reading ahead into leased memory would end
streams that are now slowed.

**Cost.** Further connections send 64 KiB in a round trip, and idle ones can hold the large windows. Both clients submit over the WebSocket, which is not bound so.

**A fault of that fix,** found on real processes: of 300 large submissions at once on a small window with a round trip of 80 ms, 36 and 82 timed out, since they got no byte through in their first 10 s.
Now the bytes of all requests on an HTTP/2 connection move each one's deadline. They still took 23 s in one run, against 0.5 with a large window.

The small windows [have since been replaced](idle-connections-hold-windows.md).

**Tests.** `TestTheWindowsOfAllConnectionsFitInMemory` and `TestARequestMayWaitForTheOthersOfItsConnection`.
