# Fields of a bundle were dropped, and the rest committed

**What went wrong.** `@harborline/viem` copied only `chain`, `method` and `args` of a leg on a Go chain. A leg that was written for the TypeScript client lost its `then` and its
`account`, so a fee went unpaid and the wrong account paid. TypeScript's types did not help, since they allow further fields in any value that is no literal.

**The same kind elsewhere.** A reading of every interface that takes a submission found more:

| where | what was dropped |
|---|---|
| `@harborline/viem` | any unknown field of a bundle, a call, an amount or a crossing; `data` beside an `abi`; the contents of a `Map` or a `Set` in arguments |
| `harborline_prepareBundle` | any unknown field, and text after an EVM leg's arguments |
| the TypeScript client | unknown fields of a message, an open amount, a pass's terms and a change of keys, so that a misspelt `removeAll` left a stolen key in place |
| `Submit` and `Follow` in JSON | any unknown field, since they had to take the `version` of the command line's files |

The command line's bundle files were strict already.

**The fix.** Each of these refuses what it does not know. The package and the server now carry `then`, `account`, `memo` and `passes`.

**Tests.** "A leg on a Go chain has its further calls, its account and its memo" and the next in `evm/viem`, `TestAFieldThatABundleWouldLoseIsRefused`,
`TestASubmissionWithAFieldThatWouldBeDroppedIsRefused`, and the tests of fields in `draft.test.ts`.
