package server

import (
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

type accountNonce struct {
	account common.Address
	nonce   uint64
}

// authorityOf returns who has signed an authorization, if that counts on a chain.
func authorityOf(a types.SetCodeAuthorization, chainID *big.Int) (_ common.Address, valid bool) {
	if !a.ChainID.IsZero() && a.ChainID.CmpBig(chainID) != 0 {
		return common.Address{}, false
	}
	authority, err := a.Authority()
	return authority, err == nil
}

// authorizedBy lists the nonces that a transaction's authorizations use, by the rules of EIP-7702: its sender's, and others'.
func authorizedBy(tx *types.Transaction, from common.Address) (own []uint64, others []accountNonce) {
	for _, a := range tx.SetCodeAuthorizations() {
		switch authority, valid := authorityOf(a, tx.ChainId()); {
		case !valid:
		case authority != from:
			others = append(others, accountNonce{authority, a.Nonce})
		case a.Nonce == tx.Nonce()+1+uint64(len(own)):
			own = append(own, a.Nonce)
		}
	}
	return own, others
}

func (s *sender) countAuthorized(t *pooledTx, more int) {
	for _, nonce := range t.authorized {
		s.authorized = counted(s.authorized, nonce, more)
	}
}

func counted[K comparable](counts map[K]int, key K, more int) map[K]int {
	if counts == nil {
		counts = map[K]int{}
	}
	if counts[key] += more; counts[key] == 0 {
		delete(counts, key)
	}
	return counts
}

// relayedNonces are those that other senders' transactions are about to use. One behind a gap reserves none, since its sender could
// then keep an account from voiding its authorization.
type relayedNonces struct {
	mu     sync.RWMutex
	counts map[accountNonce]int
}

// set needs the lock of the transaction's sender.
func (r *relayedNonces) set(t *pooledTx, reserves bool) {
	if len(t.relayed) == 0 || t.reserves == reserves {
		return
	}
	more := -1
	if t.reserves = reserves; reserves {
		more = 1
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, used := range t.relayed {
		r.counts = counted(r.counts, used, more)
	}
}

func (r *relayedNonces) has(account common.Address, nonce uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.counts[accountNonce{account, nonce}] > 0
}
