# A recovery does not say that clients have lost all gateways

**Found by** a test of restores, as a lead.

**How it showed.** A plan gave every gateway a new URL, and did not say that clients need the file `registry`.

**Cause.** It went only by whether enough sequencers witness the era.

**Fix.** The plan and its last step also say so if no URL is kept.

**An option that lost.** Refusing such a plan would rule out a restore at another site.

**Cost.** None.

**Test.** `TestAPlanThatKeepsNoGatewaysURLSaysThatClientsNeedAFile` in `internal/tools/cli`.
