# An archive that was listed but gave no byte counted as held

**Found by** a test of the operator's tools.

**How it showed.** The storage nodes' key lost `GetObject` and kept `ListBucket`. After 50 s all were ready, with full redundancy, and no archived batch could be read.

**Cause.** A dropped segment extends the catalog past those that are kept on the disk. Each census then probed these in place of the next file. Such a probe never reaches
the archive, but ended its silence.

**The same mistake.** A step of the round that met 64 segments without files ended the silence too.

**Fix.** Probes that show nothing of the archive are followed by one of the round. A step that finds no file asks for the last one that answered.

**Cost.** None: the archive gets the one read in 5 s that the manual names.

**Test.** `TestSegmentsWithoutFilesDoNotAnswerForTheArchive`.
