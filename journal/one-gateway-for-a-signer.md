# One gateway for a signer whose bundles wait

**Problem.** Calls go to their chains' usual gateways. A bundle whose signer has unsaved calls at two of them waits in its client until one is saved, or it could overtake that call.
It then misses a beat or two. In a trace of `peak` on 32 vCPUs, the slowest 2% of bundles had waited 9 ms there on average. The p99 was 82 ms, and 78 among those that had not waited.

| option | verdict |
|---|---|
| Send the bundle at once | The earlier call could abort as `overtaken` |
| Send copies of the earlier calls through the bundle's gateway | Not built. Those calls may follow others on further chains, and each copy is an attempt to keep track of |
| Route every call by its signer | Not built. Every gateway would have a section for every chain |
| [Follow the signer's last unsaved call](slow-gateways.md#keeping-a-signer-at-one-gateway) | It ends most waits. But a service with one key would put all its chains on one gateway, even if it sent no bundle |
| **Do so only for a signer whose bundle has waited,** until it has sent none for 5 s | Taken, in both clients. Only such signers are remembered, and a gateway that is unwell or overloaded is not followed |

A call that follows another in its line still goes where that one is, so the order is kept as before.

**Gain.** The two took turns within one run, for half a second each, so that both met the same host.

| | bundles that left over 5 ms late | mean wait of those with a deciding leg, ms | gateways' cores | p99, ms |
|---|---|---|---|---|
| `peak` on a busy host: by chain; now | 3.9%; 1.3% | 1.6; 0.7 | 3.72; 3.67 | 138; 168 |
| `half-peak` | 0.8%; 0.2% | 0.8; 0.5 | 2.42; 2.49 | 95; 92 |

The late bundles that remain include those of a late generator. **No gain in the p99 was shown,** since the host's noise was larger: five variants with the new routing had 168 to 215 in that run of `peak`.
The first trace suggests up to 4 ms on a calm host. Three pairs on such a host are still owed.
