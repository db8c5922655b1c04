# A contract could close while its port was open

**Found by** a test of the port, on real processes.

**How it showed.** With short times, and three wardens down, a user took her money out on Ethereum and then paid it to a shop on the port. A delay of 3 days beside the default silence does the same.

**Cause.** `deploy` derived the port's pause from the delay, and never compared it with the silence. Six times a large delay also overflowed.

**Fix.** `deploy` refuses a silence that does not outlast the pause by an hour, before it sends anything.

**Cost.** A port that was deployed with such times keeps them. Neither side can change them, so it must be emptied and replaced.

**Tests.** `TestNoContractCanCloseWhileItsPortIsOpen` in `evm/port/ethereum`.
