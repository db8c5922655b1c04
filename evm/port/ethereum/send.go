package ethereum

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"harborline.example/harborline/evm/port"
)

// A transaction that no block has taken within raiseAfter is replaced by one that pays more, since a veto has only an hour.
const raiseAfter, receiptPause = 45 * time.Second, 100 * time.Millisecond

// AddressOf returns a key's.
func AddressOf(key *ecdsa.PrivateKey) port.Address {
	return port.Address(crypto.PubkeyToAddress(key.PublicKey))
}

// Sign returns the signature of a digest, in the form that wallets give.
func Sign(key *ecdsa.PrivateKey, digest common.Hash) []byte {
	signature := must(crypto.Sign(digest[:], key))
	signature[crypto.RecoveryIDOffset] += 27
	return signature
}

// Signer is the reverse of Sign. It fails for any signature that the contract would refuse.
func Signer(digest common.Hash, signature []byte) (port.Address, bool) {
	if len(signature) != crypto.SignatureLength {
		return port.Address{}, false
	}
	signature = slices.Clone(signature)
	signature[crypto.RecoveryIDOffset] -= 27
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
	key, err := crypto.SigToPub(digest[:], signature)
	if err != nil || !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], r, s, true) {
		return port.Address{}, false
	}
	return port.Address(crypto.PubkeyToAddress(*key)), true
}

// Send calls the contract, and waits until a block has the transaction. Nothing else may use the key meanwhile.
func (c *Contract) Send(ctx context.Context, key *ecdsa.PrivateKey, method string, args ...any) error {
	data, err := ABI.Pack(method, args...)
	if err == nil {
		_, err = Transact(ctx, c.Node, key, new(common.Address(c.Address)), data)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

// Refund returns a deposit once the contract is closed.
func (c *Contract) Refund(ctx context.Context, key *ecdsa.PrivateKey, number uint64, e port.Entry) error {
	return c.Send(ctx, key, "refund", number, entryOf(e))
}

// Transact sends any transaction, and waits for its success. Without an address it creates a contract. It takes the key's first
// free nonce in a block, so it replaces what an earlier process has left waiting.
func Transact(ctx context.Context, node *ethclient.Client, key *ecdsa.PrivateKey, to *common.Address, data []byte) (*types.Receipt, error) {
	from := common.Address(AddressOf(key))
	gas, err := node.EstimateGas(ctx, goethereum.CallMsg{From: from, To: to, Data: data})
	if err != nil {
		return nil, explain(err)
	}
	id, idErr := node.ChainID(ctx)
	nonce, nonceErr := node.NonceAt(ctx, from, nil)
	if err := errors.Join(idErr, nonceErr); err != nil {
		return nil, err
	}
	tx := &types.DynamicFeeTx{ChainID: id, Nonce: nonce, Gas: gas + gas/4, To: to, Data: data, GasTipCap: new(big.Int), GasFeeCap: new(big.Int)}
	for sent := []common.Hash(nil); ; {
		if err := raiseFees(ctx, node, tx); err != nil {
			return nil, err
		}
		signed := types.MustSignNewTx(key, types.LatestSignerForChainID(id), tx)
		refusal := node.SendTransaction(ctx, signed)
		sent = append(sent, signed.Hash())
		if refusal != nil && len(sent) == 1 && !strings.Contains(refusal.Error(), "underpriced") {
			return nil, fmt.Errorf("sending from %s: %w", from, refusal)
		}
		if receipt, err := await(ctx, node, from, nonce, sent); receipt != nil || err != nil {
			return receipt, err
		}
	}
}

// raiseFees offers what the node suggests, and at least the eighth more that lets a transaction replace another.
func raiseFees(ctx context.Context, node *ethclient.Client, tx *types.DynamicFeeTx) error {
	tip, tipErr := node.SuggestGasTipCap(ctx)
	price, priceErr := node.SuggestGasPrice(ctx)
	if err := errors.Join(tipErr, priceErr); err != nil {
		return err
	}
	atLeast := func(old, wanted *big.Int) *big.Int {
		return slices.MaxFunc([]*big.Int{wanted, new(big.Int).Add(old, new(big.Int).Rsh(old, 3))}, (*big.Int).Cmp)
	}
	tx.GasTipCap, tx.GasFeeCap = atLeast(tx.GasTipCap, tip), atLeast(tx.GasFeeCap, price.Add(price.Lsh(price, 1), tip))
	return nil
}

// await returns nothing if the nonce is still free after raiseAfter.
func await(ctx context.Context, node *ethclient.Client, from common.Address, nonce uint64, sent []common.Hash) (*types.Receipt, error) {
	for until := time.Now().Add(raiseAfter); ; time.Sleep(receiptPause) {
		next, err := node.NonceAt(ctx, from, nil)
		if err != nil {
			return nil, err
		}
		for i := 0; next > nonce && i < len(sent); i++ {
			if receipt, _ := node.TransactionReceipt(ctx, sent[i]); receipt != nil && receipt.Status == types.ReceiptStatusSuccessful {
				return receipt, nil
			} else if receipt != nil {
				return nil, fmt.Errorf("the transaction %s has reverted", receipt.TxHash)
			}
		}
		if time.Now().After(until) && next > nonce {
			return nil, fmt.Errorf("another transaction of %s has taken its place", from)
		} else if time.Now().After(until) {
			return nil, nil
		}
	}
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
	return fmt.Errorf("the contract refuses: %s%v", known.Name, values)
}

// Try returns a call's bytes, if it would succeed from a key.
func (v *View) Try(key *ecdsa.PrivateKey, method string, args ...any) ([]byte, error) {
	if v.Err != nil {
		return nil, v.Err
	}
	call := goethereum.CallMsg{From: common.Address(AddressOf(key)), To: new(common.Address(v.Address)), Data: must(ABI.Pack(method, args...))}
	if _, err := v.Node.CallContract(v.ctx, call, v.Block.Number); err != nil {
		return nil, fmt.Errorf("%s: %w", method, explain(err))
	}
	return call.Data, nil
}
