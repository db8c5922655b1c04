# The history of the zero account listed everyone's

**Found by** a test of the known gaps.

**How it showed.** `harborline history CHAIN 00…00` listed payments between other accounts.

**Cause.** To the Go client a zero `Account` means all accounts, and the command passed it on.

**Fix.** The command refuses it, as the API and the TypeScript client do. No leg may have that key as its signer.

**Rejected.** Making the Go option a pointer, which breaks programs for an account that has no history.

**Test.** A step of `TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment`.
