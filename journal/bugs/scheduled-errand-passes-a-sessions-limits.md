# A session passed its limits by an errand that it scheduled

**Found by** a review of [the earlier fix](errand-passes-a-sessions-limits.md).

**How it showed.** A session's call that counted nothing scheduled a call, whose errand paid.

**Cause.** A scheduled call has no session, and nothing asked the call that made it to count.

**Fix.** A session's call can schedule only inside `PayTo`, once that has counted, as for an errand. `LetSessionsSchedule` names the scheduled calls that spend nothing for the account. This covers payments on the chain itself too.

| option | why it lost |
|---|---|
| mark the appointment, and refuse its errand | it fails open: in a program of 0.6.0, anybody could borrow through a session and never be liquidated |
| try the scheduled call at once, to see if it places one | it may do so only at its time, or by a further call |
| charge the session when the errand is placed | the chain does not know what an errand pays |

**Cost.** Version 7 (`UncountedErrands`). In a program that has timers, sessions cannot make the calls that set them until its author adds that line. Owners' calls are as before.

**Test.** `TestASessionPlacesOnlyTheErrandsThatItsCallCounts`.
