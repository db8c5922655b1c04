package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/inherit"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

func chainInheritCommand() *cobra.Command {
	var a approval
	var from settings
	cmd := Online(&cobra.Command{
		Use:   "inherit NAME",
		Short: "Send a chain the keys that its accounts have on an older one, which opens a new chain",
		Long: "Send a chain the keys that its accounts have on an older one, as its owner. That opens a new chain. On an open one,\n" +
			"it gives them to the accounts that have not changed their keys there, and the older chain confirms each.\n" +
			"The chain's executors must be running.",
		Example: "  harborline chain inherit tickets",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		id, err := in.chainID(args[0])
		if err != nil {
			return err
		}
		n := in.client.Network()
		b := &bequest{in: in, chain: id, until: untilFinal}
		if from.keysFrom != "" {
			b.source, err = from.sourceOfKeys(in)
		}
		switch {
		case err != nil:
			return err
		case n.RunsEVM(id):
			return badInput("%s is an EVM chain, whose accounts have no further keys", args[0])
		case n.Registered(id) == 0:
			return badInput("%s is as old as the network, so it has missed no change of keys", args[0])
		case b.source == id:
			return badInput("name another chain than %s with --keys-from", args[0])
		}
		if err := b.openOrMend(&a); err != nil {
			return err
		}
		in.printDone(map[string]any{"chain": args[0], "accounts": b.listed, "given": b.given}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is open. Accounts that have taken their keys from %s: %d.\n", args[0], n.Chain(b.source).Name, b.given)
			if b.given < b.listed {
				fmt.Fprintf(w, "Accounts that keep the keys which they had on %s: %d.\n", args[0], b.listed-b.given)
			}
		})
		return nil
	})
	cmd.Flags().StringVar(&from.keysFrom, "keys-from", "", "for a closed chain: the older one (default the one that it was registered with)")
	addPassFlag(cmd)
	return cmd
}

// openOrMend sends a closed chain its list, and an open one what the older chain confirms.
func (b *bequest) openOrMend(a *approval) error {
	n, named := b.in.client.Network(), b.source
	if err := b.unlock(a); err != nil {
		return err
	}
	if registered := n.Chain(b.chain).Options.KeysFrom; registered != 0 && b.isClosed() {
		b.source = cmp.Or(named, registered)
		if err := b.send(a); err == nil || b.isClosed() { // or else an earlier command's calls have opened it meanwhile
			return err
		}
	}
	name := n.Chain(b.chain).Name
	if b.source = inherit.Witness(n, b.chain); b.source == 0 {
		return badInput("%s is open, and takes no more keys, since it has them from no chain that is as old as the network", name)
	} else if named != 0 && named != b.source {
		return badInput("%s is open, and so takes keys only from %s", name, n.Chain(b.source).Name)
	}
	return b.mend()
}

// isClosed takes a chain that does not answer for closed. If it is open, it refuses the list.
func (b *bequest) isClosed() bool {
	_, err := b.in.client.Keys(b.in.ctx, app.Account{}, b.in.client.Network().Chain(b.chain).Name)
	return err != nil
}

// bundlesAtOnce stays below the open legs that a chain takes of one signer.
const bundlesAtOnce = 16

// mend has the older chain confirm each account's keys twice, since only the second time takes any away.
func (b *bequest) mend() error {
	in, n := b.in, b.in.client.Network()
	if err := b.awaitRules(); err != nil {
		return err
	}
	source := n.Chain(b.source).Name
	all, slot, err := in.heirsOn(source)
	if err != nil {
		return fmt.Errorf("reading the keys of %s: %w", source, err)
	}
	present, err := in.heirsOf(n.Chain(b.chain).Name, accountsOf(all), slot)
	if err != nil {
		return err
	}
	var heirs []authority.Heirs
	for i, h := range all {
		if present[i].Digest() != h.Digest() {
			heirs = append(heirs, h)
		} else if h.AreFirstKey() {
			continue
		}
		b.listed++
	}
	if len(heirs) == 0 {
		return nil
	} else if err := b.makeRoom(inherit.StateBytes(heirs)); err != nil {
		return err
	}
	unsure := b.askOtherSources(heirs, slot)
	noted, err := b.confirm(b.source, heirs, nil)
	if err != nil {
		return err
	}
	taken, err := b.confirm(b.source, noted, nil)
	if err == nil && len(taken) < len(heirs) {
		err = &failure{
			Code: b.refusal, exit: exitAborted,
			Message: "some accounts have not taken their keys, as happens if those change meanwhile: run the command again",
		}
	}
	return cmp.Or(err, unsure)
}

func accountsOf(heirs []authority.Heirs) (accounts []app.Account) {
	for _, h := range heirs {
		accounts = append(accounts, h.Account)
	}
	return accounts
}

// askOtherSources has each chain from which keys of the genesis data may have come say that it has the new ones, or none.
func (b *bequest) askOtherSources(heirs []authority.Heirs, slot client.Slot) error {
	in, n := b.in, b.in.client.Network()
	seeded, err := in.accountsInGenesis(n.Chain(b.chain).Name)
	if err != nil {
		return err
	}
	heirs = slices.DeleteFunc(slices.Clone(heirs), func(h authority.Heirs) bool { return !seeded[h.Account] })
	for _, other := range inherit.OtherSources(n, b.chain) {
		name := n.Chain(other).Name
		there, err := in.heirsOf(name, accountsOf(heirs), slot)
		if err != nil {
			return fmt.Errorf("keys of the genesis data give way only once %s has answered too: %w", name, err)
		}
		var agreed []authority.Heirs
		unknown := map[app.Account]bool{}
		for i, h := range heirs {
			if same := there[i].Digest() == h.Digest(); same || there[i].AreFirstKey() {
				agreed, unknown[h.Account] = append(agreed, h), !same
			} else {
				in.note("%s has other keys on %s, so it keeps any that it has from the genesis data.", in.keys.nameOf(h.Account), name)
			}
		}
		if heirs, err = b.confirm(other, agreed, unknown); err != nil {
			return err
		}
	}
	return nil
}

// confirm sends each account in a bundle of its own, so that one which keeps changing its keys holds up no other. The chain is to answer
// that it has no entry for those that are unknown. It returns those whose bundles have committed.
func (b *bequest) confirm(by wire.ChainID, heirs []authority.Heirs, unknown map[app.Account]bool) (done []authority.Heirs, _ error) {
	in := b.in
	passes, err := in.passes()
	outcomes := make([]*client.Outcome, len(heirs))
	group, ctx := errgroup.WithContext(in.ctx)
	group.SetLimit(bundlesAtOnce)
	for i := 0; i < len(heirs) && ctx.Err() == nil && err == nil; i++ {
		var s *client.Submission
		if s, err = b.confirmed(by, heirs[i], unknown[heirs[i].Account], passes); err == nil {
			group.Go(func() (err error) {
				ctx, cancel := context.WithTimeout(ctx, in.timeout)
				defer cancel()
				outcomes[i], err = in.client.Submit(ctx, s)
				return err
			})
		}
	}
	if err := cmp.Or(group.Wait(), err, in.ctx.Err()); err != nil {
		return nil, b.explained(err)
	}
	for i, o := range outcomes {
		if !o.Committed() {
			in.note("%s was left out, for want of the word of %s: %s", in.keys.nameOf(heirs[i].Account), in.client.Network().Chain(by).Name,
				safe(cmp.Or(o.Reason.Detail, o.Reason.Cause.String())))
			b.refusal = cmp.Or(o.Reason.Name, o.Reason.Cause.String())
			continue
		}
		done = append(done, heirs[i])
		for _, leg := range o.Legs {
			given, err := accountsGivenKeys(leg.Events)
			if b.given += len(given); err != nil {
				return nil, err
			}
		}
	}
	return done, nil
}

// confirmed makes the bundle in which an older chain answers for an account's keys.
func (b *bequest) confirmed(by wire.ChainID, heirs authority.Heirs, unknown bool, passes []client.Pass) (*client.Submission, error) {
	n := b.in.client.Network()
	source, name, digest := n.Chain(by), n.Chain(b.chain).Name, heirs.Digest()
	if unknown {
		digest = client.Hash{}
	}
	asker, keys := b.owner.account, []*client.Key{}
	if len(source.Options.Sponsors) == 0 { // anyone may ask, and the owner's key may have been replaced there
		var seed [32]byte
		_, _ = rand.Read(seed[:]) // it never fails
		keys = append(keys, client.NewKey(seed))
		asker = keys[0].Public()
	}
	s, err := client.Build(n, client.Draft{
		Legs: []client.Leg{
			{Chain: source.Name, Signer: asker, Method: app.AnswerCall, Args: app.Question{
				To: b.chain, Query: authority.HeirsQuery, Args: app.KeyHolder{Account: heirs.Account},
			}},
			{Chain: name, Signer: b.owner.account, Method: authority.Inherit, Args: authority.Bequest{Total: 1, Heirs: []authority.Heirs{heirs}}},
		},
		Messages: []client.Message{{From: source.Name, To: name, Data: inherit.Answer(heirs.Account, digest)}},
		Decider:  source.Name, Passes: passes,
	}, keys...)
	if err != nil {
		return nil, err
	}
	return s, s.SignWith(b.owner.account, b.owner.sign)
}

// awaitRules waits for a switch that may be under way. Earlier rules would leave a replaced key of the genesis data in place.
func (b *bequest) awaitRules() error {
	ctx, cancel := context.WithTimeout(b.in.ctx, b.in.timeout)
	defer cancel()
	for late := wire.ChainID(0); ; {
		slot, err := b.in.client.Refresh(ctx)
		n := b.in.client.Network()
		if late != 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return &client.Error{Code: client.CodeUnavailable, Chain: n.Chain(late).Name, Message: n.Chain(late).Name +
				" is still under older rules: upgrade its executors and the network's nodes, and run this again once it has switched"}
		} else if err != nil {
			return err
		}
		late = 0
		for _, id := range []wire.ChainID{b.source, b.chain} {
			if quirk.Of(quirk.Under(min(n.ChainRulesAt(id, slot), wire.NewestRules))).OwnersBequeath {
				late = id
			}
		}
		if late == 0 {
			return nil
		}
		select {
		case <-time.After(time.Second / 4):
		case <-ctx.Done():
		}
	}
}
