package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// Bundles that mix Go and EVM legs move the native coin from and to a payments chain, which follows the EVM chains. Each account
// starts with coinFunds there. The operator deposits coinFloat on each EVM chain, since the bank lets no more return than was sent.
const (
	coinFunds, coinFloat = 1e13, 1e11
	weiPerUnit           = 1e9
)

func (r *run) hasCoin() bool        { return r.workload.Traffic.CoinShare > 0 }
func (r *run) coinID() wire.ChainID { return r.chains[len(r.chains)-1].id + 1 }

func (r *run) coinChain() layout.Chain {
	g := bank.Genesis{Balance: coinFunds}
	for _, address := range r.accounts() {
		g.Accounts = append(g.Accounts, client.EthereumSigner(address))
	}
	return layout.Chain{Name: workload.CoinChain, App: payments.Name, AppVersion: 1, Genesis: must(g.Encode())}
}

// coinDraft moves units to an EVM chain, or from it if they are negative, and then makes calls there.
func (r *run) coinDraft(c *chain, user common.Address, units int64, calls ...record.Call) client.Draft {
	signer, amount := client.EthereumSigner(user), uint64(max(units, -units))
	remittance := []bank.Remittance{{Chain: c.id, Amount: amount}}
	ofGo := client.Leg{Chain: workload.CoinChain, Method: bank.CallSend, Args: bank.Flow{Send: remittance}, Signer: signer}
	message := client.Message{From: workload.CoinChain, To: c.name, Data: bank.Message(0, 0, bank.Payment{To: signer, Amount: amount}).Data}
	ofEVM := record.Leg{Deposit: units > 0, Calls: calls}
	if units < 0 {
		ofGo.Method, ofGo.Args, message.From, message.To = bank.CallReceive, bank.Flow{Receive: remittance}, message.To, message.From
		ofEVM.Calls = append(ofEVM.Calls, record.Call{
			To: contracts.System, Data: pack(contracts.SystemABI(), "sendCoin", common.Hash(signer), ""), Gas: transferGas,
			Value: uint256.NewInt(amount * weiPerUnit),
		})
	}
	return client.Draft{
		Legs: []client.Leg{{Chain: c.name, Method: record.MethodCalls, Args: ofEVM, Signer: signer}, ofGo}, Messages: []client.Message{message},
	}
}

func (r *run) coinBundle(p *traffic.EVMPlan) *client.Submission {
	amount := whole(p.Amount)
	if p.Failing == 0 {
		amount = common.MaxHash.Big()
	}
	return must(client.Build(r.client.Network(), r.coinDraft(r.chains[p.Chains[0]], r.users[p.User], p.Coins, transfer(r.users[p.Payee], amount))))
}

func (r *run) floatCoins(ctx context.Context) error {
	for _, c := range r.chains {
		if _, err := r.commit(ctx, must(client.Build(r.client.Network(), r.coinDraft(c, r.operator, coinFloat)))); err != nil {
			return fmt.Errorf("depositing coins on %s: %w", c.name, err)
		}
		c.deposited = coinFloat
	}
	return nil
}

// checkCoins holds the balances on the coin's chain to the bundles that it has committed. The EVM chains' audits then do the same.
func (r *run) checkCoins(ctx context.Context, report *check.Report, coin *replay) error {
	deposited := map[int]int64{}
	for row := range r.submissions {
		if p := r.traffic.Plan(uint64(row)); p.Coins != 0 && coin.endings[r.submissions[row].ID].committed {
			deposited[p.User] += p.Coins
			r.chains[p.Chains[0]].deposited += p.Coins
		}
	}
	left := make([]bank.Balance, len(r.users))
	var reads errgroup.Group
	reads.SetLimit(256)
	for user := range deposited {
		reads.Go(func() error {
			holder := bank.Holder{Account: client.EthereumSigner(r.users[user])}
			got, err := r.client.Read(ctx, client.ReadOptions{}, client.Query{Chain: workload.CoinChain, Name: bank.QueryBalance, Args: holder})
			if err != nil {
				return err
			}
			return json.Unmarshal(got.Readings[0].Result, &left[user])
		})
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("reading the coin's balances: %w", err)
	}
	for user, units := range deposited {
		report.Require(check.ValueConserved, int64(left[user].Balance) == coinFunds-units,
			"user %d has deposited %d coins, and has %d left", user, units, left[user].Balance)
	}
	return nil
}

func (c *chain) depositedWei() *big.Int {
	return new(big.Int).Mul(big.NewInt(c.deposited), big.NewInt(weiPerUnit))
}
