# A step of the upgrade kept nodes of 0.5.0 from starting

**Who found it.** A test that followed the changelog's steps, with restarts between them.

**Symptom.** Between two steps, each restart of a node was final. Two of four sequencers then stopped the network.

**Cause.** The changelog had operators set `zone` before the agreed restart, and 0.5.0 refuses a setting that it does not know.

**Fix.** That step now comes after the restart.

**Test.** None in CI yet: no test follows the changelog's steps.
