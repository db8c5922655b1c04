package sequencer

import "harborline.example/harborline/internal/core/node"

// FillGapDuringSearch writes a peer's copy of the page that the backfill is searching for, as a Work beside that search may. The
// simulator never runs two at once. It reports whether there was such a search.
func FillGapDuringSearch(core, peer node.Core) (bool, error) {
	s, _ := core.(*sequencer)
	if s == nil || !s.backfill.working || s.backfill.state == nil {
		return false, nil
	}
	source := peer.(*sequencer).store
	p, err := source.file.read(source.archive.from, s.store.file.gap.get().from)
	if err == nil {
		_, err = s.store.file.write([]*page{p})
	}
	return true, err
}
