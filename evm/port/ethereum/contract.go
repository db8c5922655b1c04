package ethereum

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"harborline.example/harborline/evm/port"
)

// Contract is a port's contract, as one Ethereum node shows it.
type Contract struct {
	Node    *ethclient.Client
	Address port.Address
}

// Send calls the contract, as Transact does.
func (c *Contract) Send(ctx context.Context, key *ecdsa.PrivateKey, method string, args ...any) error {
	_, err := c.send(ctx, key, method, args...)
	return err
}

func (c *Contract) send(ctx context.Context, key *ecdsa.PrivateKey, method string, args ...any) (receipt *types.Receipt, _ error) {
	data, err := ABI.Pack(method, args...)
	if err == nil {
		receipt, err = Transact(ctx, c.Node, key, new(common.Address(c.Address)), data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", method, err)
	}
	return receipt, nil
}

// Payment is what one transaction has paid.
type Payment struct {
	Token  port.Address `json:"token"`
	To     port.Address `json:"to"`
	Amount uint64       `json:"amount"`
	// Left waits for the daily cap.
	Left uint64 `json:"left,omitempty"`
}

// Pay claims a withdrawal or an exit.
func (c *Contract) Pay(ctx context.Context, key *ecdsa.PrivateKey, leaf Leaf, isExit bool, proof []common.Hash) (Payment, error) {
	if isExit {
		return c.pay(ctx, key, "exit", leaf, proof)
	}
	return c.pay(ctx, key, "claim", leaf, proof)
}

// Refund returns a deposit once the contract is closed.
func (c *Contract) Refund(ctx context.Context, key *ecdsa.PrivateKey, number uint64, e port.Entry) (Payment, error) {
	return c.pay(ctx, key, "refund", number, entryOf(e))
}

// pay goes by the transaction's own log, since the node that answers next may not have its block yet.
func (c *Contract) pay(ctx context.Context, key *ecdsa.PrivateKey, method string, args ...any) (Payment, error) {
	receipt, err := c.send(ctx, key, method, args...)
	if err != nil {
		return Payment{}, err
	}
	event := ABI.Events["Paid"]
	for _, log := range receipt.Logs {
		if log.Address != common.Address(c.Address) || len(log.Topics) != 3 || log.Topics[0] != event.ID {
			continue
		} else if fields, err := event.Inputs.Unpack(log.Data); err == nil {
			token, to := port.Address(fields[0].(common.Address)), port.Address(common.BytesToAddress(log.Topics[2][:]))
			return Payment{token, to, fields[1].(*big.Int).Uint64(), fields[2].(*big.Int).Uint64()}, nil
		}
	}
	return Payment{}, fmt.Errorf("the receipt of %s shows no payment", receipt.TxHash)
}

// CheckFunds fails unless a key could pay for so much gas at what Transact would offer first.
func (c *Contract) CheckFunds(ctx context.Context, key *ecdsa.PrivateKey, gas uint64) error {
	m, err := askMarket(ctx, c.Node, common.Address(AddressOf(key)))
	if err == nil && m.balance.Cmp(new(big.Int).Mul(m.first(), new(big.Int).SetUint64(gas))) < 0 {
		return fmt.Errorf("the key %s has too little ether for %d gas: send it some", AddressOf(key), gas)
	}
	return err
}

// Try returns a call's bytes, if it would succeed from a key.
func (v *View) Try(key *ecdsa.PrivateKey, method string, args ...any) ([]byte, error) {
	data := must(ABI.Pack(method, args...))
	if _, err := v.run(goethereum.CallMsg{From: common.Address(AddressOf(key)), Data: data}); err != nil {
		return nil, fmt.Errorf("%s: %w", method, explain(err))
	}
	return data, nil
}

// explain names the contract's own errors.
func explain(err error) error {
	data, _ := ethclient.RevertErrorData(err)
	if len(data) < 4 {
		return err
	}
	known, unknown := ABI.ErrorByID([4]byte(data))
	if unknown != nil {
		return err
	}
	values, _ := known.Inputs.Unpack(data[4:]) // its name says enough
	return refusal{known, values, err}
}

type refusal struct {
	kind   *abi.Error
	values []any
	answer error
}

func (r refusal) Error() string {
	return fmt.Sprintf("the contract refuses: %s%v", r.kind.Name, r.values)
}

func (r refusal) Unwrap() error { return r.answer }
