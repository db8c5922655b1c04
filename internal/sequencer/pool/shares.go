package pool

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxBases is on how many bases, besides the final one, a sender may give an executor's share for one slot.
	maxBases = 3
	// shareOverhead stands for the memory that even an empty report takes.
	shareOverhead = 256
)

// pendingReport is one version of a chain's report for a slot, on one basis. A liar's version sits beside the honest
// one, and one on a dropped block beside its correction.
type pendingReport struct {
	report *wire.Report
	basis  wire.Basis
	digest sig.Hash
	// committee checks its shares. It is a guess for a slot that is not final here, since keys may change by then.
	committee       *wire.Committee
	bytes           int // charged for each share
	shares          []*share
	valid           wire.Tally
	queued, dropped bool
}

// share is a signature as one sender gave it. A sender has one try for each executor, slot and basis, so a forgery
// takes no place from the true signature, which comes another way.
type share struct {
	wire.Endorsement
	path       wire.ReportPath
	signed     sig.Hash // where that leads
	held       bool
	macs       sig.MACs
	account    account
	forged     bool
	relayable  bool
	relays     int
	relayedFor wire.View
}

func (p *Pool) reportsAt(chain wire.ChainID, slot wire.Slot) (first, end int) {
	all := p.chains[chain]
	first, _ = slices.BinarySearchFunc(all, slot, func(r *pendingReport, slot wire.Slot) int {
		return cmp.Compare(r.report.Slot, slot)
	})
	for end = first; end < len(all) && all[end].report.Slot == slot; {
		end++
	}
	return first, end
}

func (p *Pool) findReport(r *wire.Report, digest sig.Hash) *pendingReport {
	if !p.n.HasChain(r.Chain) {
		return nil // its registration is not final yet
	}
	first, end := p.reportsAt(r.Chain, r.Slot)
	for _, version := range p.chains[r.Chain][first:end] {
		if version.digest == digest {
			return version
		}
	}
	return nil
}

// outdated reports whether no block after s can admit r.
func (p *Pool) outdated(s *ledger.State, r *wire.Report) bool {
	return r.Prev < s.LastReport(r.Chain) || r.Slot+p.n.Params.ReportAge <= s.Slot
}

// refuted reports whether the final log gives a report another basis than it was signed on.
func (p *Pool) refuted(r *wire.Report, basis wire.Basis) bool {
	return r.Slot <= p.final.Slot && !p.final.Gives(r, basis)
}

// tries reports whether an account has a share on a basis among the versions of a report, and on how many bases other
// than the final one it has.
func tries(versions []*pendingReport, a account, basis wire.Basis) (tried bool, bases int) {
	for _, version := range versions {
		if slices.ContainsFunc(version.shares, func(s *share) bool { return s.account == a }) {
			tried = tried || version.basis == basis
			if !version.basis.Final() {
				bases++
			}
		}
	}
	return tried, bases
}

// AddShare takes a share from the executor that signed it, or from a sequencer that relays it.
func (p *Pool) AddShare(from wire.NodeID, in *wire.ReportShare) error {
	r := &in.Report
	if !p.n.HasChain(r.Chain) || int(in.Endorsement.Index) >= p.n.Executors(r.Chain).Size() || r.Prev >= r.Slot {
		return ErrInvalid
	}
	a := account{sender: from, signer: p.n.Executors(r.Chain).Nodes[in.Endorsement.Index]}
	first, end := p.reportsAt(r.Chain, r.Slot)
	tried, bases := tries(p.chains[r.Chain][first:end], a, in.Basis)
	rooms := 1
	if in.Basis.Final() {
		bases, rooms = 0, 2
	}
	bytes := ledger.ReportBytes(r) + shareOverhead + p.n.Sequencers().Size()*len(sig.MAC{})
	switch {
	case from != a.signer && from.Role != wire.RoleSequencer:
		return ErrInvalid
	case r.Slot > p.final.Slot+p.n.Params.ReportAge:
		return ErrTooFar
	case tried || p.outdated(p.final, r) || p.refuted(r, in.Basis):
		return nil
	case p.forged[from] > maxForgeries:
		return ErrForger
	case bases >= maxBases || p.used[a]+bytes > rooms*maxExecutorBytes ||
		p.used[account{sender: from}]+bytes > rooms*maxRelayBytes:
		return ErrNoRoom
	}
	digest := in.Digest(p.n)
	signed, ok := in.Path.Signed(p.n, digest)
	if !ok {
		return ErrInvalid
	}
	version := p.findReport(r, digest)
	if version == nil {
		own := *r // r may lie in a long list, which a pointer into it would keep alive
		version = &pendingReport{
			report: &own, basis: in.Basis, digest: digest, committee: p.n.ExecutorsAt(r.Chain, r.Slot), bytes: bytes,
		}
		p.chains[r.Chain] = slices.Insert(p.chains[r.Chain], end, version)
		if at, listed := slices.BinarySearch(p.reporting, r.Chain); !listed {
			p.reporting = slices.Insert(p.reporting, at, r.Chain)
		}
	}
	macs := in.MACs.Trim(p.n.Sequencers().Size())
	version.shares = append(version.shares, &share{
		Endorsement: in.Endorsement, path: in.Path, signed: signed, macs: macs, account: a,
		relayable: from == a.signer && !in.NoRelay,
	})
	p.charge(a, bytes)
	p.queueReport(version)
	return nil
}

func (p *Pool) queueReport(r *pendingReport) {
	if !r.queued && len(p.worthChecking(r)) > 0 {
		r.queued, p.uncheckedReports = true, append(p.uncheckedReports, r)
	}
}

// worthChecking returns just enough unchecked signatures to complete a quorum, or none.
func (p *Pool) worthChecking(r *pendingReport) (picked []*share) {
	missing := r.committee.Quorum - len(r.valid)
	for _, s := range r.shares {
		if len(picked) < missing && !s.forged && !r.valid.Has(s.Index) &&
			!slices.ContainsFunc(picked, func(other *share) bool { return other.Index == s.Index }) {
			picked = append(picked, s)
		}
	}
	if len(picked) < missing || r.dropped {
		return nil
	}
	return picked
}

// guessedRight reports whether a registry has the keys that the shares were checked with.
func (r *pendingReport) guessedRight(n *wire.Network) bool {
	actual := n.ExecutorsAt(r.report.Chain, r.report.Slot)
	return actual == r.committee || slices.Equal(actual.Members, r.committee.Members)
}

func (r *pendingReport) quorumIn(n *wire.Network) []wire.Endorsement {
	if !r.guessedRight(n) {
		return nil
	}
	return r.valid.Quorum(r.committee)
}

// cameWith returns the MACs and paths that came with valid signatures.
func (r *pendingReport) cameWith(quorum []wire.Endorsement) (macs []sig.MACs, paths []wire.ReportPath) {
	macs = make([]sig.MACs, len(quorum))
	for i, e := range quorum {
		s := r.shares[slices.IndexFunc(r.shares, func(s *share) bool { return s.held && s.Endorsement == e })]
		if macs[i] = s.macs; s.path.Leaves > 0 {
			paths = append(paths, make([]wire.ReportPath, len(quorum)-len(paths))...)
			paths[i] = s.path
		}
	}
	return macs, paths
}

func (p *Pool) dropReports(chain wire.ChainID) {
	p.chains[chain] = slices.DeleteFunc(p.chains[chain], func(r *pendingReport) bool {
		r.dropped = p.outdated(p.final, r.report) || p.refuted(r.report, r.basis) || !r.guessedRight(p.n)
		if r.dropped {
			for _, s := range r.shares {
				p.charge(s.account, -r.bytes)
			}
		}
		return r.dropped
	})
}

// Relay returns the shares that executors gave this node to relay, that a block after tip could use, and that it has
// not returned for this view before.
//
// A share is passed to a whole rotation of leaders, and after that its executor's resending has to do. With fewer, a chain
// whose reports had once fallen a rotation behind would stay there: each leader would have only the one that it was sent.
func (p *Pool) Relay(tip *ledger.State, view wire.View) (shares []wire.ReportShare) {
	bytes, maxRelays := 0, p.n.Sequencers().Size()
	for _, chain := range p.reporting {
		for _, r := range p.chains[chain] {
			if p.outdated(tip, r.report) || tip.Refuses(p.n, tip.Slot+1, r.report) != nil {
				continue
			}
			for _, s := range r.shares {
				if s.relayable && !s.forged && s.relayedFor != view && s.relays < maxRelays && bytes < ledger.MaxReportsBytes {
					s.relayedFor, s.relays, bytes = view, s.relays+1, bytes+r.bytes
					shares = append(shares,
						wire.ReportShare{Report: *r.report, Basis: r.basis, Endorsement: s.Endorsement, Path: s.path, MACs: s.macs})
				}
			}
		}
	}
	return shares
}
