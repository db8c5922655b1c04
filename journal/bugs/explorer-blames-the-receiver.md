# A history's row blamed the receiver for the payer's overdraft

**Found by** a test of the explorer in a browser. In 5 of 12 forced overdrafts the row said "message_mismatch on cards".

**Cause.** A leg that fails in its dry run sends no message, so its receiver refuses too. A row had only the first refusal in the log.

**Fix.** A row has every refusal that was logged up to 4 slots after the abort. That is not enough, since a deciding leg never runs after another's no. So
`message_mismatch` is never given as a chain's fault in a row, and comes last on the bundle's page.

**Test.** `TestARowHasEachLegsRefusal`, and the browser test "blames no receiver for the message that a failed leg did not send".
