# One caller had all of an EVM server's bundles refused

**Found by** a test of EVM chains.

**How it showed.** One batch of 1,000 bundles that reverted got other callers `over_quota` for up to 111 s. Ten addresses could do the same
within their limits.

**Cause.** The server checked a caller's failures before a bundle, and charged after it. Nothing kept the callers' sum below what a gateway
allows the server. A committed bundle also earned credit each time that it was sent again.

**Fix.** A bundle counts against its caller and the server from its admission on. One that does not fit waits, with callers in turn, and
half of the server's allowance is kept for callers who use none. A commit earns credit once.

**Rejected.** Refusing what does not fit would fail honest bursts. Bounding the debt at a gateway would make bursts cheaper than steady
failures; there a debt delays only its own caller.

**Cost.** A caller has about 50 bundles of 500,000 gas open at a server, and busy callers 200 together. Bundles that wait for a silent chain
keep their room until they end.

**Tests.** `TestNoCallersCanUseUpTheServersAllowanceAtAGateway`, `TestABurstOfBundlesThatCommitIsNotRefused`.

The one line and the fixed half [held up other bundles](stopped-chain-holds-up-a-servers-bundles.md), and were replaced.
