// Package sections finds a submission in the sections of a batch. It counts only well-formed entries, as executors
// do, so a garbled copy cannot stand in for the real one.
package sections

import (
	"harborline.example/harborline/internal/wire"
)

// Find returns the first well-formed entry of an id in a chain's section.
func Find(n *wire.Network, id wire.ID, chain wire.ChainID, section []byte) (wire.Entry, bool) {
	for _, entry := range wire.Entries(section) {
		if entry.Header.ID() == id && entry.Check(n, chain) == nil && entry.Leg.Signer.Verify(id, entry.Leg.Signature) {
			return entry, true
		}
	}
	return wire.Entry{}, false
}

// Assemble puts a submission together. It fails unless each of its chains' sections has its leg.
func Assemble(n *wire.Network, id wire.ID, sections map[wire.ChainID][]byte) (*wire.Submission, bool) {
	var s wire.Submission
	legs := map[wire.ChainID]wire.Leg{}
	for chain, section := range sections {
		if entry, ok := Find(n, id, chain, section); ok {
			s.Header, legs[chain] = entry.Header, entry.Leg
		}
	}
	for _, ref := range s.Header.Legs {
		s.Legs = append(s.Legs, legs[ref.Chain])
	}
	return &s, len(legs) > 0 && len(legs) == len(s.Legs)
}
