// Package amend brings a Network up to a gateway's registry, for clients and for nodes that the log cannot reach.
package amend

import (
	"context"
	"errors"
	"fmt"

	"harborline.example/harborline/internal/wire"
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

// AsClient is From for a client, which goes on under newer rules unless they need a newer wire.ClientFormat.
func AsClient(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network,
) (*pb.RegistryResponse, error) {
	return ask(ctx, gateway, n, n.LearnAsClient)
}

func ask(
	ctx context.Context, gateway harborlinev1connect.RegistryServiceClient, n *wire.Network, learn func(*wire.ProvenRegistry) error,
) (*pb.RegistryResponse, error) {
	known := n.Clone()
	reply, err := gateway.Registry(ctx, &pb.RegistryRequest{KnownChanges: known.Registry().Changes, Era: known.Era().String()})
	if err != nil || len(reply.GetProvenRegistry()) == 0 {
		return reply, err
	}
	var proven wire.ProvenRegistry
	if err = wire.DecodeUntrusted(reply.GetProvenRegistry(), &proven); err == nil {
		err = learn(&proven)
	}
	if err != nil && !errors.Is(err, wire.ErrNewerRules) {
		err = fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if err == nil && n.Newer(known) && proven.MayContinue() {
		return ask(ctx, gateway, n, learn)
	}
	return reply, err
}
