# A real restore into a drill's folders stays a drill

**Found by** a test of the operator's tools, on real processes.

**How it showed.** The recovered network was healthy, and every real client refused it.

**Cause.** A restore replaces no file that has survived, so the drill's genesis stayed. Only the reverse mistake was refused.

**Fix.** It refuses this one too, and a drill's backup in a real folder. Replacing the genesis lost: the folder also has the drill's registry and checkpoints.

**Cost.** None.

**Test.** `TestARealRestoreRefusesADrillsFolders` in `internal/tools/backup`.
