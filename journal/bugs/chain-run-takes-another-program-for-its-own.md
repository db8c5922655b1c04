# `chain run` said "ready" while another program served

**Who found it.** A test of the command line as a newcomer uses it.

**Symptom.** After `chain new points`, `chain run points` said that the chain was ready, and then restarted its executors for ever. The bundled chain of that name went on answering.

**Cause.** It started executors on folders that others had locked, and took the answer at their addresses for their own before they had failed.

**Fix.** It asks the folder's lock first, and refuses.

**Test.** `TestAnAuthorsChainJoinsARunningNetwork`, for a bundled chain and for a second run of one's own.
