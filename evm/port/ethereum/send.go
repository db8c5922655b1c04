package ethereum

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"time"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// A transaction that no block has taken within raiseAfter is replaced by one that pays more, since a veto has only an hour.
	raiseAfter = 45 * time.Second
	// The pauses between two looks for it grow, since providers limit their rate.
	firstLook, longestLook = 50 * time.Millisecond, 2 * time.Second
	// Past highestTip, fees rise only to keep up with what the node suggests. Otherwise a node that stands still would cost a key all its ether.
	highestTip = 200 * params.GWei
	// highestFee is the most that go-ethereum passes on for one transaction.
	highestFee = params.Ether
)

// Transact sends any transaction, and waits for its success. Without an address it creates a contract. It takes the key's first
// free nonce in a block, so it replaces what an earlier process has left waiting. Nothing else may use the key meanwhile.
//
// Once the transaction may be out, no failure of the node ends the wait: only ctx does, a block that has used the nonce, or the
// loss of an earlier transaction of the key, which no block can pass over.
func Transact(ctx context.Context, node *ethclient.Client, key *ecdsa.PrivateKey, to *common.Address, data []byte) (*types.Receipt, error) {
	s := &sending{node: node, key: key, from: common.Address(AddressOf(key))}
	if err := s.begin(ctx, to, data); err != nil {
		return nil, err
	}
	for {
		refusal := s.offer(ctx)
		if len(s.sent) == 0 {
			return nil, fmt.Errorf("sending from %s: %w", s.from, refusal)
		} else if receipt, err := s.await(ctx); receipt != nil || err != nil {
			return receipt, err
		}
		slog.Warn("no block has taken a transaction yet", "hash", s.sent[len(s.sent)-1], "tip_wei", s.tx.GasTipCap, "refusal", refusal)
	}
}

// sending is one transaction on its way into a block.
type sending struct {
	node *ethclient.Client
	key  *ecdsa.PrivateKey
	from common.Address
	tx   types.DynamicFeeTx
	sent []common.Hash // the forms of it that may be out
	// gapSince is when the node began to lack an earlier transaction of the key, or zero.
	gapSince time.Time
}

func (s *sending) begin(ctx context.Context, to *common.Address, data []byte) (err error) {
	s.tx = types.DynamicFeeTx{To: to, Data: data, GasTipCap: new(big.Int), GasFeeCap: new(big.Int)}
	gas, err := Ask(ctx, func(ctx context.Context) (uint64, error) {
		return s.node.EstimateGas(ctx, goethereum.CallMsg{From: s.from, To: to, Data: data})
	})
	if s.tx.Gas = gas + gas/4; err != nil {
		return explain(err)
	} else if s.tx.ChainID, err = Ask(ctx, s.node.ChainID); err != nil {
		return err
	}
	s.tx.Nonce, err = Ask(ctx, s.nextNonce)
	return err
}

func (s *sending) nextNonce(ctx context.Context) (uint64, error) {
	return s.node.NonceAt(ctx, s.from, nil)
}

// offer sends the transaction with higher fees. It outbids at once what waits with the same nonce, so a restart loses no raise.
func (s *sending) offer(ctx context.Context) error {
	m, err := askMarket(ctx, s.node, s.from)
	if err != nil {
		return err
	} else if len(s.sent) == 0 && m.most(s.tx.Gas).Cmp(m.price) < 0 {
		return fmt.Errorf("%d gas at %d wei cost more than the key's %d wei, or than the limit of one ether", s.tx.Gas, m.price, m.balance)
	}
	for m.raise(&s.tx); ; {
		signed := types.MustSignNewTx(s.key, types.LatestSignerForChainID(s.tx.ChainID), &s.tx)
		mayBeOut := false
		_, refusal := Ask(ctx, func(ctx context.Context) (_ struct{}, err error) {
			err = s.node.SendTransaction(ctx, signed)
			// Only the node's own answer is a refusal, and some are what it says of a transaction that it has taken before.
			_, answered := errors.AsType[rpc.Error](err)
			known := says(err, "already", "known transaction", "nonce too low", "oldnonce")
			if mayBeOut = mayBeOut || !answered || known; known || isOutbid(err) {
				return struct{}{}, final{err}
			}
			return struct{}{}, err
		})
		if mayBeOut && !slices.Contains(s.sent, signed.Hash()) {
			s.sent = append(s.sent, signed.Hash())
		}
		if !isOutbid(refusal) || !m.raise(&s.tx) {
			return refusal
		}
	}
}

func isOutbid(err error) bool { return says(err, "underpriced", "replacementnotallowed") }

// market is what gas costs, and what a key has. All is in wei.
type market struct{ tip, price, balance *big.Int }

func askMarket(ctx context.Context, node *ethclient.Client, from common.Address) (m market, err error) {
	if m.tip, err = Ask(ctx, node.SuggestGasTipCap); err != nil {
		return m, err
	} else if m.price, err = Ask(ctx, node.SuggestGasPrice); err != nil {
		return m, err
	}
	m.balance, err = Ask(ctx, func(ctx context.Context) (*big.Int, error) { return node.BalanceAt(ctx, from, nil) })
	return m, err
}

// first is the price of gas that a new transaction allows, with room for the base fee to rise.
func (m market) first() *big.Int { return new(big.Int).Add(new(big.Int).Lsh(m.price, 1), m.tip) }

// most is the highest price of gas that a node takes from this key.
func (m market) most(gas uint64) *big.Int {
	return new(big.Int).Div(lower(m.balance, big.NewInt(highestFee)), new(big.Int).SetUint64(gas))
}

// raise offers what the node suggests, and at least the eighth more that lets a transaction replace another. It reports whether it could.
func (m market) raise(tx *types.DynamicFeeTx) bool {
	if tx.GasTipCap.Cmp(higher(m.tip, big.NewInt(highestTip))) >= 0 && tx.GasFeeCap.Cmp(m.price) >= 0 {
		return false
	}
	more := func(old *big.Int) *big.Int {
		return new(big.Int).Add(old, higher(new(big.Int).Rsh(old, 3), common.Big1))
	}
	feeCap := lower(higher(more(tx.GasFeeCap), m.first()), m.most(tx.Gas))
	if feeCap.Cmp(tx.GasFeeCap) <= 0 {
		return false
	}
	tx.GasTipCap, tx.GasFeeCap = lower(higher(more(tx.GasTipCap), m.tip), feeCap), feeCap
	return true
}

func lower(a, b *big.Int) *big.Int  { return slices.MinFunc([]*big.Int{a, b}, (*big.Int).Cmp) }
func higher(a, b *big.Int) *big.Int { return slices.MaxFunc([]*big.Int{a, b}, (*big.Int).Cmp) }

// await returns nothing if the transaction's fate is still unknown after raiseAfter. A node may show the nonce as used before it has
// the receipt, so it must deny every receipt for that long before the transaction counts as replaced.
func (s *sending) await(ctx context.Context) (*types.Receipt, error) {
	since, used := time.Now(), false
	for pause := firstLook; ; pause = min(2*pause, longestLook) {
		next, err := askOnce(ctx, s.nextNonce)
		if err == nil && s.isStranded(next) {
			return nil, fmt.Errorf("the chain has lost an earlier transaction of %s, without which no block takes %s", s.from, s.sent[len(s.sent)-1])
		} else if err == nil && next > s.tx.Nonce {
			if !used {
				since, used = time.Now(), true
			}
			switch receipt, err := s.receipt(ctx); {
			case receipt != nil && receipt.Status == types.ReceiptStatusSuccessful:
				return receipt, nil
			case receipt != nil:
				return nil, fmt.Errorf("the transaction %s has reverted", receipt.TxHash)
			case err == nil && time.Since(since) >= raiseAfter:
				return nil, fmt.Errorf("another transaction of %s has taken the place of %s", s.from, s.sent[len(s.sent)-1])
			}
		}
		if time.Since(since) >= raiseAfter+2*longestLook || (!used && time.Since(since) >= raiseAfter) {
			return nil, nil
		} else if !outlasts(ctx, pause) {
			return nil, fmt.Errorf("a block may still take the transaction, as one of %v: %w", s.sent, ctx.Err())
		}
	}
}

// isStranded reports whether a reorganization has left a gap before the nonce. It allows for a node that lags, or mines the lost one again.
func (s *sending) isStranded(next uint64) bool {
	if next >= s.tx.Nonce {
		s.gapSince = time.Time{}
		return false
	} else if s.gapSince.IsZero() {
		s.gapSince = time.Now()
	}
	return time.Since(s.gapSince) >= raiseAfter
}

// receipt returns nothing if the node has denied each of those that were sent.
func (s *sending) receipt(ctx context.Context) (_ *types.Receipt, failure error) {
	for _, hash := range slices.Backward(s.sent) {
		receipt, err := askOnce(ctx, func(ctx context.Context) (*types.Receipt, error) { return s.node.TransactionReceipt(ctx, hash) })
		if err == nil {
			return receipt, nil
		} else if !errors.Is(err, goethereum.NotFound) {
			failure = err
		}
	}
	return nil, failure
}
