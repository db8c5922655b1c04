# Large values took gigabytes of the indexer's memory

**Found by** a test of the indexer.

**How it showed.** With 100 values of 1 MB it reached 2.3 GB (the test's figure, from one run).

**Cause.** It fetched 64 parts ahead and wrote them as one statement, whatever their size.

**Fix.** Parts that are not yet written have at most 16 MiB together.

**Cost.** More statements when values are large.

**Test.** `TestASlowDatabaseLetsFewLargePartsPileUp`.
