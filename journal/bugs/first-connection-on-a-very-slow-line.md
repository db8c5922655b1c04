# The Go client's first call failed at a round trip of over 3 s

**Found by** [the work on slow lines](../reaching-a-gateway.md), which left it open.

**Cause.** Until TCP has connected nothing shows progress, and a try ended after 3 s of silence. The second try had longer, but the first call's retries were over by then.

**Fix.** While a client has never made a connection to any gateway, connecting may take 9 s. Once it has made one, its line is not to blame, and a dead gateway costs 3 s as before.

**What lost.** A longer wait for every gateway: each dead one would cost that. Waiting until `Timeout`: a firewall that drops packets would hold a command up for 90 s.

**Cost.** If all gateways drop a new client's packets, it says `unavailable` after 9 s, and not 3. A longer round trip still needs `Slack`.

**Test.** Two cases of `TestAHandshakeThatMakesProgressGoesOn`.
