# A read error during the sequencers' start stopped the log

**Found by** a test of the disk fixes, which made every sequencer's newest segment give EIO for its first 4 s.

**How it showed.** Nothing committed until the sequencers were restarted, and no log line named the error. The fault came
with the handling of bad sectors, and was never released.

**Cause.** A start goes back to the last page that it can read, and left the later ones to the journal and to peers. The
journal had been cut behind them, and every peer had gone back too. Nobody read those pages again.

**Fix.** While its index lists pages past its last slot, a sequencer tries to read the next one each second, and adopts it
as it would a peer's. The start warns, with the error. An index whose last entry cannot be read fails the start, and the
message says that it may be deleted: going on would fetch and write the whole log again.

Reading for the same mistake found one more. A node that could not read its journal cut that journal once it had fetched a
page, though it had not joined yet and its votes still counted. It keeps the journal until it signs.

**What lost.** Failing the start on any unreadable page would keep a node with one bad sector down, though its peers have
the page. Stopping once the pages can be read would need a supervisor.

**Cost.** The pages that are read again are written a second time. A node that adopts slots whose votes its journal has
dropped takes its disk for old, so after such a fault on all sequencers the log goes on only once all of them answer. A
sequencer without a seat does not cut a journal with an unreadable stretch.

**Tests.** `TestPagesThatNoSequencerCouldReadAtItsStartAreReadAgain`, `TestAnUnreadableIndexIsNotTakenForAnEmptyOne`,
`TestAnUnreadableJournalIsKeptUntilTheNodeSigns`.
