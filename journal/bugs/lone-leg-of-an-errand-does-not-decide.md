# An errand's lone leg on another chain did not decide

**Found by** a reading of the viem package, during a test of EVM chains. It was confirmed on the call's bytes, and not on a network.

**Cause.** `errandCall` named a deciding leg only among several. But the home adds its own leg to a lone one elsewhere. A contended chain such as the exchange refuses a leg that does not decide as `no_hold`, so such an errand could only lapse.

**Fix.** That leg decides.

**Cost.** One more request to the server for such an errand.

**Test.** "an errand's only leg decides, unless it is on the home".
