# Three edges of the clients' input

**Found by** a test of the client libraries, and the last by reading them.

| how it showed | cause | fix | test |
|---|---|---|---|
| In a page, `gateways: ["/"]` with an `apiKey` gave "Invalid URL" | The check for TLS took only absolute URLs | It resolves the URL against the page's, and the key goes to the URL that was checked | `transport.test.ts` |
| Go refused a `json.RawMessage` with the escape `\ufffd` inside `Args` | It took each such escape for a byte that the encoder had replaced | It discounts those of raw messages | `TestRawArgumentsMayEscapeTheReplacementCharacter` |
| TypeScript's `atLeast: 0` took a state of any age | Zero counted as a chosen slot | It is a default read, as in Go | `read.test.ts` |

**Options that lost.** A search of the arguments for invalid strings would miss those that a type's own `MarshalJSON` encodes, so that method's escapes are still refused.
`exactly: 0` stays the genesis in TypeScript: the newest state, as Go's zero value gives, would be a wrong answer there.

**Cost.** A walk over arguments that have the escape. A read with `atLeast: 0` takes as long as a default read.
