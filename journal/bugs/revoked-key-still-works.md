# A revoked API key went on working

**Found by** a test of the clients, which followed the manual: "remove them to revoke it".

**How it showed.** 20 s later the key's open `watch` still got payments, and a new connection paid. By reading, removing the last key under `require_key` also kept the
gateway from starting.

**Cause.** The keys were read once, at the start.

**Fix.** A gateway reads the keys in its `node.toml` every second. A removed key's calls and streams end, and an added key works. While the file cannot be read, the
previous keys stay, with a warning. With `require_key` and no key the gateway runs, and refuses everybody.

**Options that lost.** Asking for a restart in the manual, which ends every other caller's streams. Reading on demand, as for certificates, since an open stream asks nothing.

**Cost.** One small file is read each second. Other settings, and the quota of a key that stays, still take a restart.

**Test.** `TestKeysFollowTheSettings` in `internal/process/api/access`.

**A slip in the fix.** A test of it rewrote `node.toml` in place, slowly. The first half was valid and had no `[clients]`, so every key
was revoked and its followers ended. A file that has lost `require_key` now counts as unreadable
(`TestSettingsThatAreHalfWrittenRevokeNoKey`). Other halves cannot be told from an edit, so replace the file by a rename.

**A slip in that.** An edit that turned `require_key` off and removed one of several keys revoked nothing until a restart. A file that
still lists a key is not cut off before `require_key`, so its keys count (`TestAKeyIsRevokedByAnEditThatAlsoTurnsRequireKeyOff`). One
that lost `require_key` and every key was still passed over, so that the revoked key was the only way in, as a later test of the clients showed. If such a
file names `require_key` or a `sha256` anywhere, it is not cut off either, and revokes as a faulty one does
(`TestTheLastKeyIsRevokedByAnEditThatAlsoTurnsRequireKeyOff`). A line that begins with `;` or `//` counts as a comment there. Only a file with no word of
either is passed over, with a warning: it is byte for byte the first half of the old one.
