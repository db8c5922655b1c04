# Two copies of a folder ran if they could not reach each other

**Found by** reading, and shown in simulated time.

**How it showed.** Two sequencers with one key both signed. That uses up one of the liars that the network bears.

**Cause.** A node looked for its copy only by dialling its own registered address, and only until it had found itself.

**Fix.** A few seconds after its start, and then about once a minute, a node gives a nonce to a random sequencer or storage node. That peer takes it to the node's address, where the process signs it with its own serial. A signature of the node's key with another serial proves a live copy, and the node stops. No liar can make that up, or replay an earlier one. The copy at the address runs on.

**What lost.** Nonces in slots are not signed, so a lying leader could make one up. Signed ones would change the blocks. A vote of the node's key that it has not cast comes after the harm, stops both copies, and serves no other role.

**Cost.** Two TLS handshakes a minute for each node. Both copies can sign until then. Copies that share no peer cannot be found by any means.

**Test.** `TestOneOfTwoCopiesStopsThoughOnlyAPeerReachesBoth` in `internal/localnet`, on real processes. It replaces a simulated one, since the simulator has no addresses.
