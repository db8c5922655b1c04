package bench

import (
	"bytes"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
)

// replay runs one chain's committed calls again, one at a time on a plain map, in the order that they became final.
type replay struct {
	*run
	chain   *chain
	report  check.Report
	keys    resolve.Map
	setting machine.Setting

	blocks  wire.EVMBlocks
	next    receipt            // the place of the next transaction
	readsAt map[uint64][]int   // the rows of reads, by block
	endings map[wire.ID]ending // by a bundle's id, or a transaction's hash
	gas     uint64
	holders map[common.Address]map[common.Address]bool // by token
}

// ending is how a submission ended on one chain. It is zero if it has not.
type ending struct {
	slot      wire.Slot
	place     wire.Place
	committed bool
	receipt   receipt
}

type receipt struct {
	block, index, gas uint64
	failed            bool
}

func (r *run) newReplay(c *chain) *replay {
	p := &replay{
		run: r, chain: c, keys: resolve.Map{}, readsAt: map[uint64][]int{}, endings: map[wire.ID]ending{},
		holders: map[common.Address]map[common.Address]bool{},
	}
	genesis := must(machine.ParseGenesis(c.genesis))
	genesis.FirstState(p.set)
	p.setting = machine.Setting{Version: version, Config: genesis.Config, ChainID: c.options.ChainID, State: p.keys.Get}
	for _, account := range r.accounts() {
		p.noteHolder(dollar, account)
	}
	for row, b := range r.balances {
		if r.reads[row].Answers.Count > 0 && r.reads[row].Chains[0] == uint16(c.id) {
			p.readsAt[b.block] = append(p.readsAt[b.block], row)
		}
	}
	return p
}

func (p *replay) set(key string, value []byte) {
	p.keys.Apply([]resolve.Write{{Key: key, Value: value}})
}

func (p *replay) noteHolder(token, holder common.Address) {
	if p.holders[token] == nil {
		p.holders[token] = map[common.Address]bool{}
	}
	p.holders[token][holder] = true
}

func (p *replay) follow(ctx context.Context, last wire.Slot) error {
	for span, err := range p.client.Events(ctx, p.chain.name, 1) {
		for i := 0; err == nil && i < len(span.Outcomes) && span.Outcomes[i].Slot <= last; i++ {
			err = p.take(&span.Outcomes[i])
		}
		if err != nil {
			return err
		} else if span.Until >= last {
			break
		}
	}
	p.checkReads(p.next.block)
	p.report.Require(check.FinalReads, len(p.readsAt) == 0, "%s answered reads at blocks that it does not have", p.chain.name)
	return nil
}

func (p *replay) take(o *client.ChainOutcome) error {
	if o.Index == 0 {
		if block := p.blocks.Add(wire.TimeOf(o.Time), p.chain.options); block != p.next.block {
			p.checkReads(p.next.block)
			p.next = receipt{block: block}
		}
	}
	var records record.Records
	if p.keys != nil { // the coin's chain has only endings
		var err error
		if records, err = record.Of(o.Method, o.Result); err != nil {
			return err
		}
	}
	id, end := o.ID, ending{slot: o.Slot, place: o.Place, committed: o.Reason.Cause == wire.Committed, receipt: p.next}
	for i := range records {
		if records[i].Tx == nil { // a deposit, which the audit adds up
			records[i].Apply(p.keys.Get, p.set)
			continue
		}
		tx, err := records.Transaction(i, o.Method, o.ID, wire.NewestRules) // no run depends on a leg's nonce
		if err != nil {
			return err
		}
		if p.runAgain(o, &records[i], tx); o.Method == record.MethodTx {
			id, end.receipt.gas, end.receipt.failed = wire.ID(tx.Hash()), records[i].GasUsed, records[i].Failed
		}
		p.next.index++
	}
	p.report.Require(check.AtMostOnce, p.endings[id].slot == 0, "%s has two outcomes on %s", id, p.chain.name)
	p.endings[id] = end
	return nil
}

var transferEvent = contracts.TestTokenABI().Events["Transfer"].ID

func (p *replay) runAgain(o *client.ChainOutcome, r *record.Record, tx *types.Transaction) {
	again, err := p.setting.Replay(r, tx, record.IsLeg(o.Method), machine.Options{})
	same := err == nil && bytes.Equal(codec.Encode(r), codec.Encode(&again.Record)) && r.Block <= p.next.block
	p.report.Require(check.SerialReplay, same, "%s has another effect on %s than in a serial run (error: %v)", o.ID, p.chain.name, err)
	r.Apply(p.keys.Get, p.set)
	p.gas += r.GasUsed
	for _, l := range r.Logs {
		if len(l.Topics) == 3 && l.Topics[0] == transferEvent {
			p.noteHolder(l.Address, common.BytesToAddress(l.Topics[2][:]))
		}
	}
}

// ask returns the number that a contract answers in the replay's present state.
func (p *replay) ask(to common.Address, contract abi.ABI, function string, args ...any) *big.Int {
	free := p.setting
	free.BaseFee = 0
	tx := types.NewTx(&types.DynamicFeeTx{To: &to, Data: pack(contract, function, args...), Gas: setupGas})
	return new(big.Int).SetBytes(must(free.Run(free.Message(tx, common.Address{}), machine.Options{})).ReturnData)
}

// audit adds up the coins and each token, and compares what is wrapped here with what is locked for it elsewhere.
func (p *replay) audit(all []*replay) {
	erc20, name := contracts.TestTokenABI(), p.chain.name
	conserved := func(got, want *big.Int, cases int, what any) {
		p.report.Require(check.ValueConserved, got.Cmp(want) == 0, "on %s, %v adds up to %v and not %v", name, what, got, want)
		p.report.Checked[check.ValueConserved] += cases - 1
	}
	coins, accounts := new(big.Int).Mul(new(big.Int).SetUint64(p.gas), big.NewInt(int64(p.setting.BaseFee))), p.accounts()
	for _, account := range accounts {
		coins.Add(coins, p.setting.State.Balance(account).ToBig())
	}
	conserved(coins.Sub(coins, p.chain.depositedWei()), new(big.Int).Mul(whole(funds), big.NewInt(int64(len(accounts)))), len(accounts), "the coin with its fees")
	for token, holders := range p.holders {
		sum, list := new(big.Int), slices.Collect(maps.Keys(holders))
		balances := make([]*big.Int, len(list))
		onAllCores(len(list), func(i int) { balances[i] = p.ask(token, erc20, "balanceOf", list[i]) })
		for _, balance := range balances {
			sum.Add(sum, balance)
		}
		conserved(sum, p.ask(token, erc20, "totalSupply"), len(holders), token)
	}
	for rank, wrapped := range p.chain.dollars {
		if origin, locked := all[rank], new(big.Int); origin != p {
			for vault := range 256 {
				address := origin.ask(contracts.Bridge, contracts.BridgeABI(), "vault", uint32(p.chain.id), uint8(vault))
				locked.Add(locked, origin.ask(dollar, erc20, "balanceOf", common.BigToAddress(address)))
			}
			conserved(p.ask(wrapped, erc20, "totalSupply"), locked, 256, "the dollar of "+origin.chain.name)
		}
	}
}
