# The viem package refused a network's id as it is printed

**Found by** a test of [an earlier fix](server-takes-over-a-leg.md).

**How it showed.** With the right id as a bundle's `network`, `signBundle` said that the server had prepared it for another network.

**Cause.** It compared the text with one that starts with `0x`, which no other part of Harborline prints.

**Fix.** It takes both forms, at no cost.

**Tests.** "a server can change no term of a bundle" in `bundles.test.ts`.
