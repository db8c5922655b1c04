# One caller's reads of past slots held up all payments

**Found by** a test of gateways.

**How it showed.** With 4,096 reads of different past slots open, others' payments through that gateway took over 700 ms in place of 19, and
some were refused.

**Cause.** Each read fetched its slot's header, and the gateway checked each header's signatures inside its events. Nothing bounded or
shared that.

**Fix.** Slices are checked beside the events, one at a time. A caller's reads ask for 32 headers at once, and the rest wait in its own
line.

**Rejected.** One bound for all callers: a slot that no sequencer gives would keep others' places. A cache does not help a caller who reads
each slot once.

**Cost.** A burst of more past slots than the gateway can fetch in 3 s gets `overloaded` for the rest.

**Tests.** `TestOneCallersReadsAskForFewPastSlotsAtOnce`.
