# One long error text made a chain's reports unreadable

**Found by** a test of execution. A message had an unknown field with a name of 400 bytes, and the call went on after that error until
the meter stopped it. Sequencers could not decode the chain's report, and other users' bundles timed out for 200 slots.

**Cause.** A run that was unwound returned its first error as it was. Every other error is cut to 256 bytes. The codec's limits bind
only decoders, so the verdict was signed and sent.

**Fix.** Under version 3 of the rules that error is cut too. The text is in old roots, so older slots keep it. A checkpoint or fork
that was taken meanwhile could not be decoded either: a chain's own snapshot now takes the long text. If such a no is still open
at the switch, it is reported again as `conflict`.

**What lost.** Cutting the text in the encoder, which would change what old slots hash.

**Cost.** None.

**Tests.** `TestALongErrorTextIsCutToWhatAReportCanCarry` and `TestALongErrorTextOfOlderRulesIsRestoredAndNotReportedAgain` in `internal/executor/resolve`.
