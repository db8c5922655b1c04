package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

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
		return nil, newError(CodeMalformed, "%s has no executor %d", chain, executor)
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
	return call(ctx, c.caller, c.routeTo(id), func(ctx context.Context, l *link) ([]*Roots, error) {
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

// Status asks a working gateway, or exactly the one named by Via. It fails for a gateway whose stream does not
// get through, since nothing can be submitted there.
func (c *Client) Status(ctx context.Context, options ...SendOption) (*Status, error) {
	return callVia(ctx, c, options, func(ctx context.Context, l *link) (*Status, error) { return c.status(ctx, l, false) })
}

// FreshStatus is Status from answers that the nodes give after this call, so it misses none that has just stopped. It takes up to 3 s.
func (c *Client) FreshStatus(ctx context.Context, options ...SendOption) (*Status, error) {
	return callVia(ctx, c, options, func(ctx context.Context, l *link) (*Status, error) { return c.status(ctx, l, true) })
}

// Stages asks the gateway that Via names how long a submission took there. The result is zero unless that gateway has lately
// followed it to its end.
func (c *Client) Stages(ctx context.Context, id ID, options ...SendOption) (Timing, error) {
	return callVia(ctx, c, options, func(ctx context.Context, l *link) (Timing, error) {
		reply, err := l.unary.Stages(ctx, &pb.StagesRequest{Id: id.String()})
		t, micros := reply.GetTiming(), func(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }
		return Timing{
			micros(t.GetAcceptedUs()), micros(t.GetSealedUs()), micros(t.GetCertifiedUs()), micros(t.GetSavedUs()),
			micros(t.GetProvisionalUs()), micros(t.GetFinalUs()),
		}, err
	})
}

// callVia asks the gateway that options name, once, or else any.
func callVia[T any](
	ctx context.Context, c *Client, options []SendOption, ask func(context.Context, *link) (T, error),
) (none T, _ error) {
	chosen, err := c.via(options)
	if err != nil {
		return none, err
	}
	if chosen == nil {
		return call(ctx, c.caller, c.routeTo(0), ask)
	}
	limited, cancel := context.WithTimeout(ctx, min(callPatience, c.options.Timeout))
	defer cancel()
	answer, err := ask(limited, chosen)
	if err != nil {
		return none, cmp.Or(ctx.Err(), error(fromCall(err)))
	}
	return answer, nil
}

func (c *Client) status(ctx context.Context, l *link, fresh bool) (*Status, error) {
	reply, err := l.unary.Status(ctx, &pb.StatusRequest{Fresh: fresh})
	if err != nil {
		return nil, err
	}
	if reply.GetNetworkId() != c.network.ID.String() {
		return nil, unverified(l, errors.New("it serves another network"))
	}
	if reply.Seat != nil && int(reply.GetSeat()) != l.index {
		return nil, unverified(l, fmt.Errorf("its URL leads to gateway %d", reply.GetSeat()))
	}
	s := StatusOf(l.index, reply)
	if s.Outdated { // which explains more than its lack of a stream does
		return s, nil
	}
	lost := c.dispatcher.streamFailure(ctx, l)
	if errors.Is(lost, frame.ErrNoUpgrade) || errors.Is(lost, errSilent) {
		return nil, newError(CodeUnavailable, "gateway %d takes calls but no stream: %v", l.index, lost).after(maxBackoff)
	}
	return s, nil
}
