# A wider grant failed a session's waiting call

**Found by** a test of the clients' record.

**How it showed.** A session's payment waited while its owner granted the key again without payees. Both grants allowed it, and it ended as `not_authorized`.

**Cause.** Any change of a waiting call's role counted as a loss of authority, and a limited session is a role of its own.

**Fix.** From version 7 (`RefusedRegrants`) it ends as `conflict`, which is worth sending again. To run it in the new role lost: its sender's later calls may have gone ahead on the keys that it would have used in the old one.

**Test.** `TestAWaitingCallIsNotRefusedForAWiderGrant`.
