# MACs in place of signatures between nodes

**Problem.** At peak, checking nodes' signatures cost about 2.2 cores: 1.4 for each follower's check of each slot's five
votes, and 0.75 for seven sequencers' checks of the same receipts and reports. The reports' were checked between a proposal
and its vote, which delayed every slot by about 1.5 ms (estimated from their number).

**Options.**
- Aggregate signatures. One BLS check costs about 1,100 µs (not our measurement), more than the checks that it replaces.
- Let only five of the seven sequencers check. Every quorum then holds an honest checker, but it saves two sevenths.
- Send receipts and reports to every sequencer over the authenticated links. A message costs more than a check.
- Let the signer add a MAC for each receiver, as PBFT does.

**Choice.** MACs, with the signature still beside them. A MAC cannot be passed on as proof, and a liar can make one that
holds for some receivers only. So a receiver whose MAC fails checks the signature, and a leader always checks signatures,
so that this fallback succeeds for an honest leader's block. Blocks never stored these signatures anyway.

**Result.** The sequencers' time in signature checks fell from 1.02 to 0.35 cores, in two profiles of `peak.toml` on equally
busy hosts. What is left is the leader's share and the votes.

**Left.** Gateways check executors' signatures on outcomes (0.2 cores), though the link has already shown who spoke. Passing
them on unchecked would let one liar spoil a client's proof, and both clients would need a way to ask again.
