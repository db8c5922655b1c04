# An author's table shared keys with the bank's, and an imported one stopped a start

**Found by** a test of a chain author's work, and one of compatibility with 0.1.0.

**How it showed.** A chain built on `bank.New` declared counters named `escrow` and `reserve`. They were the bank's own, so
one user withdrew another's deposit, and a bonus was paid from 2^62 that nobody had funded. The other way round, a chain
that imported another's package for a type did not start, since both had a table `credit`.

**Cause.** One flaw: tables are package variables, and nothing said which of them an application uses. The check of
layouts guessed "all but the bundled applications'". That is too few for a bank that runs, and too many for an import.

**Fix.** An application notes the packages that declare its calls, queries and genesis. Where two packages declare one
name, it belongs to the one that runs, and to Harborline's own if both do.

- A new chain is refused, at `check` and at its start, if any package takes a name of a bundled one that its first version runs.
- A package that does not run may be an import or one with the author's tables, and nothing at the start tells which. Where
  it meets an author's package that runs, it is left out of the check, and under version 3 using it fails with `name_taken`.
- That failure also guards chains that already run, and `apptest`. It needs a key that the other table could have, so a
  chain whose `escrow` is by account, and never met the bank's, goes on. Migrations are exempt, to move the entries.

| rejected | why |
|---|---|
| refuse old chains at their start too | they could neither replay nor migrate |
| move the bank's keys out of reach | every access would have to ask under which rules the chain began |
| refuse in `apptest.Add` | one test package often has a toy `balance` for one chain and a bank for another |

**A wrong guess.** At first any table of a package that does not run gave way. A test that uses `bank.Balances` without
`bank.New`, beside a toy `balance`, then failed. Harborline's own tables never give way.

A test of the fix found three more. A table in a package of its own, used through `Key`, passed both guards, so such packages
count against the bank's names. A first version with `reserve` could never gain a bank, so only the first version is judged
at the start. And the advised migration met the bank's own key and stopped the chain, so a walk passes over a rival's keys.

A third test found two faults in those answers. The bank of a later version took the first one's `escrow` entries for its own, so
that version must now visit such a table in its migration. And `MigrateTable` still met the bank's counter under a key that decoded,
so a walk also passes over a rival's values.

**Cost.** On an older chain, a key that the bank could have but never had, such as deal 5000 in `escrow`, is out of reach until
its owner migrates it. Nothing in a call tells it from one that a chain registered tomorrow will have. Funds that wait can be
got back, and stolen ones cannot.

**Left as it was.** Two packages of which neither runs, with one name and two layouts, are still refused, with both places
named. They could be two versions of the author's tables.

**Two more ways in,** found by a fourth test.

| how it showed | cause | fix, under version 3 |
|---|---|---|
| `ctx.Add(deals.Key(4), 500)` added to the bank's escrow. So did the same bytes with no table, on a new chain too | only tables were guarded | raw access fails for a key that a running bundled table could have. Tables no longer go through the raw methods, and only the exchange's own calls use its raw keys |
| a chain went back to a version without the bank and stored deals, which its third version's bank took for escrow | a name was taken only while the bank ran | it stays taken when the chain leaves a version with the bank, which the registry tells |

`bank.Balances.Key` is public, so a raw balance passes unless a running package has a `balance` of its own. Nothing tells it from the same bytes made by hand.
Marking the string that `Key` returns lost, since programs store and compare such strings. Having the third version migrate lost too: by then nothing tells the deals
from the bank's own entries. That still holds for a chain that went back before version 3 of the rules. An executor now stops if its program lacks a version that
the chain has left, as it could not tell which names that took.

At first every earlier version counted. A test of the fix showed what that did to a chain of 450da15 whose second version had left the bank, and kept the money in a `balance` of its own: at the
switch all its calls failed. So only a change under version 3 counts, and a higher version may take over `balance`, which is public.

**Tests.** `TestAnAuthorsTableCannotReachTheBanksKeys`, `TestANewChainIsRefusedATableWithTheNameOfOneOfItsBanks`,
`TestAPackageThatIsImportedForItsTypesTakesNoName`, `TestOnlyAnOlderChainStartsWithANameThatIsTaken`,
`TestARawKeyCannotReachTheBanksKeys`, `TestARawKeyOfAnAuthorsOwnBalancesMakesNoMoney`, `TestTheBankKeepsItsKeysWhenAChainGoesBack`,
`TestOnlyAHigherVersionTakesTheBanksBalancesOver`, `TestAProgramNeedsTheVersionsThatItsChainHasLeft`.
