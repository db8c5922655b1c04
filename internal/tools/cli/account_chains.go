package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
)

// By default the account commands are for all chains. No chain may then keep a stolen key in use on the others, by being down or by
// refusing the change. Nor may one be passed over in silence, since the key still works there.

const chainsUsage = "the chains, with commas (default all but EVM chains)"

// stragglerWait is how long a change waits for further chains once one is ready. Slower chains get a bundle of their own.
const stragglerWait = time.Second

// chainsWithKeys returns the named chains, or else all on which an account can have further keys.
func (in *Invocation) chainsWithKeys(named []string) (all []string, _ error) {
	for i, name := range named {
		if _, err := in.chainID(name); err != nil {
			return nil, err
		} else if slices.Contains(named[:i], name) {
			return nil, badInput("%s is named twice", name)
		}
	}
	if len(named) > 0 {
		return named, nil
	}
	if err := cmp.Or(in.stale, in.old); err != nil { // or else a newer chain would be left out
		return nil, err
	}
	for id, n := client.ChainID(1), in.client.Network(); n.HasChain(id); id++ {
		if n.Chain(id).Options.EVM.ChainID == 0 {
			all = append(all, n.Chain(id).Name)
		}
	}
	if len(all) == 0 {
		return nil, badInput("the network has no chain on which an account can have further keys")
	}
	return all, nil
}

type chainAnswer struct {
	chain string
	err   error
}

// askEach asks all the chains at once, by their positions. It gives one answer for each.
func askEach(chains []string, ask func(int) error) <-chan chainAnswer {
	answers := make(chan chainAnswer, len(chains))
	for i, chain := range chains {
		go func() { answers <- chainAnswer{chain, ask(i)} }()
	}
	return answers
}

// leftOut has the reason for each chain that a command has passed over.
type leftOut map[string]error

// sift takes so many answers, and returns the chains that have no error. In a hurry it does not wait for stragglers.
func (l leftOut) sift(answers <-chan chainAnswer, count int, hurry bool) (ready []string) {
	var late <-chan time.Time
	for range count {
		select {
		case a := <-answers:
			if a.err != nil {
				l[a.chain] = a.err
			} else if ready = append(ready, a.chain); hurry && late == nil {
				late = time.After(stragglerWait)
			}
		case <-late:
			return ready
		}
	}
	return ready
}

func (l leftOut) failure() error {
	if len(l) == 0 {
		return nil
	}
	var text strings.Builder
	chains := slices.Sorted(maps.Keys(l))
	state, exit := "stay as they are", exitFailed
	for _, open := range []int{exitDeclined, exitUnknown} {
		if slices.ContainsFunc(chains, func(chain string) bool { return failureOf(l[chain]).exit == open }) {
			state, exit = "may not have changed", open
		}
	}
	fmt.Fprintf(&text, "these chains were left out, and the account's keys there %s:\n", state)
	for _, chain := range chains {
		fmt.Fprintf(&text, "  %s: %s\n", chain, safe(cmp.Or(l[chain].Error(), "see above")))
	}
	fmt.Fprintf(&text, "To try them again, add: --chains %s", strings.Join(chains, ","))
	return &failure{Code: "chains_left_out", Message: text.String(), exit: exit}
}

// sendWhereItWorks makes the change on each chain that would take it, and fails if there are others.
func (k *keyChanging) sendWhereItWorks(in *Invocation) error {
	passes, err := in.passes()
	if err != nil {
		return err
	}
	alone := make([]*client.Submission, len(k.chains))
	for i, chain := range k.chains {
		if alone[i], err = k.buildFor(in, chain); err != nil {
			return err
		}
	}
	answers := askEach(k.chains, func(i int) error { return k.wouldTake(in, alone[i], passes) })
	missed := leftOut{}
	for len(k.done)+len(missed) < len(k.chains) {
		ready := missed.sift(answers, len(k.chains)-len(k.done)-len(missed), k.out == "" && !k.dryRun)
		if len(missed) == len(k.chains) {
			return missed[k.chains[0]]
		}
		inOrder := slices.DeleteFunc(slices.Clone(k.chains), func(chain string) bool { return !slices.Contains(ready, chain) })
		if err := k.send(in, inOrder, missed); err != nil {
			return err
		}
	}
	unsure := k.sendToNewcomers(in, missed)
	return errors.Join(k.finish(in, missed), unsure)
}

// sendToNewcomers covers the chains that were registered while the change was made. A chain that is registered later still
// reads its keys later, so it inherits the change.
func (k *keyChanging) sendToNewcomers(in *Invocation, missed leftOut) error {
	if len(k.done) == 0 || k.out != "" || k.dryRun {
		return nil
	}
	var all []string
	_, err := in.client.Refresh(in.ctx)
	if err == nil {
		all, err = in.chainsWithKeys(nil)
	}
	if err != nil {
		return fmt.Errorf("the change is made on %s, but a chain that was registered meanwhile may lack it: %w", strings.Join(k.done, ", "), err)
	}
	for _, chain := range all {
		if slices.Contains(k.chains, chain) {
			continue
		}
		k.chains = append(k.chains, chain)
		if inherited, err := k.isMadeOn(in, chain); err != nil {
			missed[chain] = err
		} else if inherited {
			k.done = append(k.done, chain)
		} else if err := k.sendTogether(in, chain); err != nil {
			missed[chain] = err
		}
	}
	return nil
}

// isMadeOn reports whether the account's keys on a chain are as the change would leave them.
func (k *keyChanging) isMadeOn(in *Invocation, chain string) (bool, error) {
	account, err := in.keys.account(cmp.Or(k.account, k.from, os.Getenv(envFrom)))
	if err != nil {
		return false, err
	}
	listed, err := in.client.Keys(in.ctx, account, chain)
	if err != nil {
		return false, err
	}
	among := func(grants []app.Grant, g app.Grant) bool {
		return slices.ContainsFunc(grants, func(h app.Grant) bool { return h.Key == g.Key && h.Role == g.Role })
	}
	lacks := func(g app.Grant) bool { return !among(listed[0], g) }
	stays := func(g app.Grant) bool {
		return !among(k.plan.Add, g) && (slices.Contains(k.plan.Remove, g.Key) || (k.plan.RemoveAll && g.Role != app.RecoveryKey))
	}
	return !slices.ContainsFunc(k.plan.Add, lacks) && !slices.ContainsFunc(listed[0], stays), nil
}

// sendToNamed makes the change on the chains of --chains.
func (k *keyChanging) sendToNamed(in *Invocation) error {
	missed := leftOut{}
	if err := k.send(in, k.chains, missed); err != nil {
		return err
	}
	return k.finish(in, missed)
}

// finish waits, within the timeout, for the lagging chains that a revocation has gone on without. It fails if any chain is left out.
func (k *keyChanging) finish(in *Invocation, missed leftOut) error {
	lags := func(chain string) bool {
		return missed[chain] != nil && failureOf(missed[chain]).Code == string(client.CodeChainLagging)
	}
	if !k.revokes || len(k.done) == 0 || k.out != "" || k.dryRun || !slices.ContainsFunc(k.chains, lags) {
		return missed.failure()
	}
	in.note("Waiting up to %v for the chains that lag.", in.timeout)
	ctx, cancel := context.WithTimeout(in.ctx, in.timeout)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(k.chains, lags) {
		time.Sleep(lagPoll)
		status, err := in.client.Status(ctx)
		for i := 0; err == nil && i < len(status.Chains); i++ {
			if chain := status.Chains[i]; lags(chain.Name) && chain.Shed < 1 {
				if missed[chain.Name] = k.sendTogether(in, chain.Name); missed[chain.Name] == nil {
					delete(missed, chain.Name)
				}
			}
		}
	}
	return missed.failure()
}

const lagPoll = 200 * time.Millisecond

// buildFor makes the change for one chain, unsigned. It asks that chain nothing.
func (k *keyChanging) buildFor(in *Invocation, chain string) (_ *client.Submission, err error) {
	from := cmp.Or(k.from, os.Getenv(envFrom))
	if from == "" {
		return nil, badInput("say who signs, with --from or in $%s", envFrom)
	}
	leg := client.Leg{Chain: chain, Method: app.SetKeysCall, Args: []byte(k.change)}
	if leg.Signer, err = in.keys.account(from); err != nil {
		return nil, err
	}
	if leg.Account, err = in.keys.account(cmp.Or(k.account, from)); err != nil {
		return nil, err
	}
	return client.Build(in.client.Network(), client.Draft{Legs: []client.Leg{leg}})
}

// wouldTake returns why a transaction would not commit now, or nil. One for a file can get its pass later.
func (k *keyChanging) wouldTake(in *Invocation, s *client.Submission, passes []client.Pass) error {
	n, leg := in.client.Network(), s.Draft().Legs[0]
	id, _ := n.ChainNamed(leg.Chain)
	sponsors := n.Chain(id).Options.Sponsors
	admits := func(p client.Pass) bool {
		t, sponsor, err := p.Terms(n)
		return err == nil && t.Chain == leg.Chain && t.Signer == leg.Signer && t.Expiry.After(client.Now(n)) && slices.Contains(sponsors, sponsor)
	}
	switch {
	case n.Suspended(id):
		return &client.Error{Code: client.CodeChainSuspended, Message: "its keys can be changed only once it is resumed"}
	case k.out == "" && len(sponsors) > 0 && !slices.Contains(sponsors, leg.Signer) && !slices.ContainsFunc(passes, admits):
		return &client.Error{Code: client.CodeNoPass, Message: "the signer needs a sponsor's pass"}
	}
	run, err := in.client.Try(in.ctx, s)
	if err != nil || run.Failure() < 0 {
		return err
	}
	return &failure{Code: string(client.CodeWouldAbort), Message: fmt.Sprintf("%s (%s)", run.Legs[0].Code, run.Legs[0].Detail), exit: exitAborted}
}

// send makes one bundle for every eight chains. It adds those that it goes on without to missed.
func (k *keyChanging) send(in *Invocation, chains []string, missed leftOut) error {
	if k.out != "" && len(chains) > client.MaxLegs {
		return badInput("a file holds one bundle: name at most %d --chains", client.MaxLegs)
	}
	for group := range slices.Chunk(chains, client.MaxLegs) {
		err := k.sendTogether(in, group...)
		if err != nil && k.goesOnAfter(in, err) {
			err = k.sendApart(in, group, err, missed)
		}
		if err != nil {
			if len(missed) > 0 {
				in.note("Also, %v", missed.failure())
			}
			if len(k.done) > 0 {
				left := slices.DeleteFunc(slices.Clone(k.chains), func(chain string) bool { return slices.Contains(k.done, chain) })
				in.note("To go on where this stopped, add: --chains %s", strings.Join(left, ","))
			}
			return err
		}
	}
	return nil
}

func (k *keyChanging) sendTogether(in *Invocation, chains ...string) error {
	file := &bundleFile{Decider: client.NoDecider, Messages: new([]fileMessage)}
	for _, chain := range chains {
		file.Legs = append(file.Legs, fileLeg{Chain: chain, Call: app.SetKeysCall, Args: untypedValue(k.change)})
	}
	err := k.run(in, file)
	if err == nil {
		k.done = append(k.done, chains...)
	}
	return err
}

// goesOnAfter reports whether the other chains are to get the change though a submission has failed.
func (k *keyChanging) goesOnAfter(in *Invocation, err error) bool {
	if len(k.chains) == 1 || k.out != "" || k.dryRun || in.ctx.Err() != nil {
		return false
	}
	switch f := failureOf(err); f.exit {
	case exitAborted:
		return !k.named || (k.revokes && f.Retryable)
	case exitUnknown: // it may yet commit, and only a revocation is sure to do no harm twice
		return k.revokes
	case exitBadInput:
		return f.Code == string(client.CodeTooLarge) && (!k.named || k.revokes)
	}
	return !k.named || k.revokes
}

// sendApart follows a failed bundle with a transaction for each of its chains, so that none can hold up the others. That also
// gets a revocation past the open legs of the key that it revokes: a bundle waits only briefly for those, and a transaction
// until they end.
func (k *keyChanging) sendApart(in *Invocation, chains []string, together error, missed leftOut) error {
	if len(chains) == 1 {
		missed[chains[0]] = together
		return nil
	}
	in.note("Sending the change to each chain by itself, since their bundle has failed.")
	for _, chain := range chains {
		switch err := k.sendTogether(in, chain); {
		case err == nil:
		case in.ctx.Err() != nil:
			return err
		case failureOf(together).exit == exitUnknown: // the bundle's commit may be why this one has failed
			missed[chain] = together
		case failureOf(together).exit == exitDeclined && failureOf(err).exit != exitDeclined && failureOf(err).exit != exitUnknown:
			missed[chain] = together // which can still be ordered
		default:
			missed[chain] = err
		}
	}
	return nil
}
