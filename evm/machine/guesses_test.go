package machine_test

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/wire"
)

// guessed is a resolve.Speculating.
type guessed struct {
	resolve.Map
	speculator *speculate.Speculator
}

func (g guessed) Speculator() *speculate.Speculator { return g.speculator }
func (g guessed) Shared() speculate.State           { return speculate.State{Read: maps.Clone(g.Map).Read} }

// conflictingSlots has transactions that share senders and balances, that revert or skip a nonce, and that read their block.
func conflictingSlots(t *testing.T) (c *chain, slots []resolve.Input) {
	users, stamp := []user{ann, bob}, common.Address{0xaa}
	addBlockAndTime := program.New().Op(vm.PUSH0, vm.SLOAD, vm.NUMBER, vm.ADD, vm.TIMESTAMP, vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
	c = newNetwork(t).evm("a", withCode(stamp, addBlockAndTime), func(g *machine.Genesis) {
		for i := range 20 {
			u := newUser(fmt.Sprint("user", i))
			users, g.Alloc[u.address] = append(users, u), types.Account{Balance: ether(3)}
		}
	})
	token, random, sent := c.newToken("dollar"), rand.New(rand.NewPCG(1, 2)), map[common.Address]uint64{}
	draw := func() []byte {
		from, to, amount := users[random.IntN(len(users))], users[random.IntN(len(users))], ether(random.Int64N(20))
		return c.sign(from, &token.address, token.call("transfer", to.address, amount).Data, func(tx *types.DynamicFeeTx) {
			switch tx.Nonce += sent[from.address]; random.IntN(6) {
			case 0:
				tx.Nonce++
				return
			case 1:
				tx.To = &stamp
			case 2:
				tx.To, tx.Value = &to.address, big.NewInt(random.Int64N(1e16))
			}
			sent[from.address]++
		})
	}
	for slot := range byte(8) {
		now := apptest.Start.Add(time.Duration(slot) * 400 * time.Millisecond)
		var entries []resolve.Entry
		for i := range byte(60) {
			h := wire.Header{Expiry: wire.TimeOf(now.Add(10 * time.Second)), Salt: [8]byte{slot, i}, Legs: []wire.LegRef{{Chain: c.ID}}}
			leg := wire.Leg{Signer: app.Account{1}, Method: record.MethodTx, Args: draw()}
			entries = append(entries, resolve.Entry{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}})
		}
		slots = append(slots, resolve.Input{Slot: wire.Slot(slot + 1), Time: wire.TimeOf(now), Batches: []resolve.Batch{{Entries: entries}}})
	}
	return c, slots
}

func TestGuessesChangeNoResult(t *testing.T) {
	t.Parallel()
	c, slots := conflictingSlots(t)
	run := func(blockMillis uint32, s *speculate.Speculator) (all []any) {
		state, core := maps.Clone(c.keys), resolve.New(resolve.Config{
			Chain: c.ID, App: c.setting.Version.Application(), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(),
			EVM: wire.EVMOptions{ChainID: c.setting.ChainID, BlockMillis: blockMillis, GasPerSecond: wire.DefaultGasPerSecond},
		})
		for _, in := range slots {
			out, err := core.Step(guessed{state, s}, in)
			require.NoError(t, err)
			require.Greater(t, len(out.Writes), 30)
			state.Apply(out.Writes)
			all = append(all, out.Digest, out.Fuel)
		}
		return append(all, state)
	}
	for _, blockMillis := range []uint32{0, 1000} {
		serial, seeded := run(blockMillis, nil), speculate.Seeded(1)
		for _, s := range []*speculate.Speculator{seeded, speculate.Always(1), speculate.Always(8)} {
			require.Equal(t, serial, run(blockMillis, s))
		}
		require.Greater(t, seeded.Stats().Replayed, uint64(100))
	}
}

// An engine serves again after a hold or a stopped guess has unwound it, at any depth and inside a STATICCALL.
func TestAnUnwoundRunLeavesNothingToTheNext(t *testing.T) {
	n := newNetwork(t)
	a, b := n.evm("a"), n.evm("b")
	usd := a.newToken("USD")
	call := a.bridge().call("send", b.number(), usd.address, ann.address, ether(1)) // which reverts at its end, outside a leg
	for _, raw := range [][]byte{a.sign(ann, &call.To, call.Data), a.sign(ann, &contracts.Bridge, a.bridge().call("mark", usd.address).Data)} {
		tx, from, err := machine.Recover(raw)
		require.NoError(t, err)
		run := func(reads int) (encoded []byte) {
			defer func() { _ = recover() }()
			s := a.setting
			s.State = func(key string) []byte {
				if reads--; reads == 0 {
					panic(app.Halt{})
				}
				return a.keys.Get(key)
			}
			effect, err := s.Run(s.Message(tx, from), machine.Options{})
			require.NoError(t, err)
			return codec.Encode(&effect.Record)
		}
		want, reads := run(0), 1
		for ; run(reads) == nil; reads++ {
			for range 1100 { // which is more than the depth of calls
				run(reads)
			}
			require.Equal(t, want, run(0))
		}
		require.Greater(t, reads, 8)
	}
}
