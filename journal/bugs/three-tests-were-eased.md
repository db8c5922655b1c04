# Three tests were eased where the product was at fault

**Found by** a second reading of tests that had failed by chance. Each is now as it was in release 0.4.0.

| how it showed | cause | fix | test that fails without it |
|---|---|---|---|
| After a gateway's pause of half a second, a call for a stopped chain was pursued until it expired | The Go client took an overdue attempt for one that may be ordered, also once that attempt was refused | If all its attempts were refused, it ends as declined after `RetryFor`, as in TypeScript | `TestASubmissionIsDeclinedThoughItsFirstRefusalIsLate` |
| An abort lacked the leg of its live chain | The log spoke for any chain that was 100 ms late | A gateway waits 300 ms more for a chain that still reports | `TestAnAbortHasTheWordOfALiveChainThatIsAMomentLate` |
| A revocation left a key valid on a chain that was back a second later | The command retried a refusal for one second | Once the other chains have it, the command waits up to `--timeout` for those that lag | the revocation's step in `TestCommandsOnALocalNetwork`, but only by chance |

**Cost.** An abort comes 300 ms later if a chain reports but gives no word. A revocation beside a dead chain takes its timeout to say so.

**Left.** A gateway that pauses for over 1.2 s, or a chain that is over 400 ms late, still fails the first two tests.
