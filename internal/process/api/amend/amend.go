// Package amend brings a Network up to a gateway's registry, for clients and for nodes that the log cannot reach.
package amend

import (
	"context"
	"errors"
	"fmt"

	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// ErrUnproven says that the gateway's registry does not hold.
var ErrUnproven = errors.New("its registry is not proven")

// From teaches n the amendments that it lacks, with one request for each page. The rest of the reply is the gateway's word. The error
// is that of the call, or ErrUnproven, or wire.ErrNewerRules, which is proven.
func From(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network,
) (*pb.RegistryResponse, error) {
	return ask(ctx, gateway, n, n.Learn)
}

// AsObserver is From for one who runs slots, and so stops at newer rules as an executor does, but takes only the eras that a client takes.
func AsObserver(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network,
) (*pb.RegistryResponse, error) {
	return ask(ctx, gateway, n, func(p *wire.ProvenRegistry) error {
		if err := n.Clone().LearnAsClient(p); err != nil {
			return err
		}
		return n.Learn(p)
	})
}

// AsClient is From for a client, which goes on under newer rules unless they need a newer wire.ClientFormat. One that is
// limited to some chains starts with an outline.
func AsClient(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network,
) (*pb.RegistryResponse, error) {
	reply, err := ask(ctx, gateway, n, n.LearnAsClient)
	if errors.Is(err, wire.ErrOutlined) {
		whole := n.Unamended()
		if reply, err = ask(ctx, gateway, whole, whole.LearnAsClient); err == nil {
			err = unproven(n.Complete(whole))
		}
	}
	return reply, err
}

func ask(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network, learn func(*wire.ProvenRegistry) error,
) (*pb.RegistryResponse, error) {
	known := n.Clone()
	req := &pb.RegistryRequest{KnownChanges: known.Registry().Changes, Era: known.Era().String(), CanonicalOnly: true}
	if req.KnownChanges == 0 {
		req.OutlineOf = n.Limits()
	}
	reply, err := gateway.Registry(ctx, req)
	if err != nil {
		return reply, err
	}
	var outline wire.Outline
	var proven wire.ProvenRegistry
	if len(reply.GetOutline()) > 0 {
		if err = wire.DecodeUntrusted(reply.GetOutline(), &outline); err == nil {
			err = n.LearnOutline(&outline)
		}
	} else if len(reply.GetProvenRegistry()) > 0 {
		if err = wire.DecodeUntrusted(reply.GetProvenRegistry(), &proven); err == nil {
			err = learn(&proven)
		}
	}
	err = unproven(err)
	if err == nil && n.Newer(known) && proven.MayContinue() {
		return ask(ctx, gateway, n, learn)
	}
	return reply, err
}

func unproven(err error) error {
	if err != nil && !errors.Is(err, wire.ErrNewerRules) {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return err
}
