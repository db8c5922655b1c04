# Each gateway gets its own outcomes

**Problem.** An executor signs the Merkle root of a slot's outcomes, and sent the whole list to every gateway with a
call in it. A busy chain has calls from all gateways, so its traffic grew with gateways times load. Each of the
exchange's replicas sent 5, 15 and 58 MB a second at 25,000, 62,500 and 125,000 submissions, with 4 to 14 gateways.

| option | for | against |
|---|---|---|
| a signed page for each gateway | no proofs between nodes | a signature for each gateway and slot; roots would commit to who brought a call; a resend through another gateway needs a further page |
| a proof for each outcome | the gateway hashes nothing | 10 hashes beside an outcome of about 150 bytes, from each of 3 replicas |
| **an excerpt: a gateway's outcomes with one proof for them all** | one signature a slot, as before; roots and clients are unchanged | excerpts of one page can differ |

Only the last was built (`cfd1668`). A gateway's transactions lie side by side in a slot, so their proof is mostly the two
ways up from the ends of a run.

| measured | whole pages | excerpts |
|---|---|---|
| 200 chains, 125,000 a second, 10 gateways: one replica of the exchange sends | 34 MB a second | 4.3 |
| the same: all executors send | 217 MB a second | 65 |
| the same: cores of the gateways | 20.9 | 19.1 |
| `peak.toml` for 12 s on one machine, two runs each in turn: cores of the gateways | 5.05, 5.01 | 4.89, 4.93 |
| the same: cores of the executors | 9.15, 9.05 | 9.02, 9.06 |

**A true excerpt can still leave something out.** With whole pages, any list that matched the root was the list. Now a
lying replica can send a valid excerpt without some outcomes. So a gateway opens every offer whose indexes differ from
those that it has delivered, and passes over the others unread. That queue was first bounded only by bytes, and an
offer can be 4 bytes. A review found that a liar could so make a gateway's events quadratic, and an executor may now have
64 offers waiting under one attestation.

**What we missed at first.** An answer to a resend or a poll needs the tree too, and built it again from the page. Both
the number of such answers and the page grow with the load: at 43,000 calls a second this took a sixth of the exchange's
CPU. Records now keep their tree until they are saved (`53faa41`).
