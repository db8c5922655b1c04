package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	askTimeout = 10 * time.Second
	retryPause = 200 * time.Millisecond

	parallelLookups = 512
	parallelFetches = 48
	// maxSample bounds how many refused submissions, and how many aborted bundles, of a sheet are looked up. Any other that
	// took effect makes the audit's balances differ from the replay's.
	maxSample = 20_000
)

// Inspector asks a network, as any client can, for what the checks need besides the load's own answers.
type Inspector struct {
	Client *client.Client
	Source *traffic.Generator
	// Patience is how long the network gets to answer a question.
	Patience time.Duration
}

// insist calls ask until it succeeds or the deadline has passed, and at least once.
func insist(ctx context.Context, deadline time.Time, ask func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, askTimeout)
		err := ask(attempt)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(retryPause)
	}
}

// Reach waits until a gateway is ready.
func (in Inspector) Reach(ctx context.Context) error {
	return insist(ctx, time.Now().Add(askTimeout), func(ctx context.Context) error {
		status, err := in.Client.Status(ctx)
		if err == nil && !status.Ready {
			return errors.New("no gateway is ready")
		}
		return err
	})
}

// Used reports whether any of the workload's chains has left its genesis state. It asks the first replica that answers.
func (in Inspector) Used(ctx context.Context) (bool, error) {
	var used atomic.Bool
	n, deadline := in.Client.Network(), time.Now().Add(in.Patience)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFetches)
	for _, chain := range in.Source.Chains() {
		group.Go(func() error {
			replica := -1
			return insist(ctx, deadline, func(ctx context.Context) error {
				replica = (replica + 1) % n.Executors(chain.ID).Size()
				roots, err := in.Client.Roots(ctx, chain.Name, replica, 0, 2)
				if err == nil && slices.ContainsFunc(roots.Roots, func(r wire.SlotRoot) bool { return r.Slot > 0 }) {
					used.Store(true)
				}
				return err
			})
		})
	}
	err := group.Wait()
	return used.Load(), err
}

// recentAborts bounds the lookups after a long run.
const recentAborts = 10 * time.Minute

// LookUp asks for the outcomes that the load did not get, so that each chain's history is complete. A client hears
// of an abort from one chain, so the others are asked here.
func (in Inspector) LookUp(ctx context.Context, rec *record.Record, start time.Time, l *Load) error {
	var wanted, refused, aborted []*record.Submission
	for i := range rec.Submissions {
		switch s := &rec.Submissions[i]; {
		case rec.AllRefused(s):
			refused = append(refused, s)
		case rec.Attempt(s, record.First) != nil && rec.Resolved(s) == nil:
			wanted = append(wanted, s)
		case s.Bundle() && rec.Resolved(s) != nil && rec.Verdict(rec.Resolved(s)).Cause != wire.Committed:
			if time.Since(start)-s.Due < recentAborts {
				aborted = append(aborted, s)
			}
		}
	}
	if len(wanted) > 0 {
		l.outwait(slices.MaxFunc(wanted, func(a, b *record.Submission) int { return cmp.Compare(a.Expiry, b.Expiry) }))
	}
	deadline := time.Now().Add(in.Patience)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLookups)
	for _, s := range append(wanted, sample(refused)...) {
		group.Go(func() error { return in.lookUp(ctx, rec, s, start, deadline) })
	}
	// Each of these has its own patience. A client reads only a few sections at once, so across regions all take minutes.
	for _, s := range sample(aborted) {
		group.Go(func() error { return in.askEachChain(ctx, rec, s, start, time.Now().Add(in.Patience)) })
	}
	return group.Wait()
}

func sample(all []*record.Submission) (some []*record.Submission) {
	for i := 0; i < len(all); i += 1 + len(all)/maxSample {
		some = append(some, all[i])
	}
	return some
}

func (in Inspector) askEachChain(
	ctx context.Context, rec *record.Record, s *record.Submission, start, deadline time.Time,
) error {
	began := time.Since(start)
	var rows []record.Outcome
	// The proof of an abort has the word of each chain that gives one, so only the others are asked again. The chains take turns at being first.
	chains, heard := s.Chains.List(), map[string]bool{}
	for i := range chains {
		name := rec.Network.Chain(wire.ChainID(chains[(i+int(s.ID[0]))%len(chains)])).Name
		if heard[name] {
			continue
		}
		var outcome *client.Outcome
		if err := insist(ctx, deadline, func(ctx context.Context) (err error) {
			outcome, err = in.Client.Lookup(ctx, s.ID, name)
			return err
		}); err != nil {
			return fmt.Errorf("looking up the aborted %s on %s: %w", s.ID, name, err)
		}
		outcome.Legs = slices.DeleteFunc(outcome.Legs, func(leg client.LegOutcome) bool { return heard[leg.Chain] })
		for _, leg := range outcome.Legs {
			heard[leg.Chain] = true
		}
		if len(outcome.Legs) > 0 {
			rows = appendRows(rows, rec, outcome)
		}
	}
	slices.SortFunc(rows, func(a, b record.Outcome) int { return cmp.Compare(a.Chain, b.Chain) })
	a := rec.Begin(s, record.Lookup, began)
	a.Fate, a.Ended, a.Outcomes = record.Final, time.Since(start), rec.Outcomes.Add(rows...)
	return nil
}

func (in Inspector) lookUp(
	ctx context.Context, rec *record.Record, s *record.Submission, start, deadline time.Time,
) error {
	var chains []string
	for _, chain := range s.Chains.List() {
		chains = append(chains, rec.Network.Chain(wire.ChainID(chain)).Name)
	}
	_, mustResolve := rec.SavedAt(s)
	for a := range rec.AttemptsOf(s) {
		mustResolve = mustResolve && a.Fate != record.Expired
	}
	a := rec.Begin(s, record.Lookup, time.Since(start))
	err := insist(ctx, deadline, func(ctx context.Context) error {
		outcome, err := in.Client.Lookup(ctx, s.ID, chains...)
		if a.Fate = record.Unknown; err == nil && lacksAWord(outcome) {
			return &client.Error{Code: client.CodeUnavailable, Message: "one of its chains gives no word", Retryable: true}
		}
		if conclude(rec, a, time.Since(start), outcome, err); a.Fate == record.Absent && !mustResolve {
			return nil
		}
		return err
	})
	if a.Fate == record.Unknown || a.Fate == record.Refused {
		return fmt.Errorf("looking up %s: %w", s.ID, err)
	}
	return nil
}

// Audit counts all value on all chains. The network must be at rest.
func (in Inspector) Audit(ctx context.Context) (*record.Audit, error) {
	var mu sync.Mutex
	var audit record.Audit
	var unanswered error
	audit.Accounts, audit.Flaw = in.Source.Audit(func(chain wire.ChainID, q wire.Question) ([]byte, error) {
		var snapshot *client.Snapshot
		err := insist(ctx, time.Now().Add(in.Patience), func(ctx context.Context) (err error) {
			snapshot, err = in.Client.Read(ctx, client.ReadOptions{}, query(in.Client.Network(), chain, q))
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			unanswered = fmt.Errorf("auditing %s: %w", in.Client.Network().Chain(chain).Name, err)
			return nil, err
		}
		audit.Probes = append(audit.Probes, record.Probe{Question: q, Answer: answer(chain, snapshot, 0)})
		reading := snapshot.Readings[0]
		if reading.Reason.Cause != client.Committed {
			return nil, fmt.Errorf("%s refused the query %s: %v", reading.Chain, q.Query, reading.Reason)
		}
		return reading.Result, nil
	})
	if unanswered != nil {
		return nil, unanswered
	}
	return &audit, nil
}

// ReadBack fetches the batches of saved submissions from storage, and compares each submission with its bytes made
// anew. It takes the batches in random order, and begins none once a positive budget is spent. What cannot be
// fetched is marked as lost, and the error says why the first such batch could not.
func (in Inspector) ReadBack(ctx context.Context, rec *record.Record, budget time.Duration) error {
	batches := map[wire.Place][]uint32{}
	for i := range rec.Submissions {
		if place, saved := rec.SavedAt(&rec.Submissions[i]); saved {
			batches[place] = append(batches[place], uint32(i))
		}
	}
	began := time.Now()
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(parallelFetches)
	for place, rows := range batches {
		if failed.Err() != nil || budget > 0 && time.Since(began) > budget {
			break
		}
		group.Go(func() error { return in.readBack(ctx, rec, place, rows) })
	}
	return group.Wait()
}

func (in Inspector) readBack(ctx context.Context, rec *record.Record, place wire.Place, rows []uint32) error {
	stored := map[wire.ID][]byte{}
	err := insist(ctx, time.Now().Add(in.Patience), func(ctx context.Context) error {
		submissions, err := in.Client.FetchBatch(ctx, place)
		for _, s := range submissions {
			stored[s.ID()] = s.Bytes()
		}
		return err
	})
	for _, row := range rows {
		s := &rec.Submissions[row]
		switch data, found := stored[s.ID]; {
		case !found:
			s.Stored = record.Lost
		case bytes.Equal(data, bytesOf(in.Source, rec, s, in.Source.Plan(s.Number))):
			s.Stored = record.Intact
		default:
			s.Stored = record.Altered
		}
	}
	if err != nil {
		return fmt.Errorf("fetching batch %d of slot %d: %w", place.Batch, place.Slot, err)
	}
	return nil
}
