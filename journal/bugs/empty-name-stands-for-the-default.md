# An empty signer or decider stood for the default

**Found by** a test of the clients. With `signer = {}` in a TOML leg, the file's signer paid.

**Cause.** The guard against an empty signer was a struct's `UnmarshalText`. The TOML decoder fills a struct from a table without calling that.

**Elsewhere.** Each field was tried with ten kinds of value, and only the signers took a table, a number or a truth value. But `decider = ""`
and `"decider": null`, which is "none" in TypeScript, let a dry run choose. `--from ""`, as from an unset shell variable, let the file's or the
environment's signer pay, and `--out ""` sent what was to be written to a file.

**Fix.** Signers are plain strings, which take only text. An empty or null signer or decider is looked for in the file as written. `call`,
`bundle` and `sign` refuse an empty `--from` or `--out`.

**A wrong guess** was that a named string type would keep the guard. The decoder sets such a one directly.

**Cost.** A file with an empty decider, or a signer without quotes, is refused with a message.

**Tests.** `TestBundleFilesMeanOneThingOrAreRefused` and `TestAnEmptyFlagDoesNotStandForItsDefault` in `internal/tools/cli`.
