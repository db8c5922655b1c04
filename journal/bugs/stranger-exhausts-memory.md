# Anybody who reached a node's port could run it out of memory

**Found by** a test of the guards, with no key.

**How it showed.** Twenty introductions of 6 MB, each a registry of a million tiny amendments, ended a sequencer that had 3 GiB.
A lying gateway's `Registry` reply, and any peer's `ProvenSlice`, had the same list.

**Cause.** Lists were bounded by their count and by the bytes behind them, but an item of 6 bytes is a struct of 300, in a slice
that `append` copied five times over. Closing the oldest introduction did not end its decoding, so any number ran at once.

**Fix.** `codec.DecodeWithin` has a budget of memory, and refuses a list by its length. Every message, and every registry or slice
from a gateway, gets 8 MiB and eight times its bytes, up to 128 MiB. One introduction is decoded at a time, and one that has lost its
place is dropped. Two more of the kind were found by reading: crypto/tls holds up to 256 KiB for each of 4,096 unproven
connections, which may now send 8 KiB; and a gateway decoded up to a million outcomes of an excerpt with 4,096 indexes.

| rejected | why |
|---|---|
| a lower count for amendments | it mends one list of many, and 157,000 are legal |
| the budget in `codec.Decode` | that also reads stored data and calls' arguments, where a refusal would change roots |
| check the proof first | a true proof is public, and can be sent with other amendments |

**Cost.** A stranger can still keep one core busy, and hold four frames of 32 MiB and one decoding. In the same test the
sequencers peaked at 311 MB, from 50, with `GOMEMLIMIT` at 2.7 GiB.

**Tests.** `TestAMessageOfTinyItemsIsRefusedBeforeItsMemoryIsSpent`, `TestAStrangersLongHandshakeIsNotRead`.
`TestTheDensestTrueValuesFitTheirRoom` guards the other side, and the simulator fails on any true message that does not decode.
