# Commands took a cut-off gateway's registry for the present one

**Found by** a test of the operator's tools.

**How it showed.** Over a minute after a gateway was cut off and removed, `member list` and `targets` still listed it, and
`audit` called the log sound up to that gateway's last slot. All exited with 0.

**Cause.** A registry's proof says nothing of its age. `Refresh` passes over a cut-off gateway if another proves a newer slot,
but the commands did not look at the time of the slot that they got.

**Fix.** If the newest proven slot is over a minute old, the bound that reads have, `member list`, `chain list`, `targets` and
an `audit` without `--to` say so and exit with 6. Nor does such a registry prove that a chain, a slot or an id does not exist.

**Rejected.** Printing nothing: an operator needs the members most while the log stands. A warning with exit code 0, which a
script does not see.

**Cost.** These commands exit with 6 while the log stands, or on a machine whose clock is over a minute ahead. If every gateway
is cut off, their output can be up to a minute old.

**Test.** `TestAnOldSlotDoesNotPassForThePresent`.
