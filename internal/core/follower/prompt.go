package follower

import "harborline.example/harborline/internal/protocol/wire"

// Among many sequencers some are always on slow hosts, and a bundle waits for several followers in each of its slots. A member of a
// large committee leads too seldom for its turns to show that. But each finalization has the votes that came first, so followers
// keep to the sources that it names.

// maxAbsences finalizations in a row may lack the source's vote. Each lacks those of a third.
const maxAbsences = 3

// absences counts those for one source.
type absences struct{ source, count int }

// leavesSlow takes a slot's proof after noteVoters, and reports whether it has changed the source.
func (f *Follower) leavesSlow(proof *wire.Finality) bool {
	a := &f.absences
	if !f.cfg.Network.Sequencers().Large() || f.Wide() || len(proof.Descendants) > 0 { // a train's slots share their votes
		return false
	}
	if a.source != f.source || f.voters.Has(uint8(f.source)) {
		*a = absences{source: f.source}
		return false
	}
	if a.count++; a.count <= maxAbsences {
		return false
	}
	f.abandon()
	f.subscribe()
	return true
}
