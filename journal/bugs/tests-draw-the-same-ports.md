# Tests that run side by side could draw the same ports

**Found by** a run of all tests on a busy machine, where `TestTheOperatorsGuideWorksAsWritten` found a port of its network in use.

**Cause.** A test drew a hundred ports at random, saw that they were free, and listened on them seconds or minutes later. Nothing kept another
test from drawing the same ones meanwhile, or while a node was down. That run may have met another program on the machine, but the tests of
four packages do this at once in CI.

**Fix.** `localnettest.Ports` hands out fixed blocks, and listens on the port after a block until the test ends. That claim holds across
processes, and ends with a process that is killed. The TypeScript client's tests and the checker, which also run side by side, draw from
separate ranges.

**Options that lost.** Port 0 does not suit a genesis, which lists addresses before a node starts. Trying again hides the clash only at a start.

**Test.** `TestPortsThatAreNotYetListenedOnAreNotGivenTwice`.
