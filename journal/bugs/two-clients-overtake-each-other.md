# Two clients of one process aborted each other's payments

**Found by** a test of the clients on real processes. With one device signing for two clients, about 180 of 500 payments aborted as `overtaken` in Go, and 20 to 30 in TypeScript. (The figures are that test's.)

**Cause.** Offers belong to the process, and rose above the pending calls of every client, in one lane.

**Fix.** Each client has its own lane of offers, and an offer follows only the client that is likely to send it. In TypeScript that is the one that built it. In Go it is the one whose `Network` value it was built for, and numbers do not rise if several share that value. A lane that two clients have used all the same stops rising, and equal numbers overtake nothing.

**What remains.** If a call is built for one client and sent by another, the first such call can overtake those on their way.

**Cost.** Where numbers do not rise, a device's calls that are sent without waiting leave one at a time. A wallet's call that is built for one client, and sent by another that has given a call up, needs a second signature.

**Wrong guess.** TypeScript first went by the `Network` value too. But its clients are never closed, so one that was long gone still counted, and three tests showed that numbers no longer rose.

**Tests.** `TestTwoClientsDoNotOvertakeTheCallsThatADeviceHasSignedForEachOther`, its TypeScript twin, and two scenarios in `clients/order.json`.
