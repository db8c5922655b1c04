package main

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"time"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/tools/cli"
)

// assetDecimals is the most that an asset has, so that amounts fit 63 bits.
const assetDecimals = 6

// plan is the file that describes a new port.
type plan struct {
	Wardens   []port.Address `toml:"wardens"`
	Threshold uint64         `toml:"threshold"`
	Guardian  port.Address   `toml:"guardian"`
	Governor  port.Address   `toml:"governor"`
	Tokens    []token        `toml:"token"`
	// These are in seconds.
	Delay   uint32 `toml:"delay_seconds"`
	Notice  uint32 `toml:"notice_seconds"`
	Silence uint32 `toml:"silence_seconds"`
}

type token struct {
	Symbol  string       `toml:"symbol"`
	Address port.Address `toml:"address"`
	// DailyCap is in whole tokens.
	DailyCap uint64 `toml:"daily_cap"`
}

func defaultPlan() plan {
	const day = uint32(24 * time.Hour / time.Second)
	return plan{Delay: day / 24, Notice: 7 * day, Silence: 14 * day}
}

// deploy returns the port's genesis data too.
func (p *plan) deploy(ctx context.Context, node *ethclient.Client, key *ecdsa.PrivateKey, n *client.Network) (s port.Setting, data []byte, _ error) {
	if err := watch.CheckReal(n); err != nil {
		return s, nil, err
	} else if p.Threshold == 0 {
		p.Threshold = uint64(2*len(p.Wardens)/3 + 1)
	}
	var listings []ethereum.Listing
	for _, t := range p.Tokens {
		listing, err := t.listing(ctx, node)
		if err != nil {
			return s, nil, fmt.Errorf("token %q: %w", t.Symbol, err)
		}
		listings = append(listings, listing)
	}
	s, err := ethereum.Deploy(ctx, node, key, ethereum.Terms{
		Network: common.Hash(n.ID), Wardens: p.Wardens, Threshold: p.Threshold, Guardian: p.Guardian, Governor: p.Governor,
		Delay: p.Delay, Notice: p.Notice, Silence: p.Silence,
	}, listings)
	if err == nil {
		data, err = json.MarshalIndent(map[string]any{"version": 1, "app": s}, "", "  ")
	}
	return s, data, err
}

func (t token) listing(ctx context.Context, node *ethclient.Client) (l ethereum.Listing, _ error) {
	answer, err := ethereum.Ask(ctx, func(ctx context.Context) ([]byte, error) {
		return node.CallContract(ctx, goethereum.CallMsg{To: new(common.Address(t.Address)), Data: crypto.Keccak256([]byte("decimals()"))[:4]}, nil)
	})
	const mostDecimals = 36
	if err != nil {
		return l, fmt.Errorf("asking %s for its decimals: %w", t.Address, err)
	} else if len(answer) != common.HashLength || new(big.Int).SetBytes(answer).Cmp(big.NewInt(mostDecimals)) > 0 {
		return l, fmt.Errorf("address: %s is not an ERC-20 token with decimals on this Ethereum network", t.Address)
	}
	decimals := int64(answer[common.HashLength-1])
	kept := min(decimals, assetDecimals)
	perToken := uint64(math.Pow10(int(kept)))
	if t.DailyCap == 0 || t.DailyCap > math.MaxInt64/perToken {
		return l, errors.New("daily_cap: give how many whole tokens may leave in a day. It is the most that stolen keys can take in one")
	}
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(decimals-kept), nil)
	return ethereum.Listing{Token: t.Address, Symbol: t.Symbol, Unit: unit, Cap: t.DailyCap * perToken}, nil
}

func deployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "deploy PORT.toml DATA.json", Short: "Create a port's contract on Ethereum, and write its chain's genesis data", Args: cobra.ExactArgs(2),
		Example: "  harborline-port deploy port.toml port.json --rpc URL --key deployer.key --genesis genesis.json",
	}
	rpc := cmd.Flags().String("rpc", localNode, "the `URL` of an Ethereum node")
	genesis, readKey := genesisFlag(cmd), keyFlag(cmd, "that pays the gas")
	return cli.Plain(cmd, func(in *cli.Invocation, args []string) error {
		p := defaultPlan()
		key, keyErr := readKey()
		n, networkErr := client.LoadNetwork(genesis())
		node, nodeErr := dial(cmd.Context(), *rpc)
		if err := errors.Join(tomlfile.Read(args[0], &p), keyErr, networkErr, nodeErr); err != nil {
			return err
		}
		file, err := system.Create(args[1], 0o644) // first, so that no contract is paid for in vain
		if err != nil {
			return err
		}
		s, data, err := p.deploy(cmd.Context(), node, key, n)
		if err != nil {
			return errors.Join(fmt.Errorf("%s: %w", args[0], err), file.Close(), os.Remove(args[1]))
		}
		if _, err = file.Write(data); errors.Join(err, file.Close()) != nil {
			return fmt.Errorf("writing %s has failed, so save this as that file:\n%s", args[1], data)
		}
		return in.Print(s, func(w io.Writer) {
			fmt.Fprintf(w, "The contract is %s. Register the chain with the data %s before anybody deposits.\n", s.Contract, args[1])
		})
	})
}
