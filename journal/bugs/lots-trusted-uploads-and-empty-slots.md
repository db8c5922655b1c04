# Packs in lots crashed a node after a hung upload, and could end at different slots

No release had either bug.

**How they were found.** By a test of packs on real processes.

| symptom | cause | fix | test |
|---|---|---|---|
| A storage node panicked once its folder archive had hung for over 10 s, or the node had been paused during an upload | An upload that is given up goes on reading. The draft's buffers had gone back for the next draft, so it could also have stored other bytes under the stripe's name | The reader is closed, under a lock, before the draft goes | `TestAnUploadThatWasGivenUpReadsNoFurther` |
| After the switch to version 7, one pack waited a minute | A lot that was full by then ended with the next slot that a node was shown, and nodes are shown different empty slots | Only a slot with one of the group's batches ends a lot early | `TestALotThatIsFullAtTheSwitchToVersion7EndsWithABatch` |
