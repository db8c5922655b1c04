package wire

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Epoch numbers the committees of sequencers from 0. Each has a range of views of its own, so a ballot names the
// keys that may sign it. The block that changes a sequencer's key is its epoch's last slot: the hand-over.
type Epoch uint32

// epochBits leaves each epoch three centuries of views, at a hundred a second.
const epochBits = 40

// maxEpoch is the last that a view can name. A hand-over each hour reaches it in 1,900 years.
const maxEpoch = 1<<(64-epochBits) - 2

// Epoch returns the one that a view belongs to.
func (v View) Epoch() Epoch { return Epoch(v >> epochBits) }

// Start is the view before the epoch's first.
func (e Epoch) Start() View { return View(e) << epochBits }

// FinalHeader is a header with its proof.
type FinalHeader struct {
	Header   BlockHeader
	Finality Finality
}

// ProvenRegistry brings a client's registry up to that of a final block. If its last amendment begins an era, that
// proves itself, and Header is the last kept block's.
type ProvenRegistry struct {
	Header     BlockHeader
	Finality   Finality
	Amendments []Amendment // the last so many of those that the header commits to
}

// Why a proof does not hold.
var (
	ErrRegistryGap = errors.New("the amendments do not lead to the header's registry")
	ErrEpoch       = errors.New("the header is not of the sequencers that the known registry has for its slot")
)

// learner says who learns a registry, and from where.
type learner struct {
	// A client needs only a format that it knows, and not the rules. But the admins' word alone does not take it into a new
	// era. It does take a node, since a node that is misled can mislead no client.
	client bool
	// A file is the operator's word, so an era in it needs only the admins of its kept block.
	fromFile bool
}

var asNode, asClient = learner{}, learner{client: true}

// Learn verifies a registry, and adopts it unless n's is as new. Each committee of sequencers vouches for the
// amendments up to its hand-over, and so for the next committee. It enters a later era on the admins' word, so it is not
// for clients, nor for the Network of a running core.
func (n *Network) Learn(p *ProvenRegistry) error { return n.learn(p, asNode) }

// LearnAsClient is Learn, but fails with ErrUnwitnessed at a new era that too few sequencers have signed.
func (n *Network) LearnAsClient(p *ProvenRegistry) error { return n.learn(p, asClient) }

func (n *Network) learn(p *ProvenRegistry, as learner) error {
	learnt := n.Clone()
	if era := learnt.otherEraIn(p.Amendments); era != nil {
		return n.enter(era, p, as)
	}
	missing := int(p.Header.Registry.Changes) - int(learnt.Registry().Changes)
	if missing <= 0 {
		return nil
	} else if missing > len(p.Amendments) {
		return ErrRegistryGap
	}
	err := learnt.learnAll(p, p.Amendments[len(p.Amendments)-missing:], as)
	if err == nil {
		n.Adopt(learnt)
	}
	return err
}

// otherEraIn returns the last era that some amendments begin, unless that is n's.
func (n *Network) otherEraIn(list []Amendment) *Era {
	for i := len(list) - 1; i >= 0; i-- {
		if era := list[i].Change.Era; era != nil {
			if era.Name(n) == n.Era() {
				break
			}
			return era
		}
	}
	return nil
}

// enter learns a registry of another era. That may lack some of n's amendments, so it is checked from the genesis on.
func (n *Network) enter(era *Era, p *ProvenRegistry, as learner) error {
	known, learnt := n.Clone(), n.After(0)
	if known.roster.Load().outlined {
		return ErrOutlined
	}
	if era.Rank(n).Compare(known.EraRank()) < 0 {
		return ErrOtherEra
	}
	omitted := max(int(p.Header.Registry.Changes), int(era.Kept.Last().Registry.Changes)+1) - len(p.Amendments)
	if omitted < 0 || omitted > len(known.Amendments()) {
		return ErrRegistryGap
	}
	if err := learnt.learnAll(p, slices.Concat(known.Amendments()[:omitted], p.Amendments), as); err != nil {
		return err
	}
	return n.adoptEra(learnt, as)
}

// adoptEra takes on a registry that has been checked from the genesis on.
func (n *Network) adoptEra(learnt *Network, as learner) error {
	known := n.Clone()
	var approvals []Approval
	for _, e := range learnt.erasApartFrom(known) {
		consent := learnt.Amendments()[e.Kept.Last().Registry.Changes].Consent
		if as.client && !as.fromFile && e.Unwitnessed {
			return ErrUnwitnessed
		}
		approvals = append(approvals, consent.Approvals...)
	}
	if err := known.checkUndoing(learnt, approvals); err != nil && !as.fromFile {
		return err
	}
	n.Adopt(learnt)
	return nil
}

// learnAll takes the amendments that lead from n's registry to p's.
func (n *Network) learnAll(p *ProvenRegistry, list []Amendment, as learner) error {
	rest, err := n.learnProven(list, as)
	if err != nil || len(rest) == 0 {
		return err
	}
	return n.learnUpTo(&FinalHeader{p.Header, p.Finality}, rest, as)
}

// learnProven takes the amendments up to the last one that has a proof of its own, and returns the others.
func (n *Network) learnProven(list []Amendment, as learner) (rest []Amendment, err error) {
	for err == nil {
		at := slices.IndexFunc(list, func(a Amendment) bool { return a.Handover != nil || a.Change.Era != nil })
		switch {
		case at < 0:
			return list, nil
		case list[at].Change.Era != nil:
			err = n.learnEra(list[at], list[:at], as)
		default:
			err = n.learnUpTo(list[at].Handover, list[:at+1], as)
		}
		list = list[at+1:]
	}
	return nil, err
}

// learnUpTo takes amendments that were all admitted in n's epoch.
func (n *Network) learnUpTo(proof *FinalHeader, list []Amendment, as learner) error {
	if proof.Header.View.Epoch() != n.Epoch() {
		return ErrEpoch
	}
	if err := proof.Finality.Verify(n, &proof.Header); err != nil {
		return err
	}
	next, err := n.leadTo(&proof.Header, list, as)
	if err != nil {
		return err
	}
	last := &next.amendments[len(next.amendments)-1]
	if next.proof, last.Handover = proof, nil; next.lineup.epoch != n.Epoch() || next.milestones() != n.roster.Load().milestones() {
		last.Handover = proof
	}
	n.roster.Store(next)
	return nil
}

// learnEnd is learnUpTo for the end of a log, whose last block need not be final.
func (n *Network) learnEnd(end *LogEnd, list []Amendment, as learner) error {
	if len(list) > 0 && end.Last().View.Epoch() != n.Epoch() {
		return ErrEpoch
	}
	if err := end.Verify(n); err != nil {
		return err
	}
	next, err := n.leadTo(end.Last(), list, as)
	if err == nil {
		n.roster.Store(next)
	}
	return err
}

// learnEra takes an era, with the amendments before it that its kept block proves.
func (n *Network) learnEra(a Amendment, before []Amendment, as learner) error {
	era := a.Change.Era
	if a.Slot != era.Kept.Last().Slot || a.Change.Revision != 0 || a.Change.Expiry != 0 || a.Handover != nil || a.Consent == nil {
		return ErrRegistryGap
	}
	if err := n.learnEnd(&era.Kept, before, as); err != nil {
		return err
	}
	if err := cmp.Or(n.checkApproved(era, a.Consent.Approvals), n.checkRenunciations(era, a.Consent.Renunciations)); err != nil {
		return err
	}
	if !era.Unwitnessed && !a.Consent.Witnessed(n) {
		return fmt.Errorf("%w: the recovery needs %d of the sequencers, and has %d",
			ErrApproval, n.Sequencers().Absent+1, len(a.Consent.Renunciations))
	}
	next := n.roster.Load().amended([]Amendment{a})
	next.proof = &FinalHeader{Header: *era.Kept.Last()}
	n.roster.Store(next)
	return nil
}

// leadTo returns the registry of a header that the caller has verified, given the amendments that n lacks.
func (n *Network) leadTo(h *BlockHeader, list []Amendment, as learner) (*roster, error) {
	r := n.roster.Load()
	ref := r.ref
	for i := range list {
		ref = ref.after(&list[i])
	}
	if ref != h.Registry.history() {
		return nil, ErrRegistryGap
	}
	next := r.amended(list)
	if next.setOutline(h.Registry.Outline); !as.client {
		return next, n.Program().follows(next.lineup.rules)
	}
	return next, checkClientFormat(list)
}

func checkClientFormat(list []Amendment) error {
	for i := range list {
		if format := list[i].Change.ClientFormat; format > ClientFormat {
			return fmt.Errorf("%w, which knows client format %d; this one knows 1 to %d", ErrNewerRules, format, ClientFormat)
		}
	}
	return nil
}

// Contradicts reports whether a header comes after n's last amendment, and yet does not commit to it.
func (n *Network) Contradicts(h *BlockHeader) bool {
	r := n.roster.Load()
	return h.Registry.history() != r.ref && h.Registry.Changes <= r.ref.Changes && r.ref.Changes > 0 &&
		h.Slot > r.amendments[r.ref.Changes-1].Slot
}

// Prove returns what Learn needs if it has so many amendments already. It returns nil if n has learnt no more.
func (n *Network) Prove(known uint32) *ProvenRegistry {
	r := n.roster.Load()
	if r.proof == nil || r.outlined || r.ref.Changes <= known {
		return nil
	}
	return &ProvenRegistry{Header: r.proof.Header, Finality: r.proof.Finality, Amendments: r.amendments[known:]}
}

// RegistryFile is the name of a file that holds what Saved returns.
const RegistryFile = "registry"

const savedVersion = 1

func (p *ProvenRegistry) codeSaved(c *codec.Coder) {
	c.Version(savedVersion)
	p.Code(c)
}

// Saved encodes all that n has learnt, with its proof. It returns nil if that is nothing.
func (n *Network) Saved() []byte {
	if p := n.Prove(0); p != nil {
		return codec.Encode(codec.Func(p.codeSaved))
	}
	return nil
}

// Restore learns what Saved returned.
func (n *Network) Restore(saved []byte) error { return n.restore(saved, learner{fromFile: true}) }

// RestoreAsClient is Restore for a client, which outlives versions of the rules.
func (n *Network) RestoreAsClient(saved []byte) error {
	return n.restore(saved, learner{client: true, fromFile: true})
}

func (n *Network) restore(saved []byte, as learner) error {
	p := new(ProvenRegistry)
	if err := codec.Decode(saved, codec.Func(p.codeSaved)); err != nil {
		return err
	}
	return n.learn(p, as)
}

// Code implements codec.Value.
func (f *FinalHeader) Code(c *codec.Coder) {
	f.Header.Code(c)
	f.Finality.Code(c)
}

// Code implements codec.Value.
func (p *ProvenRegistry) Code(c *codec.Coder) {
	p.Header.Code(c)
	p.Finality.Code(c)
	codec.List(c, &p.Amendments, math.MaxInt32) // a file has them all
}
