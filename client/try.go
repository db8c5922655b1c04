package client

import (
	"context"
	"encoding/json"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/dryrun"
	"harborline.example/harborline/internal/protocol/wire"
)

// Describe returns the calls and queries of each chain, verified.
func (c *Client) Describe(ctx context.Context, chains ...string) ([]app.Description, error) {
	return describe(ctx, c, chains)
}

// reader is a Client or an Observer.
type reader interface {
	Read(context.Context, ReadOptions, ...Query) (*Snapshot, error)
}

func describe(ctx context.Context, c reader, chains []string) ([]app.Description, error) {
	queries := make([]Query, len(chains))
	for i, chain := range chains {
		queries[i] = Query{Chain: chain, Name: app.DescribeQuery}
	}
	descriptions, _, err := readAll[app.Description](ctx, c, 0, queries)
	return descriptions, err
}

// readAll makes a verified read, of exactly a slot unless that is 0, and decodes each answer.
func readAll[T any](ctx context.Context, c reader, slot Slot, queries []Query) ([]T, Slot, error) {
	snapshot, err := c.Read(ctx, ReadOptions{Exactly: slot}, queries...)
	if err != nil {
		return nil, 0, err
	}
	answers := make([]T, len(queries))
	for i := range answers {
		if err := snapshot.Readings[i].Decode(&answers[i]); err != nil {
			return nil, 0, err
		}
	}
	return answers, snapshot.Slot, nil
}

// DryRun is what each leg of a submission does when it runs alone on the final state of one slot, by the signed
// word of its chain's executors. It says nothing of signatures, expiry, waits, lag, or what is ordered meanwhile.
//
// A leg that would need a hold which its chain does not grant fails with the code no_hold.
type DryRun struct {
	Slot     Slot
	Legs     []app.Tried // in the submission's order
	Messages []Message   // with which the legs were tried
	Decider  string      // likewise, or NoDecider
}

// Failure is the position of the leg that would abort the submission, or -1. A leg that only missed a message is
// blamed last, since the leg that should have sent it may have failed first.
func (d *DryRun) Failure() int { return dryrun.Failure(d.Legs) }

// Try runs a submission's legs with no effect. It need not be signed. A leg's arguments and messages must fit in
// a query, which takes about 12 KB of them; otherwise the error has CodeTooLarge.
func (c *Client) Try(ctx context.Context, s *Submission) (*DryRun, error) {
	return c.dryRun(ctx, s, false)
}

// Discover is Try for a submission whose messages are not known yet. It hands what each leg sends to the others
// until nothing changes. Build the submission again with the result's Messages. Any that it has are a first guess, which saves reads.
func (c *Client) Discover(ctx context.Context, s *Submission) (*DryRun, error) {
	return c.dryRun(ctx, s, true)
}

// dryRun hands on the values of open amounts, and with discover the messages, until they have settled.
func (c *Client) dryRun(ctx context.Context, s *Submission, discover bool) (*DryRun, error) {
	var known []app.TrialMessage
	for _, m := range s.body.Header.Messages {
		known = append(known, app.TrialMessage(m))
	}
	amounts, slot := s.amountsIn(nil), Slot(0)
	for range wire.MaxMessages + wire.MaxAmounts + 1 { // each round but the last settles one
		run, err := c.try(ctx, s, slot, app.Trial{Messages: known, Amounts: amounts, Discover: discover})
		if err != nil {
			return nil, err
		}
		sent, set := known, s.amountsIn(run.Legs)
		if discover {
			if sent, err = s.sentIn(run); err != nil {
				return nil, err
			}
		}
		if slices.EqualFunc(sent, known, sameMessage) && slices.Equal(set, amounts) {
			dryrun.DenyHolds(&s.body.Header, s.network.Chain, run.Legs)
			return run, nil
		}
		known, amounts, slot = sent, set, run.Slot
	}
	return nil, newError(CodeMalformed, "the legs' messages or amounts keep changing one another")
}

// amountsIn lists the open amounts, with the values that their setters have given them so far.
func (s *Submission) amountsIn(legs []app.Tried) (amounts []app.TrialAmount) {
	h := &s.body.Header
	for _, a := range h.Amounts {
		amount := app.TrialAmount{Name: a.Name, Setter: a.Setter, Min: a.Min, Max: a.Max}
		if legs != nil {
			set := legs[h.LegOn(a.Setter)].Set
			if at := slices.IndexFunc(set, func(v app.AmountValue) bool { return v.Name == a.Name }); at >= 0 {
				amount.Value = set[at].Value
			}
		}
		amounts = append(amounts, amount)
	}
	return amounts
}

func sameMessage(a, b app.TrialMessage) bool {
	return a.From == b.From && a.To == b.To && string(a.Data) == string(b.Data)
}

// sentIn gathers what the legs sent. A chain speaks for itself alone, whatever it puts in From.
func (s *Submission) sentIn(run *DryRun) (sent []app.TrialMessage, _ error) {
	h := &s.body.Header
	for i, leg := range run.Legs {
		for _, m := range leg.Sent {
			if m.From = h.Legs[i].Chain; h.LegOn(m.To) < 0 {
				from, to := s.network.Chain(m.From).Name, "a chain that does not exist"
				if s.network.HasChain(m.To) {
					to = s.network.Chain(m.To).Name
				}
				return nil, newError(CodeMalformed, "the leg on %s sends a message to %s, which has no leg here",
					from, to)
			}
			sent = append(sent, m)
		}
	}
	if len(sent) > wire.MaxMessages {
		return nil, newError(CodeMalformed, "the legs send more than %d messages", wire.MaxMessages)
	}
	return sent, nil
}

// try runs each leg once, with its part of what the whole bundle is supposed to have.
func (c *Client) try(ctx context.Context, s *Submission, slot Slot, whole app.Trial) (run *DryRun, err error) {
	name := func(id ChainID) string { return s.network.Chain(id).Name }
	queries := make([]Query, len(s.body.Legs))
	for i, leg := range s.body.Legs {
		chain := s.body.Header.Legs[i].Chain
		trial := dryrun.TrialOf(&leg, app.Trial{
			Discover: whole.Discover, Amounts: whole.Amounts, Decides: chain == s.body.Header.Decider,
		})
		for _, m := range whole.Messages {
			if m.To == chain || (m.From == chain && !whole.Discover) {
				trial.Messages = append(trial.Messages, m)
			}
		}
		args, _ := json.Marshal(trial)
		if len(args) > wire.MaxQueryBytes {
			return nil, newError(CodeTooLarge, "the leg on %s is too large to try: with its messages it makes a "+
				"query of %d bytes, and the limit is %d", name(chain), len(args), wire.MaxQueryBytes)
		}
		queries[i] = Query{Chain: name(chain), Name: app.TryQuery, Args: args}
	}
	run = &DryRun{Decider: s.decider()}
	if run.Legs, run.Slot, err = readAll[app.Tried](ctx, c, slot, queries); err != nil {
		return nil, err
	}
	for _, m := range whole.Messages {
		run.Messages = append(run.Messages, Message{From: name(m.From), To: name(m.To), Data: m.Data})
	}
	return run, nil
}
