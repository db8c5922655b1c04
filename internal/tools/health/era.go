package health

import (
	"fmt"
	"slices"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
)

// Era is the life of a network between two recoveries.
type Era struct {
	Number int      `json:"number"` // from 1
	Name   sig.Hash `json:"name"`
}

// EraOf returns the present one.
func EraOf(n *client.Network) Era { return Era{len(n.Eras()) + 1, n.Era()} }

// String has the start of the name too, as archived files do, since two restores of one backup give the same number.
func (e Era) String() string { return fmt.Sprintf("era %d (%x)", e.Number, e.Name[:4]) }

// checkRecovery names the way out of what no ordinary change can mend. It follows the count of sequencers and storage.
func (v *Report) checkRecovery(n *client.Network) {
	eras := n.Eras()
	switch {
	case v.LogStands && len(eras) > 0 && v.Slot <= eras[len(eras)-1].Kept.Last().Slot:
		v.Warn(`No gateway has a slot of %s, as just after a recovery or a restore. "harborline recover" says what is missing.`, v.Era)
	case slices.ContainsFunc(v.Roles, func(g Group) bool { return g.Answering < g.Needed }),
		v.LogStands && v.Roles[0].ready < v.Roles[0].Needed:
		v.Warn(`If machines or disks are gone for good, or were restored from backups, "harborline recover" shows the way on.`)
	}
}
