# The client libraries signed other values than they were given

**Found by** a test of the clients; the Go half by reading.

**How it showed.** TypeScript signed the memo "invoice 17" as ten bytes that were mostly zero, and a `Map` or a `Set` as
`{}`. Go signed U+FFFD for bytes that are not UTF-8.

**Cause.** The codec took anything with a length, and both JSON encoders replace what they cannot write.

**Fix.** Each is `malformed`, as are functions, invalid dates, `undefined` in an array, and half a surrogate pair in a
method. Go finds the escape that its encoder writes only for such bytes.

**Rejected.** Converting them: a string or a `Map` has more than one plausible encoding, and the id depends on it.

**Cost.** A `json.RawMessage` inside Go arguments that spells out `\ufffd` is refused too. Passing all the arguments as bytes
avoids that.

**Tests.** `TestArgumentsAreNotChangedToMakeThemText`; "no other value is signed than was given" in `once.test.ts`.
