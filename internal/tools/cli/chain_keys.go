package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/inherit"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain is registered closed, and its owner then sends it the keys that accounts have on an older one. They are read after the
// registration. So a change of keys is either among them, or the command that made it has found the new chain in the registry.

const keysFromUsage = "the chain whose accounts' keys it inherits (default payments, or else the first)"

// sourceOfKeys returns the chain that a new one inherits keys from, or 0.
func (s *settings) sourceOfKeys(in *Invocation) (source wire.ChainID, err error) {
	n := in.client.Network()
	if s.noKeys {
		return 0, nil
	} else if s.keysFrom != "" {
		if source, err = in.chainID(s.keysFrom); err == nil && n.RunsEVM(source) {
			err = badInput("--keys-from: %s is an EVM chain, which has no keys to pass on", s.keysFrom)
		}
		return source, err
	}
	for id := client.ChainID(1); n.HasChain(id); id++ {
		if !n.RunsEVM(id) && (source == 0 || n.Chain(id).Name == inherit.DefaultSource) {
			source = id
		}
	}
	if err := cmp.Or(in.stale, in.old); err != nil && (source == 0 || n.Chain(source).Name != inherit.DefaultSource) {
		in.note("The network must answer, to tell which chain a new one inherits keys from. Or name that with --keys-from.")
		return 0, err
	}
	return source, nil
}

// progress is how far a command follows the calls that it sends.
type progress uint8

const (
	untilSaved progress = iota // the chain's executors may not run yet, and take the calls first when they do
	untilFinal
)

// open sends a chain that was just registered its keys. Without its owner's key, it says who has to.
func (a *approval) open(in *Invocation, name string, until progress) error {
	n := in.client.Network()
	id, _ := n.ChainNamed(name)
	chain := n.Chain(id)
	switch {
	case chain.Options.KeysFrom == 0:
		return nil
	case !in.keys.canSign(chain.Owner):
		in.note("%s takes no calls until its owner, %s, has sent it its accounts' keys. Once its executors run, the owner must do:\n"+
			"  harborline chain inherit %[1]s", name, in.keys.nameOf(chain.Owner))
		return nil
	}
	err := (&bequest{in: in, chain: id, source: chain.Options.KeysFrom, until: until}).send(a)
	// A chain is shed while it has calls that no executor has run, such as the keys that an earlier command sent. That is no failure
	// of the registration. Saved calls can still be refused, so the owner has the same thing to look out for either way.
	if until == untilSaved && (err == nil || client.CodeOf(err) == client.CodeChainLagging) {
		in.note("If %s refuses calls as %s once its executors run, do: harborline chain inherit %[1]s", name, app.ErrClosed.Code)
		return nil
	} else if err != nil {
		in.note("%s is registered, but may take no calls yet, since its accounts' keys have not all been sent. Once its executors run, do:\n"+
			"  harborline chain inherit %[1]s", name)
	}
	return err
}

// openIfClosed is open for a chain whose executors run.
func (a *approval) openIfClosed(in *Invocation, name string) error {
	n := in.client.Network()
	if id, _ := n.ChainNamed(name); n.Chain(id).Options.KeysFrom == 0 {
		return nil
	}
	_, err := in.client.Keys(in.ctx, app.Account{}, name)
	if string(client.CodeOf(err)) == app.ErrClosed.Code {
		return a.open(in, name, untilFinal)
	} else if err != nil && in.ctx.Err() == nil { // its other executors may have yet to start, and these must go on
		in.note(`%s does not answer yet. If it then refuses calls as %s, its owner must do: harborline chain inherit %[1]s`, name, app.ErrClosed.Code)
	}
	return nil
}

// bequest is the sending of one list of keys.
type bequest struct {
	in            *Invocation
	chain, source wire.ChainID
	until         progress
	owner         signer
	listed, given int    // accounts
	refusal       string // the code of the last bundle that aborted
}

// partsAtOnce is how many calls are sent before their outcomes are awaited.
const partsAtOnce = 256

// unlock finds the owner's key, and unlocks it unless the approval has it.
func (b *bequest) unlock(a *approval) error {
	in, owner := b.in, b.in.client.Network().Chain(b.chain).Owner
	at := slices.IndexFunc(a.keys, func(key signer) bool { return key.account == owner })
	if at < 0 {
		if at = len(a.keys); !in.keys.canSign(owner) {
			return badInput("only the chain's owner can send it keys, and the key of %s is not here", in.keys.nameOf(owner))
		} else if err := a.add(in, owner); err != nil {
			return err
		}
	}
	b.owner = a.keys[at]
	return nil
}

// send gives a closed chain its list.
func (b *bequest) send(a *approval) error {
	if err := b.unlock(a); err != nil {
		return err
	}
	in, source := b.in, b.in.client.Network().Chain(b.source).Name
	heirs, slot, err := in.heirsOn(source)
	if err != nil {
		return fmt.Errorf("reading the keys of %s: %w", source, err)
	}
	heirs = slices.DeleteFunc(heirs, authority.Heirs.AreFirstKey)
	if b.listed = len(heirs); b.listed > 0 {
		in.note("Accounts with keys to take from %s: %d, in up to %s of state.", source, b.listed, humanize.IBytes(inherit.StateBytes(heirs)))
		err = b.makeRoom(inherit.StateBytes(heirs))
	}
	list := uint64(slot)
	if b.source == in.client.Network().Chain(b.chain).Options.KeysFrom {
		list += authority.FromRegistered
	}
	for parts := inherit.Bequests(heirs, list); err == nil && len(parts) > 0; {
		some, until := parts[:min(len(parts), partsAtOnce)], untilFinal
		if parts = parts[len(some):]; len(parts) == 0 {
			until = b.until
		}
		err = b.sendParts(some, until)
	}
	return err
}

// makeRoom raises the limit that a chain was registered with by the keys that it inherits, since anyone can add to those. After
// any revision the limit is left alone, so it is raised only once.
func (b *bequest) makeRoom(bytes uint64) error {
	n := b.in.client.Network().Clone()
	chain := *n.Chain(b.chain)
	if chain.StateLimit == 0 || chain.Options.KeysFrom == 0 || n.Revision(b.chain) > 0 {
		return nil
	}
	chain.StateLimit = min(chain.StateLimit+bytes, wire.MaxStateLimit)
	change := &wire.SignedChange{Change: wire.Change{Revision: 1, Chain: chain, Expiry: wire.TimeOf(client.Now(n).Add(sentChangeLife))}}
	if err := (&approval{keys: []signer{b.owner}}).sign(n, change); err != nil {
		return err
	}
	if _, err := b.in.client.ChangeRegistry(b.in.ctx, change); err != nil {
		return err
	}
	b.in.note("With the inherited keys, its limit on state is %s.", humanize.IBytes(chain.StateLimit))
	return nil
}

// sendParts leaves the calls' order to the client. If one is lost or fails, the chain refuses the rest and stays closed.
func (b *bequest) sendParts(parts []authority.Bequest, until progress) error {
	type ending struct {
		outcome *client.Outcome // nil if the call is only saved
		err     error
	}
	in, name := b.in, b.in.client.Network().Chain(b.chain).Name
	endings := make([]chan ending, len(parts))
	for i, part := range parts {
		ended := make(chan ending, 2)
		endings[i] = ended
		watch := client.Watch{Final: func(o *client.Outcome, err error) { ended <- ending{o, err} }}
		if until == untilSaved {
			watch.Saved = func(client.Place) { ended <- ending{} }
		}
		leg := client.Leg{Chain: name, Signer: b.owner.account, Method: authority.Inherit, Args: part}
		s, err := client.Build(in.client.Network(), client.Draft{Legs: []client.Leg{leg}})
		if err == nil {
			err = s.SignWith(b.owner.account, b.owner.sign)
		}
		if err == nil {
			err = in.client.Send(s, watch)
		}
		if err != nil {
			return err
		}
	}
	for _, ended := range endings {
		e, err := receiveWithin(in.ctx, ended, in.timeout)
		if err = cmp.Or(err, e.err); err != nil {
			return b.explained(err)
		} else if e.outcome == nil {
			continue
		} else if reason := e.outcome.Reason; !e.outcome.Committed() {
			return &failure{Code: cmp.Or(reason.Name, reason.Cause.String()), Message: name + " has refused its keys: " + safe(reason.Detail), exit: exitAborted}
		}
		given, err := accountsGivenKeys(e.outcome.Legs[0].Events)
		if b.given += len(given); err != nil {
			return err
		}
	}
	return nil
}

func (b *bequest) explained(err error) error {
	if name := b.in.client.Network().Chain(b.chain).Name; errors.Is(err, context.DeadlineExceeded) {
		return &client.Error{Code: client.CodeUnavailable, Chain: name, Message: name + " has not taken its keys in time: do its executors run?"}
	}
	return err
}

func receiveWithin[T any](ctx context.Context, from <-chan T, patience time.Duration) (value T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
