package machine_test

import (
	"crypto/ecdsa"
	"encoding/json"
	"io"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

type user struct {
	key     *ecdsa.PrivateKey
	address common.Address
	account app.Account
}

func newUser(name string) user {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name)))
	address := crypto.PubkeyToAddress(key.PublicKey)
	return user{key, address, sig.EthereumSigner(address)}
}

// All but the pauper start with coins on every chain.
var ann, bob, pauper = newUser("ann"), newUser("bob"), newUser("pauper")

func ether(n int64) *big.Int { return new(big.Int).Mul(big.NewInt(n), big.NewInt(1e18)) }

type network struct {
	*apptest.Network
	t       testing.TB
	records io.Writer // takes the result of each call that is followed
	rules   wire.Rules
}

func newNetwork(t testing.TB) network {
	return network{apptest.New(t), t, io.Discard, wire.NewestRules}
}

// chain is an EVM chain, and the state that a follower has of it.
type chain struct {
	*apptest.Chain
	net     network
	setting machine.Setting
	keys    resolve.Map
}

func (n network) addEVM(name string, gasPerSecond uint64, edits ...func(*machine.Genesis)) *chain {
	g := machine.Genesis{Config: machine.DefaultConfig(), Alloc: types.GenesisAlloc{
		ann.address: {Balance: ether(100)}, bob.address: {Balance: ether(100)},
	}}
	for _, edit := range edits {
		edit(&g)
	}
	data, err := json.Marshal(&g)
	require.NoError(n.t, err)
	c := &chain{net: n, keys: resolve.Map{}}
	c.setting = machine.Setting{Version: machine.Versions[0], Config: g.Config, ChainID: uint64(name[0]), State: c.keys.Get}
	c.Chain = n.Add(name, c.setting.Version.Application().Under(n.rules), data, apptest.EVM(c.setting.ChainID, gasPerSecond))
	c.setting.Rules, c.setting.Chain = n.rules, c.ID
	g.FirstState(c.set)
	c.pin(&g)
	return c
}

func (n network) evm(name string, edits ...func(*machine.Genesis)) *chain {
	return n.addEVM(name, wire.DefaultGasPerSecond, edits...)
}

func withCode(address common.Address, code []byte) func(*machine.Genesis) {
	return func(g *machine.Genesis) { g.Alloc[address] = types.Account{Code: code, Balance: common.Big0} }
}

func (c *chain) set(key string, value []byte) {
	c.keys.Apply([]resolve.Write{{Key: key, Value: value}})
}

// follow applies an outcome's records. Each must be what a serial run of its transaction gives.
func (c *chain) follow(method string, result []byte) record.Records {
	t := c.net.t
	_, _ = c.net.records.Write(result)
	records, err := record.Of(method, result)
	require.NoError(t, err)
	for i := range records {
		if r := &records[i]; r.Tx != nil {
			tx, err := records.Transaction(i, method, wire.ID{31: 1}, wire.NewestRules) // which is a valid r
			require.NoError(t, err)
			_, err = types.NewPragueSigner(tx.ChainId()).Sender(tx)
			require.Equal(t, method == record.MethodTx, err == nil, "only a transaction has a signature")
			again, err := c.setting.Replay(r, tx, record.IsLeg(method), machine.Options{})
			require.NoError(t, err)
			require.Equal(t, codec.Encode(r), codec.Encode(&again.Record))
		}
		records[i].Apply(c.keys.Get, c.set)
	}
	return records
}

// sign fills in the chain, the nonce, the gas and the fee, unless edits change them.
func (c *chain) sign(from user, to *common.Address, data []byte, edits ...func(*types.DynamicFeeTx)) []byte {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(c.setting.ChainID), Nonce: c.setting.State.Nonce(from.address), To: to, Data: data,
		Gas: 1_000_000, GasFeeCap: big.NewInt(3e9), GasTipCap: big.NewInt(1e9),
	}
	for _, edit := range edits {
		edit(tx)
	}
	raw, err := types.MustSignNewTx(from.key, types.NewPragueSigner(tx.ChainID), tx).MarshalBinary()
	require.NoError(c.net.t, err)
	return raw
}

func (c *chain) submit(raw []byte) *apptest.Outcome {
	return c.net.Submit(c.Call(apptest.Account("carrier"), record.MethodTx, raw))
}

// transact commits a transaction, which may have reverted.
func (c *chain) transact(raw []byte) record.Record {
	return c.follow(record.MethodTx, c.submit(raw).MustCommit().Legs[0].Result)[0]
}

func (c *chain) do(from user, call record.Call) {
	require.False(c.net.t, c.transact(c.sign(from, &call.To, call.Data)).Failed)
}

// contract is one on a chain.
type contract struct {
	*chain
	abi     abi.ABI
	address common.Address
}

func (c *chain) bridge() contract { return contract{c, contracts.BridgeABI(), contracts.Bridge} }
func (c *chain) system() contract { return contract{c, contracts.SystemABI(), contracts.System} }

// newToken gives Ann and Bob a thousand each, which the bridge may take.
func (c *chain) newToken(name string) contract {
	token := contract{c, contracts.TestTokenABI(), crypto.CreateAddress(ann.address, c.setting.State.Nonce(ann.address))}
	require.False(c.net.t, c.transact(c.sign(ann, nil, slices.Concat(contracts.TestTokenCreation, token.call("", name).Data))).Failed)
	c.do(ann, token.call("transfer", common.Address{1}, new(big.Int).Sub(token.balance(ann.address), ether(2000))))
	c.do(ann, token.call("transfer", bob.address, ether(1000)))
	for _, u := range []user{ann, bob} {
		c.do(u, token.call("approve", contracts.Bridge, abi.MaxUint256))
	}
	return token
}

func (c contract) call(function string, args ...any) record.Call {
	data, err := c.abi.Pack(function, args...)
	require.NoError(c.net.t, err)
	return record.Call{To: c.address, Data: data, Gas: 950_000}
}

func (c contract) read(function string, args ...any) any {
	tx := types.NewTx(&types.DynamicFeeTx{To: &c.address, Data: c.call(function, args...).Data, Gas: 1e7, GasFeeCap: big.NewInt(1e9)})
	effect, err := c.setting.Run(c.setting.Message(tx, ann.address).SkipNonceCheck(), machine.Options{})
	require.NoError(c.net.t, err)
	values, err := c.abi.Unpack(function, effect.ReturnData)
	require.NoError(c.net.t, err)
	return values[0]
}

func (c contract) balance(of common.Address) *big.Int { return c.read("balanceOf", of).(*big.Int) }

func (c contract) expect(want *big.Int, function string, args ...any) {
	c.net.t.Helper()
	require.Equal(c.net.t, want.String(), c.read(function, args...).(*big.Int).String())
}

// leg is one of a bundle. Its chain is nil unless it runs the EVM.
type leg struct {
	apptest.Leg
	chain *chain
}

func (c *chain) leg(from user, args record.Leg) leg {
	return leg{c.Call(from.account, record.MethodCalls, args), c}
}

func (c *chain) calls(from user, calls ...record.Call) leg {
	return c.leg(from, record.Leg{Calls: calls})
}

type bundle struct {
	apptest.Bundle
	legs []leg
}

// bundle finds the messages. The last of several legs decides.
func (n network) bundle(amounts []app.OpenAmount, legs ...leg) bundle {
	b := apptest.Bundle{Amounts: amounts}
	for _, l := range legs {
		b.Legs = append(b.Legs, l.Leg)
	}
	if last := legs[len(legs)-1].chain; last != nil && len(legs) > 1 {
		b.Decider = last.Chain
	}
	return bundle{n.Discover(b), legs}
}

// run follows the bundles' outcomes in the order of their slots.
func (n network) run(bundles ...bundle) []*apptest.Outcome {
	var plain []apptest.Bundle
	order := make([]int, len(bundles))
	for i, b := range bundles {
		plain, order[i] = append(plain, b.Bundle), i
	}
	outcomes := n.RunTogether(plain...)
	slices.SortStableFunc(order, func(a, b int) int { return outcomes[a].Slots - outcomes[b].Slots })
	for _, i := range order {
		for j, l := range bundles[i].legs {
			if l.chain != nil {
				l.chain.follow(record.MethodCalls, outcomes[i].Legs[j].Result)
			}
		}
	}
	return outcomes
}

func (n network) send(legs ...leg) *apptest.Outcome { return n.run(n.bundle(nil, legs...))[0] }
