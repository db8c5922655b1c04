package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/host"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/wire"
)

// askSeatEvery is how often an executor that is not ready asks whether it has been replaced.
const askSeatEvery = 5 * time.Second

// open opens a node's folder. An executor that the genesis does not list needs the registry to know its seat, before
// it can have any link, so at its first start it asks the gateways as a client does.
func open(ctx context.Context, dir string) (*layout.Folder, error) {
	folder, err := layout.Open(dir)
	if !errors.Is(err, layout.ErrUnseated) {
		return folder, err
	}
	network, err := layout.ReadNetwork(filepath.Join(dir, layout.GenesisFile))
	if err != nil {
		return nil, err
	}
	var failures []error
	for gateway := range network.Gateways().Size() { // one that is behind, or lies, may show too little
		failures = append(failures, refresh(ctx, network, gateway))
		if err := layout.SaveRegistry(dir, network); err != nil {
			return nil, err
		}
		if folder, err = layout.Open(dir); !errors.Is(err, layout.ErrUnseated) {
			return folder, err
		}
	}
	if failure := errors.Join(failures...); failure != nil {
		return nil, fmt.Errorf("%w, as far as it could be fetched: %w", err, failure)
	}
	return nil, err
}

func refresh(ctx context.Context, network *wire.Network, gateway int) error {
	c, err := client.New(network, client.Options{Gateways: []int{gateway}})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Refresh(ctx)
	return err
}

// watchSeat stops an executor that has been replaced. The log cannot tell it, since every node has dropped its links.
func watchSeat(ctx context.Context, folder *layout.Folder, h *host.Host) {
	for network, tick := folder.Network.Clone(), time.Tick(askSeatEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if h.Ready() || refresh(ctx, network, rand.IntN(network.Gateways().Size())) != nil {
			continue
		}
		if network.Member(folder.Self).Key != folder.Key.Public() {
			h.Do(func() { h.Stop(executor.ErrReplaced) })
		}
	}
}
