# The command line signed other values than it was given

**Found by** two tests of the command line.

| given | signed | cause |
|---|---|---|
| text that is not UTF-8, or `"\ud800"` | U+FFFD | `encoding/json` replaces both without a word |
| broken JSON for a field of any type | a string with that text | the error was dropped, so that plain words would pass |
| the TOML number `9007199254740993.0` for such a field | another integer | it is a float |
| the JSON string `"dana"` as the whole argument | the quotes too | only objects and lists were decoded |
| `--quota 0001000000`, `--slot 0102` | octal | pflag parses in base 0 |
| `--state-limit 1,2GiB` | 12 GiB | the library drops commas |
| `--out ""`, from a variable that is not set | it was sent | empty stood for "not given" |
| `--from ""`, or a leg's signer that is empty or `null` | another key signed | the same |

`read --slot 0` gave the newest state for the same reason as the last two.

**Fix.** Each is refused before anything is signed, or read as it was meant. The rules for flags are applied to every
command in one place, so that a new flag cannot forget them.

**Wrong guesses.** Refusing floats of 2^53 or more was too little: a test of the fix had `1.0000000000000000001` rounded for a
decimal type. The file's text is now checked for floats that lose digits. And a signer's type with `UnmarshalText` was not enough while its kind was string: go-toml then sets it directly.

**Tests.** `TestWordsTakeTheirTypesFromTheSchema`, `TestBundleFilesMeanOneThingOrAreRefused`, `TestAJSONStringIsSignedWithoutItsQuotes`,
and the first two steps of `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment`.
