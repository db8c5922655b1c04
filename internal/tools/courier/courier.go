// Package courier carries the errands of one chain, their home.
//
// Nobody trusts a courier, so nothing here guards a promise: the chains see to it that an errand commits at most once, and whole. A
// courier keeps nothing on disk. It finds the open errands in the home's history, and then follows the chain.
package courier

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
)

// StandbyWait is the Wait of a courier that is to carry only what another has missed.
const StandbyWait = 250 * time.Millisecond

// Signer signs the legs.
type Signer struct {
	Account client.PublicKey
	Sign    func(client.Hash) (client.Signature, error)
}

// Courier carries one chain's errands.
type Courier struct {
	Client *client.Client
	Home   string
	// Signer is needed only where a chain wants a pass. Without it each attempt has a new key, so that no errand waits in another's line.
	Signer *Signer
	// Passes, unless it is nil, gives the Signer's for each attempt.
	Passes func() ([]client.Pass, error)
	// Submit, unless it is nil, stands in for the Client's.
	Submit func(_ context.Context, party string, _ *client.Submission) (*client.Outcome, error)
	// Wait is how long an errand is left to other couriers. That goes on, for up to half its life, while they still carry older ones.
	Wait time.Duration
	// Tell hears of each errand that lapses, and of a failure to follow the home. Calls to it do not overlap.
	Tell func(text string)

	mu       sync.Mutex
	tasks    map[sig.Hash]*task
	schedule *schedule
	others   progress
}

// Run carries errands until the context ends. After any failure, such as a recovery that has lost slots, it begins anew.
func (c *Courier) Run(ctx context.Context) {
	for told := ""; ctx.Err() == nil; sleep(ctx, longestPause) {
		c.tasks, c.schedule = map[sig.Hash]*task{}, newSchedule()
		if err := c.follow(ctx); ctx.Err() == nil && err != nil && err.Error() != told {
			told = err.Error()
			c.Tell(fmt.Sprintf("The courier cannot follow %s, and keeps trying: %s", c.Home, told))
		}
	}
}

// follow takes its cursor before it reads the history, so the two overlap and miss nothing.
func (c *Courier) follow(ctx context.Context) error {
	cursor, err := c.Client.CursorSince(ctx, time.Now())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for e, err := range Open(ctx, c.Client, c.Home) {
			if err != nil {
				return err
			}
			c.take(ctx, group, errand.News{Event: errand.EventPlaced, ID: e.ID, Placed: e})
		}
		return nil
	})
	// To prove that nothing is left out takes a read for each 100 outcomes, which every errand would wait for. So the courier acts on a
	// gateway's word, and the proven stream only brings what that has left out.
	var heard merger
	for _, proven := range []bool{false, true} {
		group.Go(func() error {
			for span, err := range c.Client.FollowMatching(ctx, c.Home, cursor, client.Filter{Account: errand.Board, Unproven: !proven}) {
				if err != nil {
					return err
				}
				home, _ := c.Client.Network().ChainNamed(c.Home)
				heard.add(span.Outcomes, proven, func(o *client.ChainOutcome) {
					for _, news := range errand.Read(home, o.Events) {
						c.take(ctx, group, news)
					}
				})
			}
			return nil
		})
	}
	return group.Wait()
}

// take ends any task for the errand, and starts one if it has been placed.
func (c *Courier) take(ctx context.Context, group *errgroup.Group, news errand.News) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.tasks[news.ID]; t != nil {
		t.stop()
		delete(c.tasks, news.ID)
		if news.Event == errand.EventDone && !t.begun {
			c.others.note(t.heard, time.Now(), c.Wait)
		} else if news.Event == errand.EventDone {
			c.schedule.credit(t.statedCost())
		} else if news.Event == errand.EventLapsed && t.failure != nil {
			c.Tell(fmt.Sprintf("The errand %s has lapsed. Its last attempt: %v", news.ID, t.failure))
		} else if news.Event == errand.EventLapsed {
			c.Tell(fmt.Sprintf("The errand %s has lapsed before an attempt has ended.", news.ID))
		}
	}
	if news.Placed == nil {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	t := &task{Attempt: Attempt{Placed: news.Placed}, courier: c, stop: stop, heard: time.Now()}
	c.tasks[news.ID] = t
	group.Go(func() error {
		defer stop()
		c.carry(ctx, t)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.tasks[news.ID] == t {
			delete(c.tasks, news.ID)
		}
		return nil
	})
}

// carry tries until the errand is over. It is then kept for a while, for the news of its commit, or so that its lapse can be told with
// the reason.
func (c *Courier) carry(ctx context.Context, t *task) {
	life := t.Until.Std().Sub(client.Now(c.Client.Network()))
	open, end := context.WithTimeout(ctx, life)
	defer end()
	c.standBy(open, t, life/2)
	c.schedule.pursue(open, t.Party, t)
	sleep(ctx, longestPause)
}

// standBy leaves an errand to other couriers.
func (c *Courier) standBy(ctx context.Context, t *task, longest time.Duration) {
	for begun := false; !begun; {
		sleep(ctx, c.Wait)
		c.mu.Lock()
		now := time.Now()
		t.begun = ctx.Err() != nil || now.Sub(t.heard) >= longest || !c.others.mayReach(t.heard, now, c.Wait)
		begun = t.begun
		c.mu.Unlock()
	}
}

// Attempt is an errand's bundle in the making.
type Attempt struct {
	*errand.Placed
	Signer client.PublicKey
	Passes []client.Pass
	// messages are those of the last dry run. The next starts from them, so it takes one read unless they have changed.
	messages []client.Message
}

// Prepare makes the bundle by a dry run, as Client.Prepare does. It is not signed.
func (e *Attempt) Prepare(ctx context.Context, c *client.Client) (*client.Submission, *client.DryRun, error) {
	last := slices.Max(e.Chains())
	if !c.Network().HasChain(last) {
		if _, err := c.Refresh(ctx); err != nil {
			return nil, nil, err
		} else if !c.Network().HasChain(last) {
			return nil, nil, fmt.Errorf("it has a leg on chain %d, which the network lacks", last)
		}
	}
	n, d := c.Network(), client.Draft{Decider: client.NoDecider, Passes: e.Passes, Messages: e.messages}
	for _, id := range e.Chains() {
		if d.Legs = append(d.Legs, client.Leg{Chain: n.Chain(id).Name, Method: errand.Call, Args: e.Bytes, Signer: e.Signer}); id == e.Decider {
			d.Decider = n.Chain(id).Name
		}
		if len(e.messages) == 0 && id != e.Home {
			d.Messages = append(d.Messages, client.Message{From: n.Chain(e.Home).Name, To: n.Chain(id).Name, Data: errand.Word(e.ID)})
		}
	}
	for _, a := range e.Amounts {
		d.Amounts = append(d.Amounts, client.Amount{Name: a.Name, Setter: n.Chain(a.Setter).Name, Min: a.Min, Max: a.Max})
	}
	guess, err := client.Build(n, d)
	if err != nil {
		return nil, nil, err
	}
	run, err := c.Discover(ctx, guess)
	if err != nil {
		e.messages = nil // in case they were to blame
		return nil, nil, err
	}
	e.messages, d.Messages = run.Messages, run.Messages
	if at := run.Failure(); at >= 0 {
		return nil, run, fmt.Errorf("in a dry run the leg on %s fails with %s: %s", d.Legs[at].Chain, run.Legs[at].Code, run.Legs[at].Detail)
	}
	s, err := client.Build(n, d)
	return s, run, err
}

// Open yields a home's errands that have neither committed nor passed their end, newest first.
func Open(ctx context.Context, c *client.Client, home string) iter.Seq2[*errand.Placed, error] {
	return func(yield func(*errand.Placed, error) bool) {
		const perPage = 100
		now, seen := client.Now(c.Network()), map[sig.Hash]bool{}
		for options := (client.HistoryOptions{Account: errand.Board, Limit: perPage}); ; {
			page, err := c.History(ctx, home, options)
			if err != nil {
				yield(nil, err)
				return
			}
			id, _ := c.Network().ChainNamed(home)
			for i := range page.Outcomes {
				if now.Sub(page.Outcomes[i].Time) > errand.MaxLife {
					return
				}
				for _, news := range slices.Backward(errand.Read(id, page.Outcomes[i].Events)) {
					open := !seen[news.ID] && news.Placed != nil && now.Before(news.Placed.Until.Std())
					if seen[news.ID] = true; open && !yield(news.Placed, nil) {
						return
					}
				}
			}
			if options.Cursor = page.Next; !page.More {
				return
			}
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
