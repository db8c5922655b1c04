# Small faults that a newcomer meets

**Found by** a test of the manual as a newcomer follows it.

| how it showed | cause | fix | test |
|---|---|---|---|
| `init` exited with 1 for a wrong file | the error had no class | it is bad input | `zones_test.go` in `cli` |
| a no-break space in TOML was reported as `U+00C2 'Â'`, or not at all | the decoder names one byte | the error names the whole character at its place | `TestAnErrorNamesAWholeCharacter` |
| names were refused inside the arguments of `_answer` | those take any value, so nothing said that a field is an account | the named query's schema applies | `assetSteps` in `cli` |
| `--methods _answer` was refused | the list of a chain's calls leaves out the built-in ones | it is allowed, as the chain allows it | the same |
| `chain run shop/`, as a shell completes it, was refused | the slash counted as part of the name | it and `chain register` drop that | `TestAChainIsNamedAsAShell…` |
| an archive's manual had dead links to contracts | only `--evm` packed them, and not all | the script packs what the manual links to | none |

**Left as they are.** `node` exits with 1 for a wrong file. Go exits with 2 after a panic, so that code would tell a supervisor nothing. The manual now says so.
A bank's genesis data in UTF-16 is refused, with a message that names UTF-8. The registry has the digest of its bytes, and accounts follow as raw ones, so no command may convert it.
