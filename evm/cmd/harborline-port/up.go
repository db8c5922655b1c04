package main

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/cli"
)

const (
	localWardens, localUsers = 7, 5
	localDelaySeconds        = 4
	localDailyCap            = 500_000
	localFunds               = 100_000 // whole tokens of each user
	localPause               = 200 * time.Millisecond
)

// localIDs are those of Anvil, Hardhat and go-ethereum's development node.
var localIDs = []uint64{31337, 1337}

// The last of the test accounts have the roles.
var governor, guardian, relayer = devkeys.Accounts()[7], devkeys.Accounts()[8], devkeys.Accounts()[9]

func localWarden(i int) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "harborline/local-warden/", i)))
}

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Add a port with a test token to the local network and a local Ethereum node, and run all its parts until Ctrl-C",
		Example: "  harborline-port up\n  harborline-port up --rpc http://127.0.0.1:8546",
	}
	rpc := cmd.Flags().String("rpc", localNode, "the `URL` of a local Ethereum node")
	service := &cli.Service{
		DefaultName: port.Name,
		DefaultData: func(n *client.Network) ([]byte, error) {
			if _, listed := n.ChainNamed(port.Name); listed {
				return nil, nil
			}
			return deployLocally(cmd.Context(), *rpc, n)
		},
		Run: func(ctx context.Context, in *cli.Invocation, chain cli.ServedChain) error {
			return runLocally(ctx, in, *rpc, chain)
		},
	}
	service.UpCommand(cmd).Args = cobra.NoArgs
	return cmd
}

func deployLocally(ctx context.Context, rpc string, n *client.Network) ([]byte, error) {
	node, err := dial(ctx, rpc)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	if id, err := ethereum.Ask(ctx, node.ChainID); err != nil {
		return nil, fmt.Errorf("%w\nStart a local Ethereum node first, as with: anvil --block-time 1 --slots-in-an-epoch 1", err)
	} else if !slices.Contains(localIDs, id.Uint64()) {
		return nil, fmt.Errorf(`--rpc has the chain id %d, so it is no local node, and these keys are public: use "deploy"`, id)
	} else if err := giveEther(ctx, node); err != nil {
		return nil, fmt.Errorf("funding the test accounts: %w", err)
	}
	name, _ := contracts.TestTokenABI().Pack("", "USDC") // the types are fixed
	receipt, err := ethereum.Transact(ctx, node, relayer.Private(), nil, slices.Concat(contracts.TestTokenCreation, name))
	for i := 0; err == nil && i < localUsers; i++ {
		call, _ := contracts.TestTokenABI().Pack("transfer", devkeys.Accounts()[i].Address, new(big.Int).Mul(big.NewInt(localFunds), big.NewInt(params.Ether)))
		_, err = ethereum.Transact(ctx, node, relayer.Private(), &receipt.ContractAddress, call)
	}
	if err != nil {
		return nil, fmt.Errorf("making the test token: %w", err)
	}
	p := defaultPlan()
	p.Guardian, p.Governor, p.Delay = port.Address(guardian.Address), port.Address(governor.Address), localDelaySeconds
	p.Tokens = []token{{"usdc", port.Address(receipt.ContractAddress), localDailyCap}}
	for i := range localWardens {
		p.Wardens = append(p.Wardens, ethereum.AddressOf(localWarden(i)))
	}
	_, data, err := p.deploy(ctx, node, relayer.Private(), n)
	return data, err
}

// giveEther is for a node that funds only an account of its own.
func giveEther(ctx context.Context, node *ethclient.Client) error {
	var own []common.Address
	if err := node.Client().CallContext(ctx, &own, "eth_accounts"); err != nil || len(own) == 0 {
		return err
	}
	for sent := map[common.Address]bool{}; ; time.Sleep(localPause) {
		waits := false
		for _, a := range devkeys.Accounts() {
			balance, err := node.BalanceAt(ctx, a.Address, nil)
			if err == nil && balance.Sign() == 0 && !sent[a.Address] {
				payment := map[string]any{"from": own[0], "to": a.Address, "value": (*hexutil.Big)(new(big.Int).Mul(big.NewInt(1000), big.NewInt(params.Ether)))}
				err, sent[a.Address] = node.Client().CallContext(ctx, nil, "eth_sendTransaction", payment), true
			}
			if err != nil {
				return err
			}
			waits = waits || balance.Sign() == 0
		}
		if !waits {
			return nil
		}
	}
}

// runLocally has all watchers share one observer and one node, which no real port may.
func runLocally(ctx context.Context, in *cli.Invocation, rpc string, chain cli.ServedChain) error {
	var data struct{ App port.Setting }
	if err := json.Unmarshal(chain.Genesis, &data); err != nil {
		return fmt.Errorf("%s is not a port: %w", chain.Name, err)
	}
	w := watcher{
		site: site{rpc, address{data.App.Contract}}, chain: chain.Name, folder: filepath.Join(chain.Dir, "watchers"), pause: localPause,
		genesis: func() string { return filepath.Join(in.Dir, layout.GenesisFile) },
	}
	p, _, err := w.open(ctx, false)
	if watch.IsForGood(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w\nIf the Ethereum node has been started anew, its port is gone: start a new local network too", err)
	}
	tasks := []func(context.Context) error{
		func(ctx context.Context) error { return p.Guard(ctx, guardian.Private()) },
		(&watch.Relay{Port: p, Key: relayer.Private(), LeastTip: new(uint64)}).Run,
		func(ctx context.Context) error { return greet(ctx, in, rpc, chain) },
	}
	for i := range localWardens {
		record, err := watch.ReadRecord(filepath.Join(w.folder, fmt.Sprint("warden-", i), recordFile))
		if err != nil {
			return err
		}
		p.Records, tasks = append(p.Records, record), append(tasks, (&watch.Warden{Port: p, Client: chain.Client, Key: localWarden(i), Record: record}).Run)
	}
	return watch.Together(ctx, append(tasks, func(ctx context.Context) error { return w.follow(ctx, p) })...)
}

// greet waits until the port is open, and then for the end.
func greet(ctx context.Context, in *cli.Invocation, rpc string, chain cli.ServedChain) error {
	var status port.Status
	for ctx.Err() == nil && status.OpenUntil.IsZero() && !status.Closed {
		time.Sleep(localPause)
		if read, err := chain.Client.Read(ctx, client.ReadOptions{}, client.Query{Chain: chain.Name, Name: port.QueryPort}); err == nil {
			_ = read.Readings[0].Decode(&status) // it is asked again
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	users, first := devkeys.Accounts()[:localUsers], status.Assets[0]
	ready := map[string]any{"ready": true, "chain": chain.Name, "rpc": rpc, "contract": status.Contract, "token": first.Token, "asset": first.Asset, "accounts": users}
	err := in.Print(ready, func(w io.Writer) {
		fmt.Fprintf(w, "%s is ready. Ctrl-C stops it.\n\n  contract  %s\n  token     %s\n  asset     %s\n\n", chain.Name, status.Contract, first.Token, first.Asset)
		fmt.Fprint(w, "These test accounts have ether and the token. Their keys are public.\n\n")
		for _, a := range users {
			fmt.Fprintf(w, "  %s  %s\n", a.Address, a.Key)
		}
	})
	<-ctx.Done()
	return err
}
