// Package server answers Ethereum's JSON-RPC for one EVM chain.
//
// It is an ordinary client of the network, so anyone may run one. It follows the chain's verified outcomes, makes blocks of them,
// and applies their records to a copy of the state. All that it shows is final, but for the pending transactions in its own pool.
// Its users trust whoever runs it.
package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/internal/wire"
)

// Config says which chain to serve.
type Config struct {
	Client  *client.Client
	Chain   string
	Genesis []byte // the chain's genesis data
	// Sponsor, if not nil, gives passes to what the server sends. It is for a chain that lists this key among its sponsors.
	Sponsor *client.Key
	// Ready is called once the server has caught up with the chain, and answers.
	Ready func()
}

// Limits of one request.
const maxBatchCalls, maxBatchAnswerBytes = 1000, 25 << 20

// Run serves on a listener until the context ends, and then returns nil.
func Run(ctx context.Context, listener net.Listener, cfg Config) error {
	defer listener.Close()
	c, err := openChain(cfg)
	if err != nil {
		return err
	}
	p := newPool(c)
	f := newFollower(c, p.onBlock)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return f.run(running) })
	group.Go(func() error {
		select {
		case <-f.caughtUp:
		case <-running.Done():
			return nil
		}
		group.Go(func() error { f.tick(running); return nil })
		group.Go(func() error { p.expire(running); return nil })
		return serve(running, listener, c, p, cfg.Ready)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func openChain(cfg Config) (*chain, error) {
	n := cfg.Client.Network()
	id, listed := n.ChainNamed(cfg.Chain)
	switch {
	case !listed || n.Chain(id).App != machine.Name || n.Chain(id).Options.EVM.ChainID == 0:
		return nil, fmt.Errorf("the network has no EVM chain named %q", cfg.Chain)
	case wire.ChainGenesisDigest(cfg.Genesis) != n.Chain(id).Genesis:
		return nil, fmt.Errorf("that is not the genesis data that %s was registered with", cfg.Chain)
	}
	genesis, err := machine.ParseGenesis(cfg.Genesis)
	if err != nil {
		return nil, err
	}
	c := &chain{client: cfg.Client, name: cfg.Chain, id: id, options: n.Chain(id).Options.EVM, config: genesis.Config}
	c.sponsor.key = cfg.Sponsor
	c.store = newStore(c.firstBlock(), genesis)
	return c, nil
}

func serve(ctx context.Context, listener net.Listener, c *chain, p *pool, ready func()) error {
	methods := rpc.NewServer()
	defer methods.Stop()
	methods.SetBatchLimits(maxBatchCalls, maxBatchAnswerBytes)
	err := errors.Join(
		methods.RegisterName("eth", blocksAPI{c}), methods.RegisterName("eth", stateAPI{c}),
		methods.RegisterName("eth", transactionsAPI{c, p}), methods.RegisterName("net", netAPI{c}),
		methods.RegisterName("web3", web3API{}), methods.RegisterName("harborline", bundlesAPI{c}),
	)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler(methods), ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	ready()
	return server.Serve(listener)
}

// handler lets pages of any origin call, since the server holds no user's key and takes no cookie.
func handler(methods *rpc.Server) http.Handler {
	sockets := methods.WebsocketHandler([]string{"*"})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		switch {
		case r.Method == http.MethodOptions:
			w.Header().Set("Access-Control-Allow-Headers", "*")
		case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
			sockets.ServeHTTP(w, r)
		default:
			methods.ServeHTTP(w, r)
		}
	})
}

// rpcError is an error with a code of JSON-RPC's, and data.
type rpcError struct {
	code int
	text string
	data any
}

func (e rpcError) Error() string  { return e.text }
func (e rpcError) ErrorCode() int { return e.code }
func (e rpcError) ErrorData() any { return e.data }

type netAPI struct{ chain *chain }

func (a netAPI) Version() string { return fmt.Sprint(a.chain.options.ChainID) }
func (netAPI) Listening() bool   { return true }

type web3API struct{}

func (web3API) ClientVersion() string { return "Harborline" }
