# The Go client never connected while a name server was down

**Found by** a test of the command line on real processes. I repeated it with two name servers on loopback, of which the first was silent: a payment failed after 10.4 s with "the gateway is silent".

**Cause.** Each lookup of the name then takes 5 s. A new stream may be silent for 3 s, and that counted the lookup, so the dial was broken off.

**Fix.** The resolver says when it begins and ends, through `httptrace`. The wait for the gateway stands still meanwhile, up to `Timeout`, and the lookup no longer counts as the gateway's distance. The same payment took 6.0 s.

**Cost.** None.

**Test.** `TestASlowLookupOfItsNameIsNotAGatewaysSilence`. Its dialer stands in for the resolver.
