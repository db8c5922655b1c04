package wire

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Why an era is not entered.
var (
	ErrOtherEra    = errors.New("the proof is of another era")
	ErrDrill       = errors.New("a drill and the real network do not mix: the era or the node is of a drill, and this genesis file is not, or the reverse")
	ErrUnwitnessed = errors.New("the admins have recovered the network, and too few of its sequencers were left to confirm that; " +
		"get the file " + RegistryFile + " from its operators, and put it beside the genesis")
)

// Consent is the signatures that begin an era. No digest covers them.
type Consent struct {
	// Approvals are the admins' signatures of the era's name.
	Approvals []Approval
	// Renunciations are those of the kept block's sequencers, by ascending index. Each says that its signer holds no later
	// block, and will never vote in an earlier era again.
	Renunciations []Endorsement
}

// Recovery is an era on its way to being signed.
type Recovery struct {
	Before []Amendment // all that the last kept block commits to
	Era    Era
	Consent
}

// CheckKept verifies the end of a log, given all the amendments that its last block commits to. It returns the registry
// after that block.
func (n *Network) CheckKept(end *LogEnd, amendments []Amendment) (*Network, error) {
	kept := n.After(0)
	rest, err := kept.learnProven(amendments, asNode)
	if err == nil {
		err = kept.learnEnd(end, rest, asNode)
	}
	return kept, err
}

// PlanRecovery completes a record with what follows from the eras that n knows, and checks it. The amendments are those
// of CheckKept.
func (n *Network) PlanRecovery(e Era, amendments []Amendment) (*Recovery, error) {
	kept, err := n.CheckKept(&e.Kept, amendments)
	if err != nil {
		return nil, err
	}
	last := n.lineup().lastEra()
	e.Time, e.LostUntil = max(e.Time, last.Time+1), max(e.LostUntil, last.LostUntil)
	e.Drill = n.Genesis.Drill
	e.drop(n, kept)
	if !e.Lossless {
		e.LostUntil = max(e.LostUntil, e.Kept.Last().Time)
	}
	if err := kept.roster.Load().checkEra(&e); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrChange, err)
	}
	return &Recovery{Before: amendments, Era: e}, nil
}

// drop lists the eras of n that the kept log does not lead through. What one of them has lost stays lost.
func (e *Era) drop(n, kept *Network) {
	e.Dropped = nil
	others := n.erasApartFrom(kept)
	if len(others) == 0 {
		return
	}
	fork := &others[0].Kept
	shared, _ := kept.KeptOf(n.EraAt(fork.Last().Slot))
	if shared = min(shared, fork.Final.Header.Slot); fork.Last().Hash() == e.Kept.Last().Hash() {
		shared = fork.Last().Slot
	}
	for _, other := range slices.Backward(others) {
		e.Lossless = e.Lossless && other.Lossless
		e.Dropped = append(e.Dropped, DroppedEra{other.name, shared})
		for _, d := range other.Dropped {
			e.Dropped = append(e.Dropped, DroppedEra{d.Name, min(d.Shared, shared)})
		}
	}
	e.Dropped = e.Dropped[:min(len(e.Dropped), maxDropped)]
}

// erasApartFrom returns those of n that another Network lacks, oldest first.
func (n *Network) erasApartFrom(other *Network) []begunEra {
	own, theirs := n.lineup().eras, other.lineup().eras
	for len(own) > 0 && len(theirs) > 0 && own[0].name == theirs[0].name {
		own, theirs = own[1:], theirs[1:]
	}
	return own
}

// Approve signs the era as an admin, unless that key already has.
func (r *Recovery) Approve(n *Network, key *sig.Key) {
	r.Approvals = withApproval(r.Approvals, key, r.Era.Name(n))
}

// Check holds a recovery to all that a node with this Network asks of it, apart from the renunciations. It returns the
// registry after the kept block, whose sequencers give those.
func (r *Recovery) Check(n *Network) (*Network, error) {
	if r.Era.Drill != n.Genesis.Drill {
		return nil, ErrDrill
	}
	kept, err := n.CheckKept(&r.Era.Kept, r.Before)
	if err != nil {
		return nil, err
	}
	if err := kept.checkApproved(&r.Era, r.Approvals); err != nil {
		return nil, err
	}
	return kept, n.checkUndoing(kept, r.Approvals)
}

// checkApproved is called on the registry after the kept block.
func (n *Network) checkApproved(e *Era, approvals []Approval) error {
	if e.Drill && !n.Genesis.Drill {
		return ErrDrill
	}
	if err := n.checkSigned(e.Name(n), approvals, "a recovery"); err != nil {
		return err
	}
	if err := n.roster.Load().checkEra(e); err != nil {
		return fmt.Errorf("%w: %w", ErrChange, err)
	}
	return nil
}

// checkSigned wants a threshold of the admins to have signed a digest.
func (n *Network) checkSigned(digest sig.Hash, approvals []Approval, what string) error {
	if err := n.checkAdmins(&SignedChange{Approvals: approvals}, what); err != nil {
		return err
	}
	return verifyApprovals(approvals, digest)
}

// checkUndoing keeps retired admins from going back to when they were in office. If the other registry lacks a change of
// admins that n knows, n's admins must be among these, whose signatures the caller has verified.
func (n *Network) checkUndoing(other *Network, approvals []Approval) error {
	if other.extends(n.Registry()) { // the amendments of an outline would not show that
		return nil
	}
	undone, theirs := n.Amendments(), other.Amendments()
	var none RegistryRef
	for len(undone) > 0 && len(theirs) > 0 && none.after(&undone[0]) == none.after(&theirs[0]) {
		undone, theirs = undone[1:], theirs[1:]
	}
	if !slices.ContainsFunc(undone, func(a Amendment) bool { return a.Change.Admins != nil }) {
		return nil
	}
	return n.checkAdmins(&SignedChange{Approvals: approvals}, "a recovery that undoes a change of the admins also")
}

// RenunciationDigest is what a sequencer signs to leave all earlier eras for this one.
func (e *Era) RenunciationDigest(n *Network) sig.Hash {
	name := e.Name(n)
	return n.Digest("harborline/renounce/1", &name)
}

// AddRenunciation takes a sequencer's signature, if it holds.
func (r *Recovery) AddRenunciation(n *Network, e Endorsement) error {
	kept, err := n.CheckKept(&r.Era.Kept, r.Before)
	if err == nil {
		err = kept.checkRenunciations(&r.Era, []Endorsement{e})
	}
	if err == nil {
		(*Tally)(&r.Renunciations).Add(e)
	}
	return err
}

func (n *Network) checkRenunciations(e *Era, list []Endorsement) error {
	sequencers, digest := n.Sequencers(), e.RenunciationDigest(n)
	for i, r := range list {
		if int(r.Index) >= sequencers.Size() || (i > 0 && r.Index <= list[i-1].Index) ||
			!sequencers.Key(r.Index).Verify(digest, r.Signature) {
			return fmt.Errorf("the signature of sequencer:%d under the era does not hold", r.Index)
		}
	}
	return nil
}

// Witnessed reports whether so many sequencers have signed that the others are no quorum. One of them is honest, so
// clients then enter the era unasked.
func (c *Consent) Witnessed(n *Network) bool { return len(c.Renunciations) > n.Sequencers().Absent }

// Registry returns what makes a Network enter the era.
func (r *Recovery) Registry() *ProvenRegistry {
	era, last := r.Era, r.Era.Kept.Last()
	consent := Consent{slices.Clone(r.Approvals), slices.Clone(r.Renunciations)}
	begin := Amendment{Slot: last.Slot, Change: Change{Era: &era}, Consent: &consent}
	return &ProvenRegistry{Header: *last, Amendments: append(slices.Clip(r.Before), begin)}
}

// MaxPause is how far ahead a Pause may end.
const MaxPause = time.Hour

// Pause is the admins' order to the sequencers of an era to stop voting for a while. A recovery names the last block, so
// it can be signed only while the log stands.
type Pause struct {
	Until     Time
	Approvals []Approval
}

// Digest is what the admins sign. That of a drill does not stop the real network.
func (p *Pause) Digest(n *Network) sig.Hash {
	return n.EraDigest("harborline/pause/1", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &p.Until)
		c.Bool(&n.Genesis.Drill)
	}))
}

// Approve signs the order as an admin, unless that key already has.
func (p *Pause) Approve(n *Network, key *sig.Key) {
	p.Approvals = withApproval(p.Approvals, key, p.Digest(n))
}

// Verify checks that a threshold of the admins has signed.
func (p *Pause) Verify(n *Network) error {
	return n.checkSigned(p.Digest(n), p.Approvals, "a pause of the log")
}

// Code implements codec.Value.
func (p *Pause) Code(c *codec.Coder) {
	codec.Uint(c, &p.Until)
	codec.List(c, &p.Approvals, MaxAdmins)
}

// Code implements codec.Value.
func (c *Consent) Code(coder *codec.Coder) {
	codec.List(coder, &c.Approvals, 2*MaxAdmins)
	codec.List(coder, &c.Renunciations, MaxMembers)
}

const recoveryVersion = 1

// Code implements codec.Value.
func (r *Recovery) Code(c *codec.Coder) {
	c.Version(recoveryVersion)
	codec.List(c, &r.Before, MaxList)
	r.Era.Code(c)
	r.Consent.Code(c)
}
