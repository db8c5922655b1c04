package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// A batch that was proposed on a hint has its signers in a later block, within a batch's life. No rule demands such a list, since a crash of
// all sequencers may take the certificate with it. So a batch without one is only counted.

// hinted is a batch that has passed but for its signers.
type hinted struct {
	index  int
	coding wire.Coding
}

func checkSigners(n *wire.Network, coding wire.Coding, listed []uint8) error {
	members := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(listed))), func(index uint8) bool { return index >= coding.Shards })
	if quorum := n.GroupThresholds(int(coding.Shards)).Quorum; len(members) < quorum {
		return unproven{fmt.Errorf("its certificate has %d storage nodes, and needs %d", len(members), quorum)}
	}
	return nil
}

// checkLists follows a window of slots. It reads only the blocks that may list a batch which has no list yet, and gives up if none are to be had.
func (a *Audit) checkLists(ctx context.Context) {
	n, open := a.source.Network(), a.hinted
	a.hinted = map[wire.LostBatch]hinted{}
	var through wire.Slot
	for _, name := range slices.SortedFunc(maps.Keys(open), func(a, b wire.LostBatch) int { return cmp.Compare(a.Slot, b.Slot) }) {
		for through = max(through, name.Slot); through < name.Slot+n.Params.BatchLife; {
			if _, wanted := open[name]; !wanted {
				break
			}
			lists, last, err := a.source.SignerLists(ctx, through+1)
			if err != nil || last <= through {
				return
			}
			through = last
			for _, l := range lists {
				listed := wire.LostBatch{Slot: l.Slot, Root: l.Root}
				if b, wanted := open[listed]; wanted && l.Group == b.coding.Group {
					delete(open, listed)
					a.update(func(r *Report) { r.Unlisted-- })
					a.note(ctx, l.Slot, &b.index, checkSigners(n, b.coding, l.Signers))
				}
			}
		}
	}
}
