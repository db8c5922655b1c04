# A Go draft of a submission with a zero salt built to another id

**Found by** a check of `Submission.Draft`, after the same fault in TypeScript. Another client may sign a salt of zeros. `Build` took that for
"random", so the draft gave a new id each time, and could pay again. So did the one time that Go calls zero, as an expiry or a start.

**Fix.** `Draft.ZeroSalt` says that the zeros are meant, and `Submission.Draft` sets it. That one time is given a nanosecond, which `Build` drops.
A zero start, and empty, spaced or binary arguments, were kept already. A method that is not UTF-8 makes `Build` fail, and gives no other id.

**Options that lost.** Refusing a zero salt in `ParseSubmission` would hide submissions that the log accepts. A hidden field would be lost by a
program that stores its drafts.

**Test.** `TestTheDraftOfAnotherClientsSubmissionBuildsToItsID` in `client`.
