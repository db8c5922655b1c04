# Pages skip keys that are not UTF-8

**Found by** a test of the authors' kit, on real processes.

**How it showed.** A key had a title that was cut within a letter. Pages gave 3 of 7 entries upwards, and never ended downwards. Six of 7 scheduled calls got another key than they were given.

**Cause.** A page's `Next` and an appointment hold their keys as JSON, which writes U+FFFD for such a byte.

**Fix.** From version 5 on, ranges, pages' keys and scheduled calls' arguments spell each such byte as one of the last 128 code points, and read it back (`appjson/bytewise.go`).

**Options that lost.** An opaque cursor is a new field of `Range`, which changes the layout of any stored range and the arguments that old slots take. Lone surrogates do not survive `jq` or Go's clients.
Refusing such arguments in `Schedule` would fail a call for one user's title.

**Cost.** Such arguments need [a mark](upgrade-changes-scheduled-text.md). A key's field that is tagged `json:"-"` is still lost.

**Tests.** `internal/executor/resolve/bytewise_test.go`.
