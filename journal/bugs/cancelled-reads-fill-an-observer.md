# Cancelled reads took all of an observer's places

**Found by** a test of observers, on real processes.

**How it showed.** One address sent costly reads and cancelled each after 50 ms. Another's small reads were refused as `overloaded`.

**Cause.** [As at gateways](cancelled-reads-fill-an-executor.md), a read that ended gave its places back while the core still had its queries. So did a page of history.

**Fix.** Both keep their places until the core has answered, or for 3 s.

**Cost.** A caller that cancels is refused sooner.

**Test.** `TestCancelledQuestionsKeepTheirPlacesUntilTheCoreAnswers`.
