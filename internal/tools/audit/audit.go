// Package audit checks a network's stored log from outside, trusting the genesis alone.
//
// Each slot must have a quorum's finalization and name the one before it. Each batch must have been certified by
// enough storage nodes, and each of its sections must come back from storage and code to the root that was ordered.
// A batch that the admins have given up is only counted.
// The receipts themselves are not stored: the sequencers who finalized the slot vouch for the list of signers.
package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// MaxProblems end an audit, since each unreadable batch costs a timeout.
	MaxProblems = 20
	// windowSlots are checked before their links are, which bounds memory.
	windowSlots = 4096
)

// Source is the part of a client that an audit uses. It verifies what it returns.
type Source interface {
	Network() *wire.Network
	Overview(ctx context.Context, slot wire.Slot) (*client.Overview, error)
	ProveBatch(ctx context.Context, o *client.Overview, batch int) (invalid int, err error)
	SignerLists(ctx context.Context, from wire.Slot) (_ []wire.SignerList, through wire.Slot, _ error)
}

// Kind says what is wrong.
type Kind string

// The kinds of problem.
const (
	Unreadable Kind = "unreadable" // the data is lost, or out of reach for now
	Unproven   Kind = "unproven"   // what came back does not match its certificate
)

// Problem is a slot, or one of its batches, that did not pass.
type Problem struct {
	Kind    Kind      `json:"kind"`
	Slot    wire.Slot `json:"slot"`
	Batch   *int      `json:"batch,omitempty"`
	Message string    `json:"message"`
}

// Report counts what has passed, and lists what has not.
type Report struct {
	From wire.Slot `json:"from"`
	To   wire.Slot `json:"to"`
	// Sound says that everything from From to To has passed.
	Sound bool `json:"sound"`
	// Through is the slot up to which everything was tried.
	Through         wire.Slot `json:"through"`
	Slots           uint64    `json:"slots"`
	Batches         uint64    `json:"batches"`
	Bytes           uint64    `json:"bytes"`
	InvalidSections uint64    `json:"invalid_sections"`
	GivenUp         uint64    `json:"given_up_batches"`
	// Unlisted are those of Batches for which no list of signers was found, in their slots or in later ones.
	Unlisted uint64    `json:"batches_without_signers"`
	Problems []Problem `json:"problems"`
}

// Audit is one run.
type Audit struct {
	source Source
	stop   context.CancelFunc

	mu     sync.Mutex
	report Report
	hinted map[wire.LostBatch]hinted // of the window
}

// New prepares an audit of the slots from one through another.
func New(source Source, from, to wire.Slot) *Audit {
	return &Audit{source: source, hinted: map[wire.LostBatch]hinted{}, report: Report{From: from, To: to, Through: from - 1, Problems: []Problem{}}}
}

// Report may be called at any time.
func (a *Audit) Report() Report {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.report
	r.Problems = slices.Clone(r.Problems)
	slices.SortStableFunc(r.Problems, func(a, b Problem) int { return cmp.Compare(a.Slot, b.Slot) })
	r.Sound = r.Through == r.To && len(r.Problems) == 0
	return r
}

// Run checks so many slots at a time, until it is done, ctx ends, or it has MaxProblems.
func (a *Audit) Run(ctx context.Context, parallel int) {
	ctx, a.stop = context.WithCancel(ctx)
	defer a.stop()
	var previous *wire.BlockHeader
	for first, to := a.report.From, a.report.To; first <= to; first += windowSlots {
		headers := make([]*wire.BlockHeader, min(windowSlots, to-first+1))
		var group errgroup.Group
		group.SetLimit(parallel)
		for i := 0; i < len(headers) && ctx.Err() == nil; i++ {
			group.Go(func() error {
				headers[i] = a.checkSlot(ctx, first+wire.Slot(i))
				return nil
			})
		}
		_ = group.Wait()
		a.checkLists(ctx)
		for _, h := range headers {
			if h != nil && previous != nil && h.Parent != previous.Hash() {
				a.note(ctx, h.Slot, nil, unproven{errors.New("it is final, but does not follow the slot before it")})
			}
			previous = h
		}
		if ctx.Err() != nil {
			return
		}
		a.update(func(r *Report) { r.Through = first + wire.Slot(len(headers)) - 1 })
	}
}

// checkSlot returns the slot's header, or nil if it has none that is proven.
func (a *Audit) checkSlot(ctx context.Context, slot wire.Slot) *wire.BlockHeader {
	o, err := a.source.Overview(ctx, slot)
	if a.note(ctx, slot, nil, err) {
		return nil
	}
	for i := range o.Slice.Batches {
		b, invalid := &o.Slice.Batches[i], 0
		if err = checkCertificate(a.source.Network(), slot, b); err == nil && a.source.Network().GivenUp(slot, b.Header.Coding.Group, b.Root) != 0 {
			a.update(func(r *Report) { r.GivenUp++ })
			continue
		} else if err == nil {
			invalid, err = a.source.ProveBatch(ctx, o, i)
		}
		if !a.note(ctx, slot, &i, err) {
			a.update(func(r *Report) {
				r.Batches, r.Bytes, r.InvalidSections = r.Batches+1, r.Bytes+b.Header.Length(),
					r.InvalidSections+uint64(invalid)
				if len(b.Signers) == 0 {
					r.Unlisted++
					a.hinted[wire.LostBatch{Slot: slot, Root: b.Root}] = hinted{i, b.Header.Coding}
				}
			})
		}
	}
	a.update(func(r *Report) { r.Slots++ })
	return new(o.Header)
}

type unproven struct{ error }

// checkCertificate leaves the signers of a batch that was proposed on a hint to checkLists.
func checkCertificate(n *wire.Network, slot wire.Slot, b *wire.OrderedBatch) error {
	if err := checkSigners(n, b.Header.Coding, b.Signers); err != nil && (len(b.Signers) > 0 || !n.RulesAt(slot).Since6()) {
		return err
	}
	if b.Header.Root() != b.Root {
		return unproven{errors.New("its header is not the one that was certified")}
	}
	return nil
}

func (a *Audit) update(change func(*Report)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.report)
}

// note reports whether there was an error, and lists it unless the audit was ended.
func (a *Audit) note(ctx context.Context, slot wire.Slot, batch *int, err error) bool {
	if err == nil {
		return false
	}
	p := Problem{Kind: Unreadable, Slot: slot, Batch: batch, Message: err.Error()}
	if e, ok := errors.AsType[*client.Error](err); (ok && e.Code == client.CodeUnverified) ||
		errors.As(err, new(unproven)) {
		p.Kind = Unproven
	}
	a.update(func(r *Report) {
		if ctx.Err() == nil {
			if r.Problems = append(r.Problems, p); len(r.Problems) == MaxProblems {
				a.stop()
			}
		}
	})
	return true
}
