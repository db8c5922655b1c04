# The explorer gave one leg's refusal to all

**Found by** a test of the explorer in a browser.

**How it showed.** For some overdrafts across chains, the banner named only the receiver. A history showed one reason on every leg.

**Cause.** An overdraft that is large enough also passes the receiver's `claim_limit`. If several legs say no, the outcome has the first in the log. The banner showed only that, and a history's rows left out whose it was.

**Fix.** The banner adds every other no that was logged up to 4 slots after the abort, and a row names the chain that its abort is due to.
The outcome's own reason stays, since it is signed and true.

**Test.** The browser test "gives each refusal to the chain that made it", and `TestARefusalJustAfterTheAbortIsShown`.
