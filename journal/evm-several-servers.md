# Several servers for one EVM chain

**The problem.** Other projects' bug reports tell of nonces that go wrong behind a balancer, and an earlier study showed the same here on two servers.
A wallet asked for its pending nonce and paid, every 150 ms. All 30 payments got a hash, and 12 vanished. And 100 payments with right nonces took 26 s.

The pool knew only closed blocks and itself. So another server's transaction stayed unseen for up to 250 ms, although it was final.

| option | result |
|---|---|
| Go by the outcomes of the open block | Chosen. It ends the crawl, but alone it only narrows the race to one trip through the log: in `TestAWalletThatAsksAnyServerForItsNonceLosesNoPayment` faster wallets still lost payments |
| Give the hash only once the transaction has run | Chosen. A server that loses the race for a nonce can then still say so. Alone with the first, a quick wallet got "nonce too low" for a nonce that it had just been given, since servers hear of a slot a moment apart |
| Ask the chain for its last outcome, and wait for that, before a nonce or a "not found" | Chosen. A page of history with one outcome is as fresh as any answer that any client has had. All waiting calls share one |
| Wait for the log's newest slot instead | Not tried. The follower of a quiet chain gets a span only every 5 s |
| Send a tick, and wait for its outcome, before each nonce, and give hashes at once | Not tried. The tick can pass the other server's transaction. It also closes a block, so the payment after it would wait 250 ms for its receipt, and each read would be stored for ever |
| Give hashes at once to a sender that seems to keep to one server | Not tried. No server can see that its caller asks another for nonces |
| Have servers tell each other of their pools | Not tried. Anyone may run one, and they do not know each other |

**The result,** on four cores that also ran the network: all 30 payments were mined, and the 100 took 2.2 s.

**The cost.** A sender that awaits each hash now makes one payment for each trip through the log, on one server too. The same 100 payments took 2.1 s there, where the earlier
study measured 0.3 s. A batch of 1,000 waits for few trips, and took 0.44 s. A nonce, an estimate or a "not found" costs a question to the chain, which took 16 ms on that busy machine.
To read just the nonce from the chain took as long.

**What stays.** A transaction behind a gap must get its hash at once, [or its sender may never fill the gap](bugs/payment-after-a-delegation-vanishes.md). One that the chain does not take gets it after 5 s,
since the pool goes on trying, and an error would be false. Those hashes promise nothing at other servers, which `TestAHashOfATransactionThatWaitsPromisesNothingAtOtherServers` asserts.

The pool used to take each block on a goroutine of its own. With slots only milliseconds apart, those could pass each other, and a transaction that had run would count as replaced. It now takes slots in order.
