# One frozen gateway blocked a browser for 11 s

**Found by** a test in Chromium, with three gateways behind one nginx. A payment took 11 s beside two sound gateways. (The figure is that test's.)

**Cause.** A browser runs one WebSocket handshake at a time for an address and port. The proxy held the frozen gateway's open, and the others queued behind it.

**Fix.** When two handshakes meet on one port, the first is closed, and each is made only once its gateway has answered a plain request. In the same test the slowest call then took 0.47 s.

| option | why not |
|---|---|
| close the first whenever a request moves on | On a line with long round trips, each new handshake would end the one before it |
| always ask first | Every page's first call would pay a round trip |

**Cost.** Handshakes that meet take one more request, and the first starts again, once.

**A test that was wrong.** The proxy of the network tests threw if a page closed its socket before the far one had opened, which now happened in 2 of 25 runs. It handles that error.

**Test.** "a frozen gateway's handshake does not hold up another's behind the same proxy", with a stand-in for the browser's queue.
