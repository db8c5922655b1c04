# A flag's list lost all lines but the first

**Who found it.** A test of the command line as a newcomer uses it.

**Symptom.** `account remove KEY --chains "$(cat chains.txt)"` revoked the key on the first chain and exited with 0. The key then spent on the second.

**Cause.** pflag reads a list as one record of CSV, and drops the rest without a word. That held for every flag with a list: `--payees`, `--sponsors`, `--key`, `--gone`, `--event` and the others.

**Fix.** The place that already holds all commands' flags to the same rules now reads each line of a list, and trims the items. Refusing a line break lost, since the user's meaning is plain.
Flags of pairs, such as `--spend-asset`, already refuse one.
The first form of the fix took a value of only blanks for an empty list, with which `--sponsors` opens a chain to all. A test of the fix found that, and such a value is refused again.

**Test.** `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment/lists_of_several_lines`.
