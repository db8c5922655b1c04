package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// currentWithin is how near to this machine's time a gateway's newest slot must be, for it to speak for all.
	currentWithin = time.Second
	// othersPatience is how long the other gateways are waited for, if it is not.
	othersPatience = time.Second
)

// Refresh brings the client's Network up to the newest registry that its gateways prove, and returns the newest slot
// that they prove. With Via it asks one gateway, and the slot is that gateway's word.
//
// The client also follows the registry by itself soon after each change, so this is needed only before naming a chain
// that is not in the genesis file, right after New, or after an Open that reached no gateway.
func (c *Client) Refresh(ctx context.Context, options ...SendOption) (Slot, error) {
	if len(options) > 0 {
		return callVia(ctx, c, options, c.registry.refresh)
	}
	slot, _, err := c.Newest(ctx)
	return slot, err
}

// Newest is Refresh that also returns the slot's time. If that is old, then the log stands or every gateway that answers
// is cut off, and the registry may have changed since.
func (c *Client) Newest(ctx context.Context) (Slot, time.Time, error) {
	head, err := c.findHead(ctx, c.routeTo(0), new(failover))
	return head.Slot, timeOf(head.Time), err
}

// findHead returns the newest final block that the gateways prove. It is zero if they prove none.
func (c *Client) findHead(ctx context.Context, r route, f *failover) (proof.Tip, error) {
	var first atomic.Pointer[link] // that has answered
	try := func(ctx context.Context, l *link) (proof.Tip, error) {
		head, err := c.registry.head(ctx, l)
		if err == nil {
			first.CompareAndSwap(nil, l)
		}
		return head, err
	}
	head, err := callWithin(ctx, c.caller, r, f, callPatience, try)
	if err != nil || time.Since(head.Time.Std()).Abs() < currentWithin {
		return head, err
	}
	links := c.dispatcher.fleet().links
	heads, errs := make([]proof.Tip, len(links)), make([]error, len(links))
	var asking sync.WaitGroup
	for i, l := range links {
		if l != first.Load() {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, c.dispatcher.allowFor(l, othersPatience))
				defer cancel()
				heads[i], errs[i] = c.registry.head(ctx, l)
			})
		}
	}
	asking.Wait()
	if at := slices.IndexFunc(errs, func(err error) bool { return CodeOf(err) == CodeOutdated }); at >= 0 {
		return proof.Tip{}, errs[at]
	}
	for _, other := range heads {
		if cmp.Or(cmp.Compare(other.Time, head.Time), cmp.Compare(other.Slot, head.Slot)) > 0 { // a later era may have fewer slots
			head = other
		}
	}
	return head, nil
}

// CursorSince returns the cursor at which a Follow without one would start, had it been called at an earlier moment of this
// process. It waits out any outage.
func (c *Client) CursorSince(ctx context.Context, began time.Time) (string, error) {
	start, err := c.findStart(ctx, began)
	if err != nil {
		return "", err
	}
	return start.String(), nil
}

// findStart returns a cursor no later than the first after a moment, for a follower.
func (c *Client) findStart(ctx context.Context, began time.Time) (start wire.Cursor, _ error) {
	for retries := 0; ; retries++ {
		head, err := c.findHead(ctx, c.routeTo(0), new(following()))
		if err != nil {
			return start, err
		}
		if era := wire.Shorten(head.Era); era != start.Era && head.Slot != 0 {
			start = wire.Cursor{Era: era}
		}
		var passed Slot // at most, while the gateways were asked
		if took := time.Since(began); took > currentWithin {
			passed = Slot(took / c.network.Params.LeastGap())
		}
		start.Slot = max(start.Slot, head.Slot+1-min(passed, head.Slot))
		if time.Since(head.Time.Std()) <= proof.MaxAge {
			return start, nil
		}
		select {
		case <-time.After(backoff(retries, 0)):
		case <-ctx.Done():
			return start, ctx.Err()
		}
	}
}

// followLogTime looks at a log that is ahead of this machine's clock, often enough that Now loses no more than a
// quarter of a submission's default life to it.
func (c *Client) followLogTime() {
	ticker := time.NewTicker(2 * defaultLifetime(c.network))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if _, ahead := logsAhead.Load(c.network.ID); ahead {
				_, _ = c.findHead(c.ctx, c.routeTo(0), new(failover)) // there is always a next time
			}
		case <-c.ctx.Done():
			return
		}
	}
}
