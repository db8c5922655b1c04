# `recover` hung for minutes beside a silent bucket

**Found by** a test of restores.

**How it showed.** After a restore of 12 storage nodes, with their S3 server frozen, `recover` printed nothing for over 7 minutes, though its `--timeout` was 30 s (that test's runs).

**Cause.** A survey counted its looks as a second each, whatever they took. Each look asked the storage nodes for their debts one after another, and each of those waited for its archive.

**Fix.** A survey goes by the clock. It asks all storage nodes that have come equally far at once, and all executors of a chain. After 8 s the command says what it is waiting for.
A survey that runs out of time is unsettled, as before, and so proposes no earlier end.

**What lost.** Asking a silent node no second time. An archive that comes back during the survey would not be seen.

**Cost.** Where each look waits 5 s for a machine that is gone, nodes that are catching up get 30 s, and no longer three minutes. `--timeout` gives them more. The look that is under way at the limit still ends.

**Test.** `TestASurveyEndsInItsTimeWhileArchivesHang`.
