# An observer's follower from now skipped payments

**Found by** a test of the clients.

**How it showed.** Go's and TypeScript's `Observer` began to watch while the observer was restarting. Neither showed a payment that was made 2 s later, and neither gave an error.
A feed of changes from `now` had the same flaw.

**Cause.** Until the first cursor came, each try asked for "now" anew.

**Fix.** A further try says how long ago the first was, in `began_ms_ago`, and the server finds that slot by the log's times. If a first message takes over 2 s, the client asks once more.
A feed of changes takes the whole state instead, as whenever it cannot have all changes.

**Rejected.** Going back by as many slots as may have passed, as a `Client` does: an observer's client has no genesis, and so no pace of slots. A time of day: it trusts the client's clock.

**Cost.** A new field in `WatchRequest`, which observers of release 0.4.0 ignore. The search reads about twice as many headers as the count of missed slots has bits.
A watch starts as much earlier as the observer lags.

**Tests.** `TestAFollowerFromNowKeepsItsStartThroughAnOutage`, and its twin in `observer.test.ts`.
