# During a migration, a sound bundle was called `malformed`

**Who found it.** A test of the TypeScript client beside a chain's upgrade.

**Symptom.** `prepare` failed as `malformed`. Go and the command line had the code `migrating`, but not as worth a retry.

**Cause.** TypeScript gave every refusal of a dry run that one code. Go passed a chain's code on, and knew none that ends by itself.

**Fix.** Both pass the code on, and `migrating` is retryable. The command line exits as for any service that is unavailable.

**Tests.** `TestAChainThatMigratesIsWorthAskingAgain`, and "a chain that migrates refuses a dry run with its own code" in TypeScript.
