# Programs of 0.4.0 and earlier are no longer served

**Problem.** Three known bugs lay in shipped programs of 0.4.0, where no release can mend them, and the code that humoured those programs hid a fourth:
a cursor of 0.4.0 was not rolled back while the recovered log had version 4 of the rules, since a client of that release would not have believed it.

**Decision.** What those releases stored still opens. Their programs get no code of their own.

| gone | it served |
|---|---|
| A sequencer's silence about double votes before version 5; an executor's silence about sections with reordered client data | peers that cannot link to this release anyway |
| Both clients' shortening of the cursors that they send | gateways of 0.4.0 and 0.3.0 |
| A rollback's cursor in the form of the one rolled back | followers of 0.4.0 |
| The versions of the rules in the rules for cursors. Every new cursor says which takebacks it has seen, and one that does not is [rolled back](bugs/old-cursor-keeps-void-results.md) under any version | followers of 0.4.0 |
| The indexer's look at the observer's redos in every second | observers of 0.4.0 |

A new network's genesis has version 5. Both clients of 0.5.0 paid and read history on one, and the command line of 0.4.0 said that it reads only versions 1 to 4.

A drill's gateways refuse a new submission without the drill's mark. One that may lie in a real slot is still answered, since "wrong network" would read as "not sent".

**Wrong guesses.** An earlier review listed these too, by their comments. Each has another user.

| stays | why |
|---|---|
| A gateway leaves the rule for old cursors to a `Client` | One of 0.5.0 cuts the takebacks off the cursor that it sends, which then looks old. It would stop as `unverified` at a rollback that it cannot derive |
| The indexer's look at redos, while its stored cursor is an old one | Such a cursor may be bare, or may have been stored just after a takeback that its indexer had yet to see |
| The indexer's advisory lock | It finds a stalled writer by it |
| Asking a gateway for a final header | The proof of "saved" has none of its own |
| The zero before a cursor's index | Cursors of 0.5.0 have it, and its clients write it |
