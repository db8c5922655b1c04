package watch

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
)

// claimsAtOnce keeps a transaction far below a block's gas.
const claimsAtOnce = 40

// Relay pays the gas for what anyone may do: it proposes and accepts statements, and claims withdrawals for their payees.
type Relay struct {
	*Port
	Key *ecdsa.PrivateKey
	// LeastTip, unless it is nil, has it claim the withdrawals that tip so much.
	LeastTip *uint64

	of     ethereum.Statement // that the fields below are for
	leaves []ethereum.Leaf
	tree   ethereum.Tree
	open   []int // the leaves that it would claim, and that no final block has paid
	// refused have failed when they were tried, as when a token bars a payee. Each is tried again with the next statement.
	refused map[int]bool
}

// Run ends with ctx.
func (r *Relay) Run(ctx context.Context) error {
	return r.every(r.Pause, "the relay's work", func(ctx context.Context) error { return cmp.Or(r.advance(ctx), r.claim(ctx)) })(ctx)
}

// send counts as a failure from staleAfter on, since the relay does nothing else meanwhile.
func (r *Relay) send(ctx context.Context, method string, args ...any) error {
	late := time.AfterFunc(staleAfter, func() { r.failing.Add(1) })
	defer func() {
		if !late.Stop() {
			r.failing.Add(-1)
		}
	}()
	return r.Contract.Send(ctx, r.Key, method, args...)
}

func (r *Relay) advance(ctx context.Context) error {
	view := r.Contract.Latest(ctx)
	state, err := view.State()
	if err != nil || state.Closed {
		return err
	}
	h, err := r.known()
	if err != nil {
		return err
	}
	own := h.marks[h.Number].Statement
	if own.Number != state.NextNumber {
		return nil
	} else if state.Proposed != nil { // it helps no statement but its own, so that a guardian who is late still has a chance
		if view.Block.Time < state.ProposedAt+state.Delay || *state.Proposed != own {
			return nil
		}
		return r.send(ctx, "accept")
	}
	var signatures [][]byte
	for _, warden := range state.Wardens {
		if signer, ok := ethereum.Signer(r.Domain.Digest(own), h.signatures[warden]); ok && signer == warden {
			signatures = append(signatures, h.signatures[warden])
		}
	}
	if uint64(len(signatures)) < state.Threshold {
		return nil
	}
	return r.send(ctx, "propose", own, signatures[:state.Threshold])
}

func (r *Relay) claim(ctx context.Context) error {
	if r.LeastTip == nil {
		return nil
	}
	b := batch{Relay: r, view: r.Contract.Latest(ctx), final: r.Contract.Final(ctx), rooms: map[port.Address]*ethereum.Room{}}
	state, err := b.view.State()
	if err != nil {
		return err
	} else if err := r.turnTo(state.Accepted); err != nil {
		return err
	}
	r.open = slices.DeleteFunc(r.open, func(at int) (isPaid bool) {
		if err == nil && len(b.calls) < claimsAtOnce && !r.refused[at] {
			isPaid, err = b.consider(at)
		}
		return isPaid
	})
	if len(b.calls) > 0 {
		b.failures = append(b.failures, r.send(ctx, "multicall", b.calls))
	}
	return errors.Join(append(b.failures, err)...)
}

// batch is the claims of one transaction.
type batch struct {
	*Relay
	view, final *ethereum.View
	rooms       map[port.Address]*ethereum.Room // what its calls leave
	calls       [][]byte
	failures    []error
}

// consider keeps each token's withdrawals in order, so that small ones cannot keep a large one from the cap. It tries a leaf first, so
// that one which cannot be paid neither fails the others nor has room kept for it.
func (b *batch) consider(at int) (isPaid bool, _ error) {
	leaf := b.leaves[at]
	if b.rooms[leaf.Token] == nil {
		room, err := b.view.Room(leaf.Token)
		if err != nil {
			return false, err
		}
		b.rooms[leaf.Token] = &room
	}
	room := b.rooms[leaf.Token]
	if room.Out == 0 {
		return false, nil
	}
	owed, err := b.view.Owed(leaf, false)
	if err != nil || owed > room.Cap { // the cap has been lowered, so its payee takes it in parts
		return false, err
	} else if owed == 0 {
		owed, err = b.final.Owed(leaf, false)
		return err == nil && owed == 0, err
	}
	switch call, err := b.view.Try(b.Key, "claim", leaf, b.tree.Proof(at)); {
	case ethereum.IsRevert(err):
		b.refused[at] = true
		b.Log.Warn("a withdrawal cannot be paid, and waits for the next statement", "id", leaf.ID, "to", leaf.To, "error", err)
	case err != nil:
		b.failures = append(b.failures, err)
	case owed > room.Out:
		room.Out = 0
	default:
		b.calls, room.Out = append(b.calls, call), room.Out-owed
	}
	return false, nil
}

func (r *Relay) turnTo(accepted ethereum.Statement) error {
	if accepted == r.of {
		return nil
	}
	var leaves []ethereum.Leaf
	h, err := r.known()
	if err == nil && h.marks[accepted.Number].Statement == accepted {
		leaves = h.withdrawals[:h.marks[accepted.Number].withdrawals]
	}
	if r.refused = map[int]bool{}; len(leaves) == 0 {
		r.of, r.open, r.leaves = ethereum.Statement{}, nil, nil
		return err
	}
	if len(leaves) < len(r.leaves) || !slices.Equal(leaves[:len(r.leaves)], r.leaves) { // as after a recovery
		r.leaves, r.open = nil, nil
	}
	for at := len(r.leaves); at < len(leaves); at++ {
		if leaves[at].Tip >= *r.LeastTip {
			r.open = append(r.open, at)
		}
	}
	r.of, r.leaves, r.tree = accepted, leaves, ethereum.NewTree(leaves, false)
	return nil
}
