package bench

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// The limits on gas that a wallet would give these calls.
const transferGas, swapGas, bridgeGas = 70_000, 180_000, 180_000

func (r *run) signTx(c *chain, user int, nonce uint64, call record.Call) []byte {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(c.options.ChainID), Nonce: nonce, Data: call.Data, Gas: call.Gas,
		GasFeeCap: new(big.Int).SetUint64(2 * uint64(machine.DefaultConfig().BaseFee)), GasTipCap: common.Big1,
	}
	if call.To != (common.Address{}) {
		tx.To = &call.To
	}
	return must(types.MustSignNewTx(r.keyOf(user), types.NewPragueSigner(tx.ChainID), tx).MarshalBinary())
}

// signBundle signs as a wallet would, in no lane: the server takes requests in any order.
func (r *run) signBundle(s *client.Submission, user int) []byte {
	var body wire.Submission
	must(0, codec.Decode(s.Bytes(), &body))
	digest := body.Header.DigestToSign(s.ID(), &body.Legs[0])
	return must(crypto.Sign(digest[:], r.keyOf(user)))
}

func transfer(to common.Address, amount *big.Int) record.Call {
	return record.Call{To: dollar, Data: pack(contracts.TestTokenABI(), "transfer", to, amount), Gas: transferGas}
}

// swap spends the dollars of one chain on another, or on their own.
func (r *run) swap(p *traffic.EVMPlan, origin, c *chain, least *big.Int) record.Call {
	path := []common.Address{c.dollars[origin.rank], r.tokenOf(r.poolNear(c, p.Pool, origin))}
	data := pack(r.uniswap.router.ABI, "swapExactTokensForTokens", whole(p.Amount), least, path, r.users[p.User], abi.MaxUint256)
	return record.Call{To: r.router(), Data: data, Gas: swapGas}
}

func (r *run) callOf(p *traffic.EVMPlan) record.Call {
	if c := r.chains[p.Chains[0]]; p.Swap {
		return r.swap(p, c, c, common.Big1)
	}
	return transfer(r.users[p.Payee], whole(p.Amount))
}

// bundleOf gives a failing leg the same messages, so that the others succeed and have to be rolled back.
func (r *run) bundleOf(p *traffic.EVMPlan) *client.Submission {
	if p.Coins != 0 {
		return r.coinBundle(p)
	}
	user, source, amount := r.users[p.User], r.chains[p.Chains[0]], whole(p.Amount)
	var d client.Draft
	var sends []record.Call
	for i, rank := range p.Chains[1:] {
		c, least := r.chains[rank], common.Big1
		if p.Failing == 1+i {
			least = abi.MaxUint256
		}
		sends = append(sends, bridgeCall(bridgeGas, "send", uint32(c.id), dollar, user, amount))
		approval := record.Call{To: c.dollars[source.rank], Data: pack(contracts.TestTokenABI(), "approve", r.router(), amount), Gas: transferGas}
		d.Legs = append(d.Legs, legOf(c, user, bridgeCall(bridgeGas, "accept", uint32(source.id), []byte{}), approval, r.swap(p, source, c, least)))
		d.Messages, d.Decider = append(d.Messages, client.Message{From: source.name, To: c.name, Data: bridgeMessage(user, amount)}), c.name
	}
	if p.Failing == 0 {
		sends = append(sends, transfer(user, abi.MaxUint256))
	}
	d.Legs = append(d.Legs, legOf(source, user, sends...)) // gateways pace the first leg that holds, which should be a swap
	return must(client.Build(r.client.Network(), d))
}

// bridgeMessage is what a dry run would find for dollars that go abroad.
func bridgeMessage(to common.Address, amount *big.Int) []byte {
	const abroad, nameAt = 1, 5 * common.HashLength
	message := slices.Concat([]byte{0}, contracts.Bridge[:], contracts.Bridge[:])
	for _, word := range [][]byte{{abroad}, dollar[:], to[:], amount.Bytes(), {nameAt}, {}} {
		message = append(message, common.LeftPadBytes(word, common.HashLength)...)
	}
	return message
}
