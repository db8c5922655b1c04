# The gateway cut off transfers on a slow line

**Found by** tests of the clients. An answer of 1 MB was cut at 16 KB/s (that test's figure), and an upload of 250 KB on the stream at 8 KB/s.
Over plain HTTP, a request of 127 KB at 6 KB/s got a 504 after 10 s.

**Cause.** An HTTP request or reply had 10 s in all. On the stream, each 128 KiB had 10 s, which is more than clients ask of a line.

**Fix.** One rule serves both. Each 2 KiB that pass add a second to the deadline, which is never over a minute away. A request starts with 10 s.
A reply starts with the minute, since buffers take it in large steps. The kernel holds at most 128 KiB that have not left, so that writes show progress.

Two faults in the clients would still have stopped a follower:

- A span that took over a minute came with a header that was too old, each time. Both clients now ask for a new header, and judge the span by that.
- Go took an arriving span for a stalled one, since a large read of a chunked body returns only once it is full. It now reads 4 KiB at a time.

**Options that lost.** A longer fixed limit only moves the fault to a slower line. Judging a header's age from when its span began to arrive would let
a gateway that drips bytes hide a change of members for longer.

**Cost.** A reader that has stalled keeps its reply for a minute in place of 10 s, and one that crawls for as long as it takes 2 KiB a second. The
caller's share of memory bounds what they hold. A dead HTTP/2 peer is noticed after 75 s in place of 30 s.

**Tests.** `TestATransferLastsWhileItKeepsUp`, "on a link on which a span's header gets too old" in `TestAFollowerGoesOn`, and "a follower takes a span
whose header has aged on the way" in TypeScript. The uploads were also run on a real network. A reply of megabytes was tested only in simulated time.
