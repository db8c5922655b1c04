// Package bench is the benchmark's traffic for EVM chains, which it sends through their JSON-RPC servers, and its checks.
//
// Each chain has a dollar, an unchanged ERC-20 of which every user holds plenty, and Uniswap V2 pools. Each pool trades a token of
// its own against one chain's dollar, which the bridge wraps if that is another chain's.
package bench

import (
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// run implements bench.EVM.
type run struct {
	workload *workload.Workload
	source   *traffic.Generator
	traffic  *traffic.EVM
	program  string
	uniswap  *uniswap // nil if nothing is swapped
	users    []common.Address
	operator common.Address
	chains   []*chain
	client   *client.Client

	load
}

type chain struct {
	rank      int
	id        wire.ChainID
	name      string
	options   wire.EVMOptions
	genesis   []byte
	server    string
	dollars   []common.Address // each chain's, on this one
	deposited int64            // coins, less those withdrawn
	newest    atomic.Uint64    // the block of the latest receipt
}

// New is a bench.NewEVM. harborline-evm must be beside this program.
func New(ctx context.Context, w *workload.Workload, source *traffic.Generator) (bench.EVM, error) {
	self, err := os.Executable()
	r := &run{workload: w, source: source, traffic: source.EVM(), program: filepath.Join(filepath.Dir(self), "harborline-evm")}
	if err == nil && (w.Traffic.SwapShare > 0 || (w.Traffic.BundleShare > 0 && w.Chains.EVM > 1)) {
		r.uniswap, err = loadUniswap(ctx)
	}
	if err != nil {
		return nil, err
	}
	for rank, name := range w.Chains.EVMNames() {
		id := len(source.Chains()) + rank + 1
		r.chains = append(r.chains, &chain{rank: rank, id: wire.ChainID(id), name: name, options: wire.EVMOptions{
			ChainID: uint64(id), BlockMillis: w.Chains.EVMBlockMillis, GasPerSecond: wire.DefaultGasPerSecond,
		}})
	}
	r.operator, r.users = r.addressOf(operator), make([]common.Address, w.Users)
	onAllCores(w.Users, func(user int) { r.users[user] = r.addressOf(user) })
	return r, nil
}

func (r *run) Program() string { return r.program }

// operator is the number of the account that deploys the contracts and fills the pools.
const operator = -1

func (r *run) secretOf(user int) []byte {
	text := binary.BigEndian.AppendUint64([]byte("harborline/bench-evm-user/1"), uint64(r.workload.Seed))
	return crypto.Keccak256(binary.BigEndian.AppendUint64(text, uint64(user)))
}

func (r *run) addressOf(user int) common.Address {
	return crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(r.secretOf(user)).PublicKey)
}

// keyOf lacks the public key, which is slow to derive and which signing does not need.
func (r *run) keyOf(user int) *ecdsa.PrivateKey {
	//nolint:staticcheck // the standard library has no other way to a key on this curve
	return &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: crypto.S256()}, D: new(big.Int).SetBytes(r.secretOf(user))}
}

func onAllCores(count int, do func(i int)) {
	var workers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for core := range cores {
		workers.Go(func() {
			for i := count * core / cores; i < count*(core+1)/cores; i++ {
				do(i)
			}
		})
	}
	workers.Wait()
}

// must is for what only a mistake in this package could fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pack(contract abi.ABI, function string, args ...any) []byte {
	return must(contract.Pack(function, args...))
}

// whole is so many tokens of 18 decimals.
func whole(tokens uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(tokens), big.NewInt(1e18))
}
