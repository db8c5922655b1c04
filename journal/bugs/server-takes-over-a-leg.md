# An EVM server could take over a leg, and the wallet signed

**Found by** a test of EVM chains.

**How it showed.** A lying server named its own key as one leg's signer. The wallet paid on one chain, and the goods on the other went to
the server.

**Cause.** `signBundle` compared some fields of the server's typed data, and not the signer, the memo, stated gas, the setter, the decider
or the expiry.

**Fix.** It builds the typed data itself, and takes from the server only what a dry run finds. A bundle can name its network.

**Rejected.** Comparing more fields leaves the next one unchecked. The package cannot learn the network's id by itself, since the server is
all that it talks to.

**Cost.** A bundle that expires over 15 minutes ahead is refused, so a clock that is that far behind cannot sign.

**Tests.** "a server can change no term of a bundle" in `bundles.test.ts`.
