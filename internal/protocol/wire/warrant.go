package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxCovers is how many reports one Warrant may be for.
const MaxCovers = 64

// Warrant is one executor's signature of the reports that it made together, which are several only if it is shared. It
// travels beside a list of reports, which need not have them all.
type Warrant struct {
	Covers    []Cover    // in the order in which they were signed
	Absent    []sig.Hash // the digests of the reports that the list lacks, in that order
	Signature sig.Signature
	MACs      sig.MACs // of what is signed, for the sequencers
	Crowded   bool     // as in ReportShare
	Spare     bool     // likewise
	Slack     bool     // likewise
}

// Cover is one report under a Warrant. It is zero if the report is absent.
type Cover struct {
	Number uint32 // the report's position in the list, from 1
	Index  uint8  // the signer's seat in the report's chain
}

// WarrantDigest is what an executor signs for the reports with these digests.
func (n *Network) WarrantDigest(reports []sig.Hash) sig.Hash {
	if len(reports) == 1 {
		return reports[0]
	}
	return n.EraDigest("harborline/reports/1", codec.Func(func(c *codec.Coder) { codec.List(c, &reports, MaxCovers) }))
}

// Digests returns those of all the warrant's reports, given those of its list. It returns nil if the two do not fit.
func (w *Warrant) Digests(listed []sig.Hash) []sig.Hash {
	digests, absent := make([]sig.Hash, len(w.Covers)), w.Absent
	for i, cover := range w.Covers {
		switch {
		case cover.Number == 0 && len(absent) > 0:
			digests[i], absent = absent[0], absent[1:]
		case cover.Number == 0 || int(cover.Number) > len(listed):
			return nil
		default:
			digests[i] = listed[cover.Number-1]
		}
	}
	return digests
}

// Code implements codec.Value.
func (w *Warrant) Code(c *codec.Coder) {
	codec.Each(c, &w.Covers, MaxCovers, func(c *codec.Coder, cover *Cover) {
		if codec.Uint(c, &cover.Number); cover.Number > 0 {
			codec.Uint(c, &cover.Index)
		}
	})
	codec.List(c, &w.Absent, MaxCovers)
	w.Signature.Code(c)
	w.MACs.Code(c)
	c.Bool(&w.Crowded)
	c.Bool(&w.Spare)
	c.Bool(&w.Slack)
}
