package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/testing/bench"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	setupGas = 6_000_000
	// depth is how many whole tokens each side of a pool starts with.
	depth = 1e10
)

// uniswap is the published contracts of Uniswap V2.
type uniswap struct{ factory, router artifact }

type artifact struct {
	ABI      abi.ABI
	Bytecode string
}

func (a *artifact) creation(args ...any) []byte {
	return append(common.FromHex(a.Bytecode), pack(a.ABI, "", args...)...)
}

// loadUniswap installs them from npm, unless that has been done.
func loadUniswap(ctx context.Context) (*uniswap, error) {
	module, err := bench.EVMModule()
	if err != nil {
		return nil, err
	}
	folder := filepath.Join(module, "contracts")
	packages := filepath.Join(folder, "node_modules", "@uniswap")
	if _, missing := os.Stat(packages); missing != nil {
		install := exec.CommandContext(ctx, "npm", "--prefix", folder, "ci", "--no-audit", "--no-fund")
		if output, err := install.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("swaps need Uniswap's contracts, which come from npm: %w\n%s", err, output)
		}
	}
	u := new(uniswap)
	for file, into := range map[string]*artifact{
		"v2-core/build/UniswapV2Factory.json": &u.factory, "v2-periphery/build/UniswapV2Router02.json": &u.router,
	} {
		text, err := os.ReadFile(filepath.Join(packages, file))
		if err == nil {
			err = json.Unmarshal(text, into)
		}
		if err != nil {
			return nil, err
		}
	}
	return u, nil
}

// The operator deploys these first on each chain.
func (r *run) factory() common.Address { return crypto.CreateAddress(r.operator, 0) }
func (r *run) router() common.Address  { return crypto.CreateAddress(r.operator, 1) }
func (r *run) tokenOf(pool int) common.Address {
	return crypto.CreateAddress(r.operator, uint64(2+pool))
}

// originOf is the rank of the chain whose dollar a pool takes. The chains take turns, from the pool's own.
func (r *run) originOf(c *chain, pool int) int { return (c.rank + pool) % len(r.chains) }

// poolNear returns one of about the same rank that takes a chain's dollar.
func (r *run) poolNear(c *chain, pool int, origin *chain) int {
	n := len(r.chains)
	if pool += (origin.rank-c.rank+n)%n - pool%n; pool >= traffic.EVMPools {
		return pool - n
	}
	return pool
}

// openMarkets deploys the contracts, brings each chain's dollars to the others, and fills the pools.
func (r *run) openMarkets(ctx context.Context) error {
	for _, c := range r.chains {
		for _, origin := range r.chains {
			if err := r.bringDollars(ctx, origin, c); err != nil {
				return fmt.Errorf("bringing dollars from %s to %s: %w", origin.name, c.name, err)
			}
		}
	}
	var group errgroup.Group
	for _, c := range r.chains {
		group.Go(func() error { return r.transact(ctx, c, r.marketCalls(c)) })
	}
	return group.Wait()
}

// marketCalls has a zero address for each creation.
func (r *run) marketCalls(c *chain) []record.Call {
	u, approval := r.uniswap, pack(contracts.TestTokenABI(), "approve", r.router(), abi.MaxUint256)
	calls := []record.Call{{Data: u.factory.creation(r.operator)}, {Data: u.router.creation(r.factory(), common.Address{})}}
	for pool := range traffic.EVMPools {
		calls = append(calls, record.Call{Data: tokenCreation(fmt.Sprint("T", pool))})
	}
	for _, token := range c.dollars {
		calls = append(calls, record.Call{To: token, Data: approval})
	}
	for pool := range traffic.EVMPools {
		calls = append(calls, record.Call{To: r.tokenOf(pool), Data: approval}, record.Call{To: r.router(), Data: pack(
			u.router.ABI, "addLiquidity", c.dollars[r.originOf(c, pool)], r.tokenOf(pool), whole(depth), whole(depth),
			common.Big0, common.Big0, r.operator, abi.MaxUint256)})
	}
	return calls
}

// transact has the operator send its first transactions on a chain.
func (r *run) transact(ctx context.Context, c *chain, calls []record.Call) error {
	server, err := rpc.DialContext(ctx, "http://"+c.server)
	if err != nil {
		return err
	}
	defer server.Close()
	var group errgroup.Group
	for nonce, call := range calls {
		group.Go(func() error {
			var got answer
			call.Gas = setupGas
			raw := hexutil.Bytes(r.signTx(c, operator, uint64(nonce), call))
			if err := server.CallContext(ctx, &got, methodOfTx, raw); err != nil || got.Status == 1 {
				return err
			}
			return fmt.Errorf("the operator's transaction %d on %s reverted", nonce, c.name)
		})
	}
	return group.Wait()
}

func (r *run) bringDollars(ctx context.Context, from, to *chain) error {
	if from == to {
		to.dollars = append(to.dollars, dollar)
		return nil
	}
	const gas = record.MaxLegGas / 2
	s, _, err := r.client.Prepare(ctx, client.Draft{Decider: to.name, Legs: []client.Leg{
		legOf(from, r.operator, bridgeCall(gas, "introduce", uint32(to.id), dollar),
			bridgeCall(gas, "send", uint32(to.id), dollar, r.operator, whole(depth*traffic.EVMPools))),
		legOf(to, r.operator, bridgeCall(gas, "welcome", uint32(from.id)), bridgeCall(gas, "accept", uint32(from.id), []byte{})),
	}})
	if err != nil {
		return err
	}
	o, err := r.commit(ctx, s)
	if err != nil {
		return err
	}
	records, err := record.Of(record.MethodCalls, o.Legs[1].Result)
	if err == nil {
		to.dollars = append(to.dollars, records[1].Logs[0].Address) // of the mint
	}
	return err
}

// commit has the operator sign and send a bundle.
func (r *run) commit(ctx context.Context, s *client.Submission) (*client.Outcome, error) {
	if err := s.AddEthereumSignature(client.EthereumSigner(r.operator), r.signBundle(s, operator)); err != nil {
		return nil, err
	}
	o, err := r.client.Submit(ctx, s)
	if err == nil && !o.Committed() {
		err = fmt.Errorf("the bundle aborted: %v", o.Reason)
	}
	return o, err
}

func bridgeCall(gas uint64, function string, args ...any) record.Call {
	return record.Call{To: contracts.Bridge, Data: pack(contracts.BridgeABI(), function, args...), Gas: gas}
}

func legOf(c *chain, signer common.Address, calls ...record.Call) client.Leg {
	args := record.Leg{Calls: calls}
	return client.Leg{Chain: c.name, Method: record.MethodCalls, Args: args, Signer: client.EthereumSigner(signer)}
}
