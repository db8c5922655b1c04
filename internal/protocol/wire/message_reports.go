package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
)

// Evidence shows who has signed each of a list of reports.
type Evidence struct {
	Bases    []Basis // one for each report
	Warrants []Warrant
}

// Digests returns that of each report on its basis. It returns false unless there is a basis for each.
func (e *Evidence) Digests(n *Network, reports []Report) ([]sig.Hash, bool) {
	if len(reports) != len(e.Bases) {
		return nil, false
	}
	digests := make([]sig.Hash, len(reports))
	const worthAThread = 128
	parallel.Ranges(len(reports), worthAThread, func(from, to int) {
		for i := from; i < to; i++ {
			digests[i] = reports[i].DigestOn(n, e.Bases[i])
		}
	})
	return digests, true
}

// ReportShares carries the shares of all the chains that had their turn in one round of a shared executor.
type ReportShares struct {
	Reports []Report
	Evidence
	NoRelay bool // as in ReportShare
}

// RelayedShares carries shares from the sequencer that executors gave them to, to the coming leader.
type RelayedShares struct{ ReportShares }

// Listed returns the share as a list of one.
func (s *ReportShare) Listed() *ReportShares {
	warrant := Warrant{Covers: []Cover{{1, s.Endorsement.Index}}, Signature: s.Endorsement.Signature, MACs: s.MACs, Crowded: s.Crowded, Spare: s.Spare, Slack: s.Slack}
	return &ReportShares{Reports: []Report{s.Report}, Evidence: Evidence{[]Basis{s.Basis}, []Warrant{warrant}}, NoRelay: s.NoRelay}
}

// SignShares puts up to MaxCovers shares under one warrant. It ignores their own signatures and MACs.
func (n *Network) SignShares(key *sig.Key, pairs *sig.Pairs, shares []*ReportShare, digests []sig.Hash) *ReportShares {
	signed := n.WarrantDigest(digests)
	warrant := Warrant{Covers: make([]Cover, len(shares)), Signature: key.Sign(signed), MACs: n.Sequencers().Vouch(pairs, signed)}
	all := &ReportShares{Reports: make([]Report, len(shares)), Evidence: Evidence{make([]Basis, len(shares)), []Warrant{warrant}}}
	for i, s := range shares {
		all.Reports[i], all.Bases[i], warrant.Covers[i] = s.Report, s.Basis, Cover{uint32(i + 1), s.Endorsement.Index}
	}
	return all
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Coder) {
	var last Basis // most reports rest on the same block
	codec.Each(c, &e.Bases, MaxList, func(c *codec.Coder, basis *Basis) {
		repeats := *basis == last
		if c.Bool(&repeats); !repeats {
			if basis.Code(c); *basis == last {
				c.Fail("a basis is given twice in a row")
			}
			last = *basis
		} else if c.Decoding() {
			*basis = last
		}
	})
	codec.List(c, &e.Warrants, MaxList)
}

// Code implements codec.Value.
func (s *ReportShares) Code(c *codec.Coder) {
	codec.List(c, &s.Reports, MaxList)
	s.Evidence.Code(c)
	c.Bool(&s.NoRelay)
}
