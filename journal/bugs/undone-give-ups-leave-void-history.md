# A recovery that undid two give-ups left the history of the first

**Found by** a test of lost batches, by reading. Three runs on real processes did not show it.

**How it showed.** A chain took a batch as empty, went on, and later took another. A recovery then lost both give-ups, and the first batch was back.
A second later, the executors' spans left out its outcome. Likewise, an executor that was down while a give-up was undone and the next era made another listed an outcome that its chain had taken back.

**Cause.** The registry forgets the changes that a recovery loses, and the note `redone` had only the newest. So the folder went back only to before that one.
Its slot also stood for all changes up to it, though the numbers of lost slots are used again.

**Fix.** The note lists them all. `PlanRedo` goes back to before each that is lost, and a lost one vouches only for kept slots.

**Wrong guess.** We looked for a void state, saved between two give-ups. But a slot that runs again is saved only once a later report has come back, so a chain that waits at the second loss has saved none.
We never saw a void checkpoint survive, only void history. The same limit now removes both.

**Option that lost.** Going back to the genesis after any lost change needs no list, but would cost states that no replay gives again.

**Cost.** The note has version 2. The first start completes one of version 1 from the registry.

**A note that lacks some.** That start can come after such a recovery, and a note can be damaged. A test showed the same void history in both cases. The folder then keeps nothing past the state that it goes on from, since that state is sound.
Making all history a gap lost: every executor would do so at once, and no replay gives the history of batches that were given up earlier.

**Tests.** `TestARecoveryThatUndoesTwoGiveUpsKeepsNothingOfEither` and `TestAGiveUpThatWasUndoneHidesNoneOfTheNextEra`.
