# A call that was sent in order was overtaken

**Found by** a test of the Go client on real processes, with a signer that used both a key and a device.

**Causes.** Go counted a call that was cancelled before it left as one that may be ordered. So its next sending kept the old number, and was either overtaken or signed again above the calls behind it. And in both clients a line forgot its highest number when it turned to another lane, so a waiting call did not see that it was passed.

**Fix.** A call that never left no longer counts. When a line turns, the calls that wait in the old lane keep its highest number as their floor.

**Cost.** One walk along the queue for each turn, which already waits for a proof.

**Tests.** `TestACallThatWasCancelledUnsentIsNotOvertakenWhenItIsSentAgain`, and "a waiting call is still passed after its line has turned to another lane" in `clients/order.json`.
