# A burst of calls of `Roots` made sound executors look silent

**Found by** reading. In simulated time an executor answered 4 of 100 questions that came together.

**Cause.** It read four lists at once, and dropped all other questions. A gateway asks three times, at the same moments for callers that came together, and then
reports the executor as silent. Holding each caller to two had only helped against a single caller.

**Fix.** Up to 1,024 questions wait. One that has waited half a second is dropped, since its gateway has asked again by then.

**What lost.** A queue with no limit on the wait: with a slow archive it would fill with questions that nobody awaits.

**Cost.** None. Four reads from a slow archive still hold up the others.

**Test.** `TestABurstOfQuestionsForRootsIsAnswered`.
