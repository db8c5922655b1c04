# A forgotten flag made a drill real

**Found by** a review of what the journal had left open.

**How it showed.** A copy that is restored without `--drill`, and then recovered, begins a real era. Clients and empty nodes that meet it leave the running network.

**Cause.** `restore` takes the absence of a flag for the real thing. A site that is cut off for a drill looks just like one after a disaster, so only the operator knows.

**Fix.** None yet. A plan now says in its first line whether it is of the real network. Only a flag for real restores would end this, and every operator's script would need it.

**Test.** `TestAForgottenFlagDoesNotMakeADrillReal`.
