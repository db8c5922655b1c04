# The first payment after a pause was born expired

**Found by** a test of the clients.

**How it showed.** With a clock 5 minutes behind, and 9 idle minutes, the next payment ended as `expired`.

**Cause.** A client that has seen the log ahead advances that time at 7/8, the log's rate while it is ahead of its
sequencers. One sighting cannot tell that from a client's clock that is behind.

**Fix.** While the log is ahead, a client looks again after twice the default life of a submission, which is two minutes. The
estimate then loses at most a quarter of that life.

**Rejected.** The full rate, which gives `expiry_too_far` in the other case. A bound on that only moves the failure to a
pause of 48 minutes.

**Cost.** One small call every two minutes, only with such a clock. A process that was suspended, or cut off, for over eight
minutes can still lose its first payment to a proven expiry, after which building it again is safe.

**Tests.** `TestAnIdleClientKeepsUpWithALogThatIsAhead`, and its twin in `follow.test.ts`.
