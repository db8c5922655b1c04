# A gateway ordered a bundle whose cancel it had read

**Found by** a test of gateways, after [an earlier fix](bundle-overtaken-beside-a-stopped-chain.md).

**How it showed.** In simulation, a bundle that was cancelled while it was checked or parked reached the log. Behind its signer's later call it aborts as `overtaken`.

**Cause.** Only the queue of admission heeded a cancel. A gateway that thaws reads a submission and its cancel together, and admits it at once.

**Fix.** A submission in line that nobody watches is dropped at each step toward a batch, and those that follow it are sent back. It stays if its sender's next one would be ordered without it.

**Cost.** A client that hangs up just after sending is less likely to have its call run.

**The rest cannot be fixed** while a stopped chain holds up no other, and no call runs late. Let a gateway freeze just before it hands the sequencers a batch with the bundle.
The others refuse the bundle, so the later call goes ahead. The gateway thaws and hands the batch on before it can read anything. The bundle is now in the log behind the later call,
so it either runs late or does not run. A chain could only skip it in place of the abort, and leave its id open; it would still not commit in the order of sending.

**Tests.** `TestASubmissionInLineThatIsCancelledBeforeItsBatchIsNotOrdered` and the one after it. `scripts/recovery/run faults-overtake` now allows one overtaken bundle in 100, where the earlier bug had three.
Three runs had none of 43,000.
