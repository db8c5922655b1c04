# Arguments arrived as other values than were signed

**Found by** a test of a chain author's work, and one of the API.

**How it showed.** 9007199254740993 inside a `map[string]any` reached the call as 9007199254740992, and committed. `null`
for a `time.Time` became year 1, though the manual refuses `null` for what cannot be nil. `describe` called a `*big.Int` a
string and a type with only `UnmarshalText` a `uint8`, so the command line could not make those calls. And a JSON `Read`
of market `1e-400` was answered for market 0.

**Causes.** The decoder copied `encoding/json` in both places: an interface gets a float, and `UnmarshalJSON` is handed
`null`. `schemaOf` described arguments by the methods that write them, text first. The gateway kept a query's text only if
it had 16 digits in a row, which is a guess at what a float changes.

**Fix.** Version 3 of the rules decodes in a third mode, which refuses both. Arguments and received messages are described
by the methods that read them, JSON first. The gateway always passes a JSON query's text on.

| rejected | why |
|---|---|
| give an `any` a `json.Number` | every author's `.(float64)` would panic |
| refuse only integers that a float does not hold | 2^60 is held, but is written back as 1152921504606847000 |

**Cost.** A type whose `UnmarshalJSON` gave `null` a meaning needs a pointer. A query with `1.0` for an integer is refused,
as it always was in `raw_args`.

**Tests.** `TestNoArgumentArrivesAsAnotherValue`, `TestArgumentsAreDescribedAsTheyAreReadAndResultsAsTheyAreWritten`,
`TestAStreamsArgumentsStayExact`.
