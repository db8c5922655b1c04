package watch

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"maps"
	"slices"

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
}

// Run ends with ctx.
func (r *Relay) Run(ctx context.Context) error {
	return r.act(ctx, "the relay's work", func(ctx context.Context) error { return cmp.Or(r.advance(ctx), r.claim(ctx)) })
}

func (r *Relay) advance(ctx context.Context) error {
	view := r.Contract.Latest(ctx)
	since, next, threshold := ethereum.Read[uint64](view, "proposedAt"), ethereum.Read[uint64](view, "nextNumber"), ethereum.Read[uint64](view, "threshold")
	wardens, delay := view.Wardens(), view.Number("delay")
	if ethereum.Read[bool](view, "closed") || view.Err != nil {
		return view.Err
	}
	var own mark
	var signers map[port.Address][]byte
	if err := r.look(func(h *history) { own, signers = h.marks[h.books.Number], maps.Clone(h.signers) }); err != nil || own.Statement.Number != next {
		return err
	}
	if since != 0 { // it helps no statement but its own, so that a guardian who is late still has a chance
		if view.Block.Time < since+delay || ethereum.Read[ethereum.Statement](view, "getProposed") != own.Statement {
			return view.Err
		}
		return r.Contract.Send(ctx, r.Key, "accept")
	}
	var signatures [][]byte
	for _, warden := range wardens {
		if signature, has := signers[warden]; has {
			signatures = append(signatures, signature)
		}
	}
	if uint64(len(signatures)) < threshold {
		return nil
	}
	return r.Contract.Send(ctx, r.Key, "propose", own.Statement, signatures[:threshold])
}

// claim keeps each token's withdrawals in order, so that small ones cannot keep a large one from the cap.
func (r *Relay) claim(ctx context.Context) error {
	if r.LeastTip == nil {
		return nil
	}
	view, final := r.Contract.Latest(ctx), r.Contract.Final(ctx)
	if accepted := ethereum.Read[ethereum.Statement](view, "getAccepted"); view.Err != nil {
		return view.Err
	} else if err := r.turnTo(accepted); err != nil {
		return err
	}
	var calls [][]byte
	var failures []error
	rooms := map[port.Address]ethereum.Room{}
	r.open = slices.DeleteFunc(r.open, func(at int) bool {
		leaf := r.leaves[at]
		if _, known := rooms[leaf.Token]; !known {
			rooms[leaf.Token] = view.Room(leaf.Token)
		}
		room := rooms[leaf.Token]
		if len(calls) == claimsAtOnce || room.Out == 0 {
			return false
		}
		switch owed := view.Owed(leaf, false); {
		case owed == 0:
			return final.Owed(leaf, false) == 0
		case owed > room.Cap: // the cap has been lowered, so its payee takes it in parts
		case owed > room.Out:
			room.Out = 0
		default: // a token may refuse one payee, which must not fail the others
			call, err := view.Try(r.Key, "claim", leaf, r.tree.Proof(at))
			if failures = append(failures, err); err == nil {
				calls, room.Out = append(calls, call), room.Out-owed
			}
		}
		rooms[leaf.Token] = room
		return false
	})
	if len(calls) > 0 {
		failures = append(failures, r.Contract.Send(ctx, r.Key, "multicall", calls))
	}
	return errors.Join(append(failures, view.Err)...)
}

func (r *Relay) turnTo(accepted ethereum.Statement) error {
	if accepted == r.of {
		return nil
	}
	var leaves []ethereum.Leaf
	err := r.look(func(h *history) {
		if own := h.marks[accepted.Number]; own.Statement == accepted {
			leaves = h.books.Withdrawals()[:own.withdrawals]
		}
	})
	if len(leaves) == 0 {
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
