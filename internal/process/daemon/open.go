package daemon

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// open opens the folder of a node that is not running.
//
// The folder's registry may be too old to list the node, or to show that its address is free. The node has no link yet,
// so before it refuses to start it asks the gateways, as a client does. Without a seat it waits until one answers, since
// they may be starting too.
func open(ctx context.Context, dir string, log *slog.Logger) (*layout.Folder, error) {
	folder, err := openAsKnown(ctx, dir)
	for round := 0; mayBeOutdated(err); round++ {
		network, failure := layout.LoadNetwork(dir)
		if failure != nil {
			return nil, failure
		}
		var failures []error
		for failure := range refreshFromAll(ctx, network) { // one that is behind, or lies, may show too little
			if errors.Is(failure, wire.ErrNewerRules) {
				return nil, failure
			}
			failures = append(failures, failure)
			if err := layout.SaveRegistry(dir, network); err != nil {
				return nil, err
			}
			if folder, err = openAsKnown(ctx, dir); !mayBeOutdated(err) {
				return folder, err
			}
		}
		if errors.Is(err, layout.ErrUnseated) {
			err = fmt.Errorf("%w (has it been admitted, and is %s this network's?)", err, layout.GenesisFile)
		}
		if failure = errors.Join(failures...); failure != nil {
			err = fmt.Errorf("%w, as far as the registry could be fetched: %w", err, failure)
		}
		if !needsRegistry(err) || slices.Contains(failures, nil) {
			return nil, err
		}
		if askSequencers(ctx, network) {
			if err := layout.SaveRegistry(dir, network); err != nil {
				return nil, err
			}
			folder, err = openAsKnown(ctx, dir)
			continue
		}
		if round == 0 {
			log.Warn("this node waits for a gateway to tell it its seat", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(askPause.Least):
		}
	}
	return folder, err
}

// refreshFromAll asks every gateway at once, so that a frozen one delays nothing. It yields each one's error, or nil,
// once network has learnt from its answer.
func refreshFromAll(ctx context.Context, network *wire.Network) iter.Seq[error] {
	return func(yield func(error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		before := network.Clone()
		gateways := before.Gateways().Held()
		answers := make(chan error, len(gateways))
		for _, gateway := range gateways {
			go func() {
				told := before.Clone()
				_, err := refresh(ctx, told, gateway)
				network.Adopt(told)
				answers <- err
			}()
		}
		for range gateways {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// askSequencers reports whether any has taught network more. After a recovery, every gateway may be new too.
func askSequencers(ctx context.Context, network *wire.Network) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	before := network.Clone()
	var asking sync.WaitGroup
	for _, member := range before.Sequencers().Members {
		asking.Go(func() {
			answer, _ := transport.Ask(ctx, before, member, &wire.AskRegistry{Era: before.Era(), Changes: before.Registry().Changes})
			if known, ok := answer.(*wire.KnownRegistry); ok && known.Registry != nil && network.Learn(known.Registry) == nil &&
				network.Newer(before) {
				cancel()
			}
		})
	}
	asking.Wait()
	return network.Newer(before)
}

func mayBeOutdated(err error) bool {
	_, misplaced := errors.AsType[misplacedError](err)
	return misplaced || needsRegistry(err)
}

func needsRegistry(err error) bool {
	return errors.Is(err, layout.ErrUnseated) || errors.Is(err, layout.ErrUnknownEra)
}

func openAsKnown(ctx context.Context, dir string) (*layout.Folder, error) {
	folder, err := layout.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = refuseMisplaced(folder); err == nil {
		err = refuseCopy(ctx, folder)
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}
