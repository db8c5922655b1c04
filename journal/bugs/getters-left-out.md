# TypeScript signed arguments without a class's getters

**Found by** a review of the clients, by reading.

**How it showed.** An instance with `get amount()` was signed without `amount`, which a chain takes as zero or as its default.

**Cause.** `JSON.stringify` writes only an object's own fields.

**Fix.** An object that inherits a getter or a field, and has no `toJSON`, is refused as `malformed`, with the field's name.

**Rejected.** Signing the getters: some are conveniences that the chain does not know, and the id of a draft with a salt and an
expiry would change between releases.

**Cost.** A program that passes such an instance must give a plain object, or define `toJSON`.

**Test.** "a field that JSON would leave out is refused" in `once.test.ts`.

**One more kind,** found by reading: an object's own getter that is not enumerable, as `Object.defineProperty` makes by default, was
left out too. It is refused as well (`json.test.ts`). A hidden field that is no getter is still left out, since libraries mark objects so.
