# The command line signed a text argument as a number

**Found by** a test of the command line. `sku=12345` aborted for a text type with both `UnmarshalText` and `UnmarshalJSON`. At 450da15 it commits.

**Cause.** The fix for wrong types in `describe` gave every type with its own `UnmarshalJSON` no type at all. The command line reads a word of no
type as JSON, if it can.

**Fix.** An argument with both methods is text again, unless its own `MarshalJSON` writes its zero value as something else. That keeps a struct
around a `big.Int`, which takes no string, open to numbers.

**Option that lost.** Text for all such types is what 450da15 said, and is wrong for that struct.

**Test.** `TestATypeThatReadsTextAndJSONIsTextUnlessItWritesOtherwise`.
