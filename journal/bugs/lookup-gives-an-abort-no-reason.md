# The API's `Lookup` gave an abort no reason

**Found by** two tests, of the clients and of a record of requests.

**How it showed.** An aborted id was `STAGE_FINAL` with no `reason` or `culprit`. Zero fields are left out, so that could pass for a commit.

**Cause.** Only the summary of all chains' words filled them in, and a lookup by id has one chain's.

**Fix.** They are filled in from that chain's outcome, and the schema says whose word they are. It costs nothing.

**Test.** "abort" in `TestOnARealNetwork`.
