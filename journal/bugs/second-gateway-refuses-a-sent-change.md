# A change is called refused, though a gateway may have passed it on

**Found by** a test of sequencers, as a lead.

**How it showed.** Of two stand-ins for gateways, one took a change and hung up, and the other refused it. The client said `change_refused`, on which a command exits with 4.

**Cause.** Some checks are a gateway's own, and [it cannot know what another has sent](refused-upgrade-is-admitted.md). The client returned the last answer.

**Fix.** After a refusal, the client asks each gateway again that got the change and gave no answer. If one stays silent, the error is `unavailable`, and says both things.

**An option that lost.** Counting every failed try would hide all refusals while one gateway is down. Only one that was connected to counts.

**Cost.** One more call in that case.

**Test.** `TestNoChangeIsCalledRefusedWhileAnotherGatewayMayHavePassedItOn` in `client`.
