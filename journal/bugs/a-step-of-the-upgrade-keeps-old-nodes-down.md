# A step of the upgrade kept nodes of 0.5.0 from starting

**Who found it.** A test that followed the changelog's steps, with restarts between them.

**Symptom.** Between two steps, each restart of a node was final. Two of four sequencers then stopped the network.

**Cause.** The changelog had operators set `zone` before the agreed restart, and 0.5.0 refuses a setting that it does not know.

**Fix.** That step now comes after the restart.

**Test.** `scripts/upgrade 9e40df52 steps` reads the steps from the changelog, does each in that order, and restarts every node after it. It fails with the old step 6. `scripts/upgrade b351aa6b steps` does the same for 0.6.0.
A new step that names nodes or a command fails it, until the script has an action for that. The steps for the port, EVM servers, sessions and indexers are not carried out.
