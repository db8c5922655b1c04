# A bundle file committed with a leg missing

**Found by** a test of the command line.

**How it showed.** With one leg under `[[legs]]` and one under `[[Legs]]`, only the second ran, with exit 0. With `args` and
`Args` in one leg, the later amount was paid.

**Cause.** go-toml matches a field by `strings.ToLower`, so the two keys were neither unknown nor repeated. JSON files had a
guard against that, and TOML had none.

**Fix.** `tomlfile.Decode` refuses a table with two keys that differ only in case, which covers topologies and `node.toml`.
Demanding the exact spelling lost: a node whose file says `[Archive]` starts today, and means one thing.

**Test.** `TestBundleFilesMeanOneThingOrAreRefused`.
