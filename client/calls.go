package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// callTimeout bounds one attempt of a unary call at a gateway that keeps its heartbeat.
const callTimeout = 15 * time.Second

// unaryCall is one attempt. It returns an *Error, or the error of the call itself.
type unaryCall[T any] func(ctx context.Context, l *link) (T, error)

func (try unaryCall[T]) at(ctx context.Context, l *link) (T, *Error) {
	value, err := try(ctx, l)
	own, ok := errors.AsType[*Error](err)
	if err != nil && !ok {
		own = fromCall(err)
	}
	return value, own
}

// call makes a unary call, with the failover and the retries of any other request.
func call[T any](ctx context.Context, c *Client, r route, try unaryCall[T]) (T, error) {
	began, rank := time.Now(), 0
	for failures := 0; ; failures++ {
		value, l, e := callOnce(ctx, c, r, &rank, try)
		switch {
		case e == nil:
			return value, nil
		case ctx.Err() != nil:
			return value, ctx.Err()
		case c.ctx.Err() != nil:
			return value, errClosed()
		}
		if l != nil && (e.ofGateway() || e.Code == CodeUnverified) {
			if rank++; failures < len(c.links())-1 {
				continue
			}
		}
		if !e.Retryable || time.Since(began)+e.RetryAfter > min(c.options.RetryFor, c.options.Timeout) {
			return value, e
		}
		select {
		case <-time.After(backoff(failures, e.RetryAfter)):
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// callOnce tries the best gateway from a rank on. The attempt is cut short if the client leaves that gateway.
func callOnce[T any](
	ctx context.Context, c *Client, r route, rank *int, try unaryCall[T],
) (value T, l *link, e *Error) {
	ctx, cancel := context.WithTimeout(ctx, min(callTimeout, c.options.Timeout))
	defer cancel()
	c.mu.Lock()
	if l, *rank = c.choose(r, *rank, c.now()); l == nil {
		defer c.mu.Unlock()
		return value, nil, unreachable(r.home.failure)
	}
	c.lastTag++
	tag := c.lastTag
	l.calls[tag] = cancel
	c.mu.Unlock()
	wake(c.woken)

	had := c.network.Registry().Changes
	if value, e = try.at(ctx, l); l.outdated(ctx, e, had) {
		value, e = try.at(ctx, l)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(l.calls, tag)
	if e != nil && e.ofGateway() && !l.connected && ctx.Err() != nil {
		e = unreachable(l.failure) // the call was cut short for that reason
	}
	if e != nil && e.Code == CodeUnverified {
		l.forgedUntil = c.now() + forgeryPenalty
	}
	return value, l, e
}

func (c *Client) chainsNamed(names []string) (ids []ChainID, err error) {
	ids = make([]ChainID, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		ids[i], err = chainNamed(c.network, names[i])
	}
	return ids, err
}

// Roots asks a chain's executor, by its position, for its progress and for up to limit roots from a slot on.
func (c *Client) Roots(ctx context.Context, chain string, executor int, from Slot, limit int) (*Roots, error) {
	all, err := c.AllRoots(ctx, chain, from, limit)
	if err != nil {
		return nil, err
	}
	if executor < 0 || executor >= len(all) {
		return nil, refused(CodeMalformed, "%s has no executor %d", chain, executor)
	}
	if all[executor] == nil {
		e := newError(CodeUnavailable, "executor %d does not answer", executor).after(maxBackoff)
		e.Chain = chain
		return nil, e
	}
	return all[executor], nil
}

// AllRoots is Roots for each of a chain's executors. The entry of one that does not answer is nil.
func (c *Client) AllRoots(ctx context.Context, chain string, from Slot, limit int) ([]*Roots, error) {
	id, err := chainNamed(c.network, chain)
	if err != nil {
		return nil, err
	}
	req := &pb.RootsRequest{Chain: chain, FromSlot: uint64(from), Limit: uint32(min(max(limit, 0), wire.MaxRoots))}
	return call(ctx, c, c.routeTo(id), func(ctx context.Context, l *link) ([]*Roots, error) {
		reply, err := l.unary.Roots(ctx, req)
		if err != nil {
			return nil, err
		}
		all := make([]*Roots, len(reply.GetExecutors()))
		for i, shown := range reply.GetExecutors() {
			if all[i], err = rootsOf(shown); err != nil {
				return nil, unverified(l, err)
			}
		}
		return all, nil
	})
}

func rootsOf(shown *pb.ExecutorRoots) (*Roots, error) {
	if !shown.GetAnswered() {
		return nil, nil
	}
	roots := &Roots{
		Since: Slot(shown.GetSinceSlot()), Head: Slot(shown.GetHeadSlot()), OpenLegs: shown.GetOpenLegs(),
		MostOpenLegs: shown.GetMostOpenLegs(), Roots: make([]SlotRoot, len(shown.GetRoots())),
	}
	for i, root := range shown.GetRoots() {
		roots.Roots[i].Slot = Slot(root.GetSlot())
		if err := roots.Roots[i].Root.UnmarshalText([]byte(root.GetRoot())); err != nil {
			return nil, err
		}
	}
	return roots, nil
}

// Status asks a working gateway, or exactly the one named by Via.
func (c *Client) Status(ctx context.Context, options ...SendOption) (*Status, error) {
	chosen, err := c.via(options)
	if err != nil {
		return nil, err
	}
	if chosen == nil {
		return call(ctx, c, c.routeTo(0), status)
	}
	limited, cancel := context.WithTimeout(ctx, min(callTimeout, c.options.Timeout))
	defer cancel()
	s, err := status(limited, chosen)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), error(fromCall(err)))
	}
	return s, nil
}

func status(ctx context.Context, l *link) (*Status, error) {
	reply, err := l.unary.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	if reply.GetNetworkId() != l.c.network.ID.String() {
		return nil, unverified(l, errors.New("it serves another network"))
	}
	s := &Status{
		Gateway: l.index, Ready: reply.GetReady(), Slot: Slot(reply.GetSlot()), Time: reply.GetTime().AsTime(),
		InFlight: int(reply.GetInFlight()), Outdated: reply.GetLinkVersion() < wire.LinkVersion,
	}
	for _, c := range reply.GetChains() {
		s.Chains = append(s.Chains,
			ChainStatus{Name: c.GetName(), LagSlots: Slot(c.GetLagSlots()), Lagging: c.GetLagging(), Shed: c.GetShed()})
	}
	for _, node := range reply.GetNodes() {
		s.Nodes = append(s.Nodes,
			NodeStatus{Name: node.GetName(), Answering: node.GetAnswering(), Outdated: node.GetOutdated()})
	}
	return s, nil
}
