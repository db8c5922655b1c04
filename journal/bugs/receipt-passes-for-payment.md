# An ordinary message passed for a payment

**Found by** a test of a chain author's work.

**How it showed.** A call paid a tip on its own chain, and sent a receipt with the fields `to` and `amount`. A user paired
it with `receive` on `payments`, and got the amount a second time, out of others' deposits.

**Cause.** A payment's message has no mark of its kind, and a message does not tell which call sent it. `ReceivePayment`
was looser still, and took any order of the fields, or none.

**Fix,** under version 3. `bank.New` reserves the bytes of payments, and `ctx.Send` refuses them. `ReceivePayment` takes
only those exact bytes, so that sender and receiver agree on what a payment is; one function decides it for both.

| rejected | why |
|---|---|
| a mark in the message | clients sign its bytes, so every client and stored bundle file would break |
| refuse such bytes on every chain | two chains without money may exchange them harmlessly. A chain that keeps its own books writes its payments itself, and the manual tells it what they mean |
| refuse them wherever the bank is linked | a later version's import would change how the first one replays |

**Cost.** A call on a chain with a bank that sent payment bytes on purpose must use `bank.SendPayment`, which replays alike.

**Test.** `TestOnlyTheBankSendsWhatPassesForAPayment`.
