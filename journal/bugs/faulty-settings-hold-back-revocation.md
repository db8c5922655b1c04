# An error in node.toml kept revoked API keys working

**Found by** a test of the clients. An edit that removed one key and gave a new one a name that was taken revoked nothing, and only the log said so.

**Cause.** The keys were followed only while the whole file was sound, down to the permissions of the TLS key.

**Fix.** A faulty file adds no key, but revokes each whose digest it no longer has outside a comment. That goes by the text, so it holds for a
file that is not even TOML. The same text must be read twice, a second apart, and under `require_key` must have that setting or a `sha256`, so
that a file in the middle of being written ends nobody's streams. Each new error is logged, and not only the first.

**Options that lost.** A line in `status` tells only an operator who looks, and the leaked key works meanwhile. Revoking all keys turns a typing
mistake into an outage. Decoding the keys alone misses errors of syntax.

**Cost.** Such a revocation takes two seconds. A mistake that damages a key's digest revokes that key until it is mended. A file that cannot be
opened, or is empty, revokes nothing.

**Test.** `TestARemovedKeyIsRevokedThoughTheSettingsHaveAnError` in `internal/process/roles`.
