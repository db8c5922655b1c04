# Answers differed from their description and their generated types

**Found by** tests of the authors' API and of the client libraries.

**How it showed.** A result's `big.Int` of 1234 was written as `{}`. A nil pointer came as `null`, which its TypeScript type excluded. `resultOf` gave the list of a leg's several
results, typed as one.

**Cause.** The description goes by the methods of a type's pointer. The encoder, like `encoding/json`, used those only where a value had an address. `Schema` could not say
"or null". An outcome did not tell how many calls a leg had.

**Fix.** Under version 5 of the rules, the encoder copies such a value and uses the method, in results, events, messages and scheduled calls. Earlier slots have the quirk `UnaddressedJSON`.
Observers show entries the new way. A written pointer is `nullable`, unless it is omitted when nil. A submitted leg has `furtherCalls`, for which `resultOf` gives nothing.

**Rejected.** Refusing such types where they are declared: running programs would not start, and an `any` hides them. One addressable copy of the whole value: it misses maps and interfaces.

**Cost.** One copy for each such value. A chain says `nullable` only once its program is built again. A lookup does not know a leg's calls, so there `resultOf` takes its caller's word.

**Tests.** `TestAValueIsWrittenByItsPointersMethods`, which also holds version 4's bytes, `TestATypeHasNullWhereAChainWritesIt`, and the TypeScript test of the package.
