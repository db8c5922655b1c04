# A call that was signed early ran after a higher number

**How it showed.** A call with a far expiry was signed with `SignAt(NextPosition())`, and a relay kept it for over 70 s. It committed after a later call of its lane.

**Cause.** A chain forgets a plain number after 70 s. The client makes a number lasting while an earlier call may outlive it, but did not count calls whose positions the program had chosen.

**Fix.** It counts those too.

**Test.** `TestANumberOutlastsAnEarlierOneThatTheProgramHasTakenAndGivenAway`.
