package client

import (
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

type (
	// Change registers a chain, gives a chain or a seat a new entry, replaces the admins, or suspends a chain.
	Change = wire.Change
	// SignedChange is a Change with the approvals of its owner and the network's admins.
	SignedChange = wire.SignedChange
	// Upgrade says that a chain runs a version of its application from a slot on.
	Upgrade = wire.Upgrade
	// SeatChange is a sequencer's, storage node's or gateway's new entry.
	SeatChange = wire.SeatChange
	// Suspension shuts a chain out of the log, or lets it back in.
	Suspension = wire.Suspension
	// Admins is who approves changes.
	Admins = wire.Admins
	// Member is a node's entry in the registry.
	Member = wire.Member
)

// registryPatience bounds how long a stream's replies wait for the registry that they need.
const registryPatience = 2 * time.Second

// Refresh brings the client's Network up to a gateway's registry, verified, and returns that gateway's newest slot.
// The client also does so by itself soon after each change, so this is needed only before naming a chain that is
// not in the genesis file, right after Open.
func (c *Client) Refresh(ctx context.Context) (Slot, error) {
	slot, err := call(ctx, c, c.routeTo(0), func(ctx context.Context, l *link) (Slot, error) { return l.refresh(ctx) })
	if CodeOf(err) != CodeUnauthorized {
		return slot, err
	}
	// A gateway that refuses the stream counts as down, but gives its registry without an API key.
	for _, l := range c.links() {
		bounded, cancel := context.WithTimeout(ctx, min(callTimeout, c.options.Timeout))
		slot, failure := l.refresh(bounded)
		if cancel(); failure == nil {
			return slot, nil
		}
	}
	return 0, err
}

func (l *link) refresh(ctx context.Context) (Slot, error) {
	n := l.c.network
	reply, err := l.registry.Registry(ctx, &pb.RegistryRequest{KnownChanges: n.Registry().Changes})
	if reply.GetTimeUs() != 0 {
		noteLogTime(n, wire.Time(reply.GetTimeUs()))
	}
	if err != nil || len(reply.GetProvenRegistry()) == 0 {
		return Slot(reply.GetSlot()), err
	}
	var proven wire.ProvenRegistry
	if err = codec.Decode(reply.GetProvenRegistry(), &proven); err == nil {
		err = n.Learn(&proven)
	}
	if errors.Is(err, wire.ErrNewerRules) { // which is proven, so the gateway is not at fault
		return 0, &Error{Code: CodeOutdated, Message: err.Error()}
	} else if err != nil {
		return 0, unverified(l, err)
	}
	l.c.followGateways()
	return Slot(reply.GetSlot()), nil
}

// keepUp learns the registry that a gateway says it has, since what it sends may be signed by new keys.
func (l *link) keepUp(ctx context.Context, changes uint32) error {
	if changes <= l.c.network.Registry().Changes {
		l.c.followGateways() // another client of the same Network may have learnt it
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, registryPatience)
	defer cancel()
	_, err := l.refresh(ctx)
	if err == nil && changes > l.c.network.Registry().Changes {
		err = unverified(l, errors.New("it cannot prove the registry that it claims"))
	}
	return err
}

// outdated reports whether an answer may have failed verification only because the client had just so many
// amendments. If so, it has more now.
func (l *link) outdated(ctx context.Context, e *Error, had uint32) bool {
	if e == nil || e.Code != CodeUnverified {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, registryPatience)
	defer cancel()
	_, _ = l.refresh(ctx) // the gateway is in doubt already
	return l.c.network.Registry().Changes > had
}

// ChangeRegistry sends a change, and returns the slot that admitted it, verified. It is in force from the next.
// Sending it again is safe. A change that the registry does not allow gives CodeChangeRefused.
func (c *Client) ChangeRegistry(ctx context.Context, change *SignedChange) (Slot, error) {
	req := &pb.ChangeRegistryRequest{SignedChange: codec.Encode(change)}
	way := c.routeTo(0)
	if seat := change.Change.Seat; seat != nil && seat.Role == wire.RoleGateway && int(seat.Index) == way.home.index {
		way.home = c.choice(way, 1) // a gateway does not give up its own seat
	}
	return call(ctx, c, way, func(ctx context.Context, l *link) (Slot, error) {
		if _, err := l.registry.ChangeRegistry(ctx, req); err != nil {
			return 0, err
		}
		if _, err := l.refresh(ctx); err != nil {
			return 0, err
		}
		if slot := c.network.Admitted(&change.Change); slot != 0 {
			return slot, nil
		}
		return 0, unverified(l, errors.New("its registry does not have the change"))
	})
}
