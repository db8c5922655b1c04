# A command failed without an id, and its payment committed

**Found by** two tests of the command line, on full disks and broken pipes.

**How it showed.** With its output on a full disk `call` exited with 1, the code for "nothing known", and with `--json` it
said nothing at all. A closed pipe gave 141 and SIGHUP 129. With the temporary folder full, exit 5 came without the file
that a safe retry needs. Each invites paying again.

**Cause.** The error of printing replaced the outcome, and only SIGINT and SIGTERM were caught.

**Fix.** Once a submission or a change is on its way, its fate alone sets the exit code, and a failed output goes to standard
error. From then on SIGHUP ends the wait and SIGPIPE is caught. If no file can be written, the message has its content.

| rejected | why |
|---|---|
| write the file before sending, and refuse if that fails | no payment could be made from a read-only container |
| catch SIGHUP in `main` | it would undo `nohup`, and change how nodes and `up` end |
| ignore SIGPIPE | the programs that `chain run` starts would inherit that |

**Tests.** `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment/an_output_that_fails`, `TestAHangUpOnlyEndsTheWait`,
`TestASubmissionOfUnknownFateIsKeptEvenWithoutAFile`.
