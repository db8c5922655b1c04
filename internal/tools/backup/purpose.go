package backup

import (
	"errors"
	"fmt"

	"harborline.example/harborline/internal/process/layout"
)

// ErrNoPurpose keeps a restore from making a real copy unasked. A site that is cut off for a drill looks just like one after a
// disaster, and clients would leave the running network for its recovery.
var ErrNoPurpose = errors.New("nothing says whether this is a drill")

// refuseNoPurpose lets a restore without a purpose only put a node back where it ran, since that makes no copy.
func (r *restore) refuseNoPurpose() error {
	if r.Real || r.Drill || r.Node == "" || layout.HasData(r.dir) || layout.InUse(r.dir) {
		return nil
	}
	if r.from == "" { // the folder stays what it is, so only one that has yet to get a seat is in doubt
		if f, err := layout.ReadAs(r.dir, r.Node); err != nil || f.Network.Genesis.Drill || f.Network.Member(f.Self).Key == f.Key.Public() {
			return err
		}
	} else if r.ofDrill() || layout.IsPlaceOf(r.Place, r.dir) {
		return nil
	}
	return fmt.Errorf("%w: %s is not known to be where %s ran", ErrNoPurpose, r.dir, r.Node)
}

// ErrOfDrill keeps a restore that is meant to be real from making another drill.
var ErrOfDrill = errors.New("is the backup of a drill")

func (r *restore) refuseDrillAsReal() error {
	if r.Real && r.ofDrill() {
		return fmt.Errorf("%s %w", r.from, ErrOfDrill)
	}
	return nil
}
