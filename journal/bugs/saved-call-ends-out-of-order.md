# A saved call ended as `out_of_order`, and committed

**How it showed.** A device's payment was proven saved. An earlier call of its signer was then given up, and the gateway died. The payment ended with the error that means "not sent", so a program that paid again paid twice.

**Cause.** The check for calls that have yet to leave went by a field that being saved had cleared.

**Fix.** The check goes by whether the bytes have ever left. [The rebuilt order](../order-as-one-state-machine.md) then gave each call one state, which rules this kind out within one call.

**Between two calls.** A test on real processes, with proxies that deliver bytes late, found five in 29,000 calls whose resend ended so, though a key had signed them. Some had committed.
The same bytes may always go again, but the book knew them as such only while it had their first sending. A later commit could make it forget that while the resend waited in the queue.
It now marks the waiting repeats as it forgets their original, in both clients. `clients/order.json` has the scenario.

**Test.** `TestASavedCallGetsItsOutcomeThoughAnEarlierOneIsGivenUpAndItsGatewayDies`.
