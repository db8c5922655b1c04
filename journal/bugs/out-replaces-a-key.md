# `--out` replaced a key's only copy

**Found by** a test of the command line.

**How it showed.** `call ... --out keys/dana.age` said "Wrote", and the key and its funds were gone. The manual says that no
command replaces one.

**Cause.** Submissions and changes were written with `os.WriteFile`, over any name. That also truncates first, so `sign` on a
full disk lost the signatures so far, and kept an old file's wider mode.

**Fix.** One function writes both kinds. It replaces only a file that is empty or of the same kind, by a synced draft and a
rename. Refusing every file that exists lost, since `sign` and scripts that use `mktemp` replace on purpose. A list of
dangerous names lost too: a node's key, a genesis or a bundle's source are as bad to lose.

**Test.** `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment/the_wrong_file_for_--out`.
