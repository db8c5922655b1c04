# The TypeScript client failed or waited in ordinary places

**Found by** an earlier study, which replayed other clients' public bug reports on real processes. The figures before the fix are that study's.

| place | before | after | cause |
|---|---|---|---|
| a function that is frozen for 12 s, while its NAT forgets | 11.2 s | 0.11 to 0.12 s | Idleness was counted in timer ticks, which a freeze stops |
| the same, frozen for 2 or 5 s, with one gateway | not measured | 0.34 to 0.38 s | Silence was trusted for 10 s |
| a name with IPv4 and IPv6, 300 ms away | "fetch failed" | commits in 2.2 s, with the connection | Node drops each address but the last after 250 ms |
| Bun | a `TypeError` at each connection | pays, and the process ends | Bun's WebSocket has no Node socket behind it |
| behind an outgoing proxy | no way out | commits | Neither `fetch` nor `ws` reads `HTTPS_PROXY` |

**Fix.** Node's streams and calls now get their connections from one function, which races a name's addresses, tunnels through a proxy, and reports each step of a handshake as progress.
With a round trip of 2.5 s over TLS, a payment, a page of history and a watch all work. Bun needed no code of its own: given a connection, it uses it, and the client can count its bytes and let go of it.

Idleness now goes by the wall's clock. That alone would leave short freezes, open watches and a change of network. The missing fact there is whether the gateway is frozen or the way is dead,
and a new connection that opens while the old one owes a pong tells them apart.

That was wrong for Bun 1.3.11, which passes over the connection that it is given. A call named no host, so it went to port 80 of the program's own machine. It now names its protocol, host and port too.

**What lost.** A longer limit for each address makes every connection wait that long where IPv6 is dead, and still fails on a slower line. A dispatcher for `fetch` would add a large package,
which Bun and Deno ignore, and streams would need a second way to the proxy. Racing at every silence would break a browser's stream during each long reply, since a browser sees no part of a message.
These were reasoned, and not built.

**Cost.** Calls in Node no longer go through the global `fetch`. A call on a kept connection that is under 4 s old is still trusted.

**Tests.** `reach.test.ts`. CI has neither Bun nor Deno.
