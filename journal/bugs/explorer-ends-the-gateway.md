# One visit to an account's page ended the gateway

**Found by** a test of the gateway under stress, on a network of 16 chains.

**How it showed.** `GET /explorer/accounts/ACCOUNT`, with no key, ended the process with a failed type assertion. It took
chains whose descriptions add up to over 250,000 bytes. Those were never cached, so every visit did it again.

**Cause.** The explorer calls the API's methods from within the process. `callWithin` gave such a call a meter but no caller.
Only a read with a large answer asks for the caller, to wait for processor time, and the explorer's tests had a fake source.

**Fix.** `callWithin` puts the explorer's caller in the context, as `limitCallers` does for any other call.

**It came back once.** `Roots` and `Status` reached the service without `callWithin`, and `Roots` was then given a budget for each caller. The tests in a browser
found that the overview ended the gateway. Every method of the API that the explorer uses now goes through `callWithin`.

**Option that lost.** Recovering from panics in the explorer's goroutines. They call into the core, and a core that has
panicked must not go on.

**Cost.** None.

**Test.** `TestTheExplorersCallsHaveACaller` in `internal/process/api`, through the real service.
