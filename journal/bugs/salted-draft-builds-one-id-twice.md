# TypeScript built one id twice from a draft with only a salt

**Found by** a test of the libraries. Of 100 pairs, 92 had one id, so two payments would both have been told the outcome of one.

**Cause.** Only the default times set such builds apart, and JavaScript's clock has whole milliseconds.

**Fix.** The default expiry of such a draft gets its microseconds from a counter. Random ones would still collide once in a thousand.

**Cost.** None.

**Test.** The last of `draft.test.ts`.
