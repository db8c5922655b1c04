# Three planted bugs no longer did what they say

**Found by** a run of `harborline-sim plant`, which caught the other 52.

**How it showed.** `plant` called each of them missed. CI only sees that an edit fits and compiles.

| bug | cause | fix |
|---|---|---|
| `scheduled-call-comes-early` | A chain now checks an appointment's time again before it starts the call | the bug moves both checks |
| `no-fence` | Its case had come to stand behind the one that waits | the bug edits that one |
| `no-recoding-check`, on processes | Small sections go to storage whole, and nodes that code them refuse a garbled root. So the lie only stuck its lane, unless a busy machine made the sections large | the lying gateways send no section whole |

**A wrong guess** for the last was that all executors happened to read the same shards. Storage nodes that steered them apart changed nothing. The nodes' metrics then showed the refusals.
A miss on processes now names the run's failures.

**Cost.** None. No check has changed.

**Test.** `harborline-sim plant scheduled-call-comes-early no-fence no-recoding-check`.
