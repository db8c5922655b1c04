package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/spf13/cobra"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/textfile"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/cli"
)

const localNode = "http://127.0.0.1:8545"

// address is a flag's.
type address struct{ port.Address }

func (a *address) Set(text string) error { return a.UnmarshalText([]byte(text)) }

func (*address) Type() string { return "address" }

func (a *address) String() string {
	if a.Address == (port.Address{}) {
		return ""
	}
	return a.Address.String()
}

func need(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		_ = cmd.MarkFlagRequired(name) // it fails only for a flag that does not exist
	}
}

// site is the flags that name a contract.
type site struct {
	rpc      string
	contract address
}

func (s *site) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.rpc, "rpc", localNode, "the `URL` of your own Ethereum node")
	cmd.Flags().Var(&s.contract, "contract", "the port's contract")
	need(cmd, "contract")
}

func (s *site) open(ctx context.Context) (*ethereum.Contract, error) {
	node, err := dial(ctx, s.rpc)
	return &ethereum.Contract{Node: node, Address: s.contract.Address}, err
}

func dial(ctx context.Context, rpc string) (*ethclient.Client, error) {
	node, err := ethereum.Dial(ctx, rpc)
	if err != nil {
		return nil, fmt.Errorf("--rpc: %w", err)
	}
	return node, nil
}

// genesisFlag chooses a network as the command harborline does.
func genesisFlag(cmd *cobra.Command) func() string {
	path := cmd.Flags().String("genesis", "", "the network's genesis `file` (default $"+layout.EnvGenesis+", or the nearest local network's)")
	return func() string {
		return cmp.Or(*path, os.Getenv(layout.EnvGenesis), filepath.Join(layout.DefaultDir(), layout.GenesisFile))
	}
}

func keyFlag(cmd *cobra.Command, whose string) func() (*ecdsa.PrivateKey, error) {
	path := cmd.Flags().String("key", "", "a `file` with the Ethereum key "+whose+", in hex")
	need(cmd, "key")
	return func() (*ecdsa.PrivateKey, error) {
		if err := system.CheckPrivate(*path, 0o600); err != nil {
			return nil, fmt.Errorf("--key: %w", err)
		}
		text, err := textfile.Read(*path)
		if err != nil {
			return nil, fmt.Errorf("--key: %w", err)
		}
		key, err := crypto.HexToECDSA(string(bytes.TrimPrefix(bytes.TrimSpace(text), []byte("0x"))))
		if err != nil { // whose text may show a part of the key
			return nil, fmt.Errorf(`--key: %s must hold 64 hex digits, as "harborline-port new-key" writes them`, *path)
		}
		return key, nil
	}
}

func newKeyCommand() *cobra.Command {
	return cli.Plain(&cobra.Command{
		Use: "new-key FILE", Short: "Make an Ethereum key, and print its address", Args: cobra.ExactArgs(1),
		Example: "  harborline-port new-key warden.key",
	}, func(in *cli.Invocation, args []string) error {
		key, err := crypto.GenerateKey()
		if err == nil {
			err = durable.CreateFile(args[0], []byte(common.Bytes2Hex(crypto.FromECDSA(key))+"\n"), 0o600)
		}
		if errors.Is(err, os.ErrExist) {
			return fmt.Errorf("%s exists: name a new file", args[0])
		} else if err != nil {
			return err
		}
		return in.Print(map[string]any{"address": ethereum.AddressOf(key)}, func(w io.Writer) { fmt.Fprintln(w, ethereum.AddressOf(key)) })
	})
}
