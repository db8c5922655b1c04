// Package server answers Ethereum's JSON-RPC for one EVM chain.
//
// It is an ordinary client of the network, so anyone may run one. It follows the chain's verified outcomes, makes blocks of them,
// and applies their records to a copy of the state on its disk. All that it shows is final, but for the pending transactions in its own pool.
// Its users trust whoever runs it.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/internal/protocol/wire"
)

// Config says which chain to serve.
type Config struct {
	Client  *client.Client
	Chain   string
	Genesis []byte // the chain's genesis data
	Dir     string // for the server alone; all in it can be made again
	// Sponsor, if not nil, gives passes to what the server sends. It is for a chain that lists this key among its sponsors.
	Sponsor *client.Key
	// Courier has the server carry the chain's errands, after leaving each to other couriers for CourierWait.
	Courier     bool
	CourierWait time.Duration
	// Proxies are the networks whose X-Forwarded-For is believed, besides loopback.
	Proxies []netip.Prefix
	Metrics prometheus.Registerer
	// Ready is told whether the server has caught up with the chain, and answers.
	Ready func(bool)
}

// Further connections wait, so that descriptors are left for the store and the gateways.
const maxConnections = 16384

// Run serves on a listener until the context ends, and then returns nil.
func Run(ctx context.Context, listener net.Listener, cfg Config) error {
	defer listener.Close()
	c, identity, err := openChain(cfg)
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	d, err := openDisk(vfs.Default, cfg.Dir, identity, func() (*block, error) {
		genesis, err := machine.ParseGenesis(cfg.Genesis)
		if err != nil {
			return nil, err
		}
		c.config = genesis.Config
		return c.firstBlock(genesis, identity), nil
	}, fail)
	if err != nil {
		return err
	}
	if cfg.Courier {
		go c.carryErrands(running, cfg)
	}
	entry, meters := newDoor(cfg.Ready), newMetrics(cfg.Metrics)
	entry.proxies = cfg.Proxies
	web := &http.Server{Handler: entry, ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	defer web.Close()
	go func() { fail(web.Serve(netutil.LimitListener(listener, maxConnections))) }()
	err = d.unlessFull(func() error {
		fail(serve(running, c, d, entry, meters))
		return d.db.Close()
	})
	if ctx.Err() == nil {
		err = errors.Join(context.Cause(running), err)
	}
	return err
}

func serve(ctx context.Context, c *chain, d *disk, entry *door, meters *metrics) (err error) {
	for err == nil && ctx.Err() == nil {
		err = serveUntilRollback(ctx, *c, d, entry, meters)
		if back := client.RollbackOf(err); back != nil {
			slog.Warn("the server takes back blocks that a recovery has lost, or that an earlier release made", "kept", back.Kept)
			meters.rollbacks.Inc()
			err = d.rewind(back.Kept)
		}
	}
	return err
}

// serveUntilRollback leaves nothing that knows of a block but the disk: no cache, pool, filter or subscription.
func serveUntilRollback(ctx context.Context, c chain, d *disk, entry *door, meters *metrics) (err error) {
	defer catchReadFailure(&err)
	c.store, c.catchUp = newStore(d), newCatchUp(c.lastOutcome)
	if c.config, err = machine.ConfigIn(c.store.latest()); err != nil {
		return err
	}
	p, in := newPool(&c, time.Duration(c.options.BlockMillis)*time.Millisecond), newIntake()
	group, ctx := errgroup.WithContext(ctx)
	f := newFollower(&c, p.follow(ctx), func(b *block) { meters.onBlock(b, p) })
	group.Go(func() error { return c.catchUp.run(ctx) })
	group.Go(func() error { return f.run(ctx) })
	group.Go(func() error { return c.store.write(ctx) })
	group.Go(func() error { in.run(ctx); return nil })
	_, opened := entry.state()
	go f.tick(ctx, opened)
	pooling, empty := context.WithCancel(context.Background())
	defer empty() // only after the last call, so that none hears that a transaction on its way was dropped
	go p.expire(pooling)
	methods := newMethods(&c, p, in)
	methods.Observe, methods.Refusal = meters.onCall, entry.refusal
	methods.Proxies = append(methods.Proxies, entry.proxies...)
	entry.serve(ctx, f.presence, methods)
	methods.Close()
	return group.Wait()
}

// openChain gives the chain no store and no config yet.
func openChain(cfg Config) (_ *chain, identity []byte, _ error) {
	n := cfg.Client.Network()
	id, listed := n.ChainNamed(cfg.Chain)
	switch {
	case !listed || n.Chain(id).App != machine.Name || n.Chain(id).Options.EVM.ChainID == 0:
		return nil, nil, fmt.Errorf("the network has no EVM chain named %q", cfg.Chain)
	case wire.ChainGenesisDigest(cfg.Genesis) != n.Chain(id).Genesis:
		return nil, nil, fmt.Errorf("that is not the genesis data that %s was registered with", cfg.Chain)
	}
	c := &chain{client: cfg.Client, name: cfg.Chain, id: id, options: n.Chain(id).Options.EVM}
	if n.Genesis.Drill {
		c.drillID = n.EVMID(id)
	}
	c.sponsor, c.failures, c.deadline = &sponsor{key: cfg.Sponsor}, newFailures(), n.Params.Deadline
	c.rulesAt = func(slot client.Slot) wire.Rules { return n.ChainRulesAt(id, slot) }
	c.versionAt = func(slot client.Slot) uint32 { return n.Chain(id).VersionAt(slot) }
	return c, crypto.Keccak256(n.ID[:], n.Chain(id).Genesis[:], []byte(c.name)), nil
}
