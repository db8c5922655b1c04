# A new observer waited for lost slots

**Found by** a test of restores.

**How it showed.** After old slots were given up, a new observer of a small chain never got ready.

**Cause.** Only nodes have `lost_slots`. The observer judged the log to be quicker than a snapshot, and asked for slot 1 for ever. With a snapshot
of a chain that has been idle since, it would have waited too, since it asked for the very next slots.

**Fix.** An observer that gets offers for 8 s, and runs no slot meanwhile, takes a snapshot. After a failed call for the log, every second try asks for the newest
slot, whose slice proves which earlier ones are empty.

**Rejected.** A flag with the lost slots: anyone may run an observer, and would not know them. A gateway's word that they are lost: installed gateways do not give it.
Counting from the last slot that ran: each outage of a gateway would end in a snapshot, and so restart all feeds.

**Cost.** Such an observer starts about 10 s later than others.

**Test.** `TestANewObserverGetsPastLostSlots`.
