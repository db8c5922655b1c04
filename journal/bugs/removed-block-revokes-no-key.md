# Removing all of `[clients]` revoked no key

**Found by** a test of the clients.

**How it showed.** An operator removed every line that the manual had him add, and the key went on working.

**Cause.** A file without any word of keys was taken for half written, for ever.

**Fix.** If the file is otherwise sound, it revokes once it has been read twice alike.

**Cost.** A writer that stops for over a second just before `[clients]` ends all calls with keys. They work again when the file is whole. An
empty file still revokes nothing.

**Tests.** `TestTheLastKeyIsRevokedByAnEditThatAlsoTurnsRequireKeyOff`.
