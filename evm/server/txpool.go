package server

import (
	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/server/jsonrpc"
)

func (p *pool) count() int { return int(p.total.Load()) }

// poolAPI lists this server's pool. A transaction is queued if it is behind a gap in nonces, and otherwise pending.
type poolAPI struct{ pool *pool }

func (a poolAPI) each(from common.Address, visit func(part string, t *pooledTx)) {
	s := a.pool.lock(from, false)
	if s == nil {
		return
	}
	defer a.pool.unlock(s)
	for nonce, t := range s.txs {
		if nonce < s.firstMissing(s.mined) {
			visit("pending", t)
		} else {
			visit("queued", t)
		}
	}
}

func (a poolAPI) Status() map[string]quantity {
	counts := map[string]quantity{"pending": 0, "queued": 0}
	for _, from := range a.pool.addresses() {
		a.each(from, func(part string, _ *pooledTx) { counts[part]++ })
	}
	return counts
}

type txsByNonce = map[uint64]*txView

func (a poolAPI) ContentFrom(from common.Address) (map[string]txsByNonce, error) {
	return a.contentFrom(from, new(jsonrpc.MaxAnswerBytes))
}

func (a poolAPI) contentFrom(from common.Address, room *int) (map[string]txsByNonce, error) {
	content := map[string]txsByNonce{"pending": {}, "queued": {}}
	a.each(from, func(part string, t *pooledTx) {
		content[part][t.tx.Nonce()] = viewPending(t.tx, from)
		*room -= int(t.size())
	})
	if *room < 0 {
		return nil, jsonrpc.ErrTooLarge
	}
	return content, nil
}

func (a poolAPI) Content() (any, error) {
	all, room := map[string]map[string]txsByNonce{"pending": {}, "queued": {}}, jsonrpc.MaxAnswerBytes
	for _, from := range a.pool.addresses() {
		content, err := a.contentFrom(from, &room)
		if err != nil {
			return nil, err
		}
		for part, txs := range content {
			if len(txs) > 0 {
				all[part][from.Hex()] = txs
			}
		}
	}
	return all, nil
}
