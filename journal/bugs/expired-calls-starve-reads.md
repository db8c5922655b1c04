# One caller's expired submissions made others' reads fail

**Found by** a test of gateways.

**How it showed.** With 10,000 expired submissions open, another caller's reads of another chain got "too few of the chain's executors
answer".

**Cause.** The signatures of absences had strict priority over those of readings, and no window bounds expired submissions.

**Fix.** Absences have a queue of their own, after the others. Each queue gets a share of every check.

**Rejected.** Putting absences with the readings, which would still wait behind them.

**Cost.** Under a flood of readings and absences, receipts and outcomes get three quarters of each check.

**Tests.** `TestNoFloodOfOtherStatementsKeepsAReadingWaiting`.
