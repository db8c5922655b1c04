# An API key with its line end half worked in Go

**Found by** a test of the clients.

**How it showed.** With the key read from its file, `Submit` worked, and `Lookup` said that the network was down.

**Cause.** The stream sends the key in hex, and calls put it in a header as it was.

**Fix.** `New` drops the space around it. Both clients refuse a key with a character that is not printable ASCII.

**Rejected.** Trimming at each use, which leaves a bad key looking like an outage.

**Cost.** None.

**Tests.** `TestAnAPIKeyLosesItsLineEnd`.
