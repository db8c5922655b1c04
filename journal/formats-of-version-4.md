# The formats of version 4

Version 4 had to carry a sender's order, two more kinds of signer, an account apart from its key, several calls in a leg and a
sponsor's pass. Three things constrained it. Old slots replay for ever. A draft with a salt and an expiry has one id, or a job that
builds it again pays twice. And ordinary Ed25519 traffic may cost at most 2% more.

## What the id covers

| option | result |
|---|---|
| One new header and leg for all submissions | The simplest decoder. But a job that sends a salted draft before the upgrade and builds it again afterwards gets a second id |
| The lowest version that has the fields, with the lane in the leg's digest | This was the first design, and it was wrong. The id is fixed by `Build`, and the order by `Send`. Submissions that are built in one order and sent in another would abort, and a salted draft could have no order at all |
| The lane and number under the signature, and outside the id | Chosen. Only the signer can make a copy with another number, and all copies share one id |

A pass is outside the id for the same reason: passes are renewed, and a draft must not get a new id with each.

The header then cannot say which form its legs have, since the id is the header's digest. So a leg says that itself. A method's
name has at most 64 bytes, and the byte 127 in place of its length marks the long form. Older programs failed at just that byte and
ignored the rest of the section. Each decoded entry therefore knows the newest rules under which its section had ended, which also
replaced the count of entries that was kept for release 0.1.0.

## Kinds of signer

A field for the kind would have had to follow the account into history, dry runs, drafts and applications' tables. A tag in the 32
bytes needs none of that. A prototype put the tag first. That would have given all wallets one entry in the index of accounts, which uses
the first 8 bytes, and one gateway, which is chosen by the first 2. So the tag comes last.

A wallet must show all legs, and a chain has only its own. EIP-712 hashes an array of structs as the hash of their hashes, so it is
enough that the header lists those. A header with a wallet does so for all its legs, and other headers stay on SHA-256. The chain's name is
inside the leg's hash, so each chain checks only its own name, and need not know of chains that were registered later.

For passkeys, nodes compare the start of the client's JSON, as WebAuthn's limited verification does. Parsing it would have made roots
depend on how parsers treat repeated names. Both kinds of ECDSA count only with the lower s, and clients convert. A verified user is
required, since a thief could otherwise use a security key without its PIN. With `userVerification: "discouraged"`, Chromium's
virtual authenticator did give an assertion without that flag, so the clients name this cause in their error.

viem gives the same signature, byte for byte, from the typed data of either client. No wallet extension or physical authenticator was tried.
Fuzzing found one panic, in the Go client: for a point off the curve, `x509.ParsePKIXPublicKey` returns a nil key of the right type beside its error.

## Parts without a meaning

Until [accounts](accounts.md) and [passes](passes.md) got their rules, another account, several calls and a pass made a leg ill-formed, in the one check that gateways, executors and clients share. An abort
with an outcome was the alternative. It lost because the signer does not sign the pass, so any gateway could have added one to use up an id.

## Cost

`BenchmarkGatewayChecks` and `BenchmarkExecutorChecks` take 128 transfers of different signers. These are nanoseconds for each transfer,
as medians of 150 alternating runs on one core of a busy AMD EPYC.

| | da203992 | no lane | with a lane |
|---|---|---|---|
| a gateway's decoding and hashing | 729 | 918 | 1,160 |
| the same with the signature's check | 20,273 | 20,472 | 20,255 |
| an executor's decoding and hashing | 923 | 1,005 | 1,187 |
| the same with the signature's check | 19,438 | 19,409 | 19,647 |

The whole check's difference is within the noise. By the first and third rows, a lane adds 2.1% to a gateway's checks and 1.4% to an
executor's; by the best runs, 1.5% and 0.8%. One gateway and two executors check each leg, which makes 1.6% by the medians. With the usual
prefix on its tag, the lane's digest took two blocks of SHA-256, so the tag is short. A lane adds up to 20 bytes to a leg.

A wallet's signature takes 173 to 190 µs to check, and a passkey's 79 to 95. The minified TypeScript client has grown from 86 to 102 KB
after gzip, mostly for the two curves.
