package storage

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/knownbug"
)

func TestReadingEveryBatchAsAnAuditDoesMendsAllRotInAnArchive(t *testing.T) {
	r, all := newOldRig(t)
	for i, a := range all {
		clear(a.Files[namesIn(a, "shards")[5*i]])
	}
	r.readBack(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	r.Run(time.Second)
	r.awaitWhole(20 * time.Second)
	var broken error
	for i := range r.nodes {
		for _, b := range r.sent {
			if broken == nil && b.slot != 0 && len(r.ask(i, b).Shards) == 0 {
				broken = fmt.Errorf("node %d counts as whole, and cannot read its shard of slot %d", i, b.slot)
			}
		}
	}
	knownbug.Shows(t, broken)
}
