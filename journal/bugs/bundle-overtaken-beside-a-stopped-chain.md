# A bundle is overtaken when a gateway fails beside a stopped chain

This one is still open. It costs an abort, and gives no wrong answer.

**Found by** the fault workloads. A gateway fails with a bundle, and the others refuse it since one of its chains lags. Its signer's next call leaves that chain out
and goes ahead. The bundle then aborts as `overtaken`.

**Cause.** The failed gateway may have ordered the bundle, so only an outcome can end it. The later call must not wait for a chain that it does not name, and the
bundle must not run after the later call. So it cannot commit.

| option | result |
|---|---|
| Later calls wait behind such a bundle | Built. The bundle commits, but a stopped chain then holds up its signer on the others, and `TestBundlesWithALaggingChainHoldUpNoCallOnTheirOtherChain` fails |
| Sign the bundle again at a later position | Not built: it would run after a later call |
| Send no further copy, and only look it up | Not built: it ends as `expired`, which must be signed anew too, and takes up to a minute longer |

Overload alone had once done the same to 56 of 27,000 bundles. That did not repeat. Six runs of 20 s on a network of three chains shed 3% to 27% of up to 50,000 submissions a second,
through load, large legs, a paused chain, paused sequencers and a restart of all nodes. None was overtaken. No cause was found, so the known issue stays.

**Test.** `TestABundleIsNotOvertakenWhenAGatewayFailsBesideAStoppedChain`, which is expected to fail.
