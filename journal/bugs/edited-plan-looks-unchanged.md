# An edited plan looked unchanged

**Found by** a test of recoveries that are signed on separate machines.

**How it showed.** The era's date in an unsigned file was set to the highest value. `recover sign` showed the same plan, and the era began. No later era could be dated after it.
With the file's registry taken out, `sign` left out the changes that were lost.

**Cause.** The fields that a survey fills in were neither shown nor checked again.

**Fix.** `sign` shows the date, and refuses one that is over an hour ahead. It also refuses a missing or damaged registry, and earlier signatures that do not hold.
`submit` holds the date, the end of the lost log and the dropped eras to its own survey, and refuses if the nodes know of more lost changes than the file shows.

Sequencers do not judge the date by their own clocks. A plan needs only one of those to be right, so that could rule out a recovery.

**Cost.** A signer's clock must be less than an hour behind.

**Tests.** `TestNobodySignsAnEditedRecoveryUnawares`, `TestARecordThatNoSurveyWouldGiveBeginsNoEra`.
