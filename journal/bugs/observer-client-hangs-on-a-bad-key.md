# TypeScript's `Observer` hung on a malformed API key, and printed it

**Found by** a test of the clients.

**How it showed.** With a line break inside the key, feeds retried for ever, and other calls failed with the key in their message.

**Cause.** Only `Client` checked the key. The platform's error about the header passed for an outage.

**Fix.** Both constructors make the same check.

**Cost.** None.

**Test.** "an observer's client refuses a key that no header can hold, and does not repeat it".
