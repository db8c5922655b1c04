package server

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// subscriptionsAPI has streams that read the store at their subscribers' pace. So nothing piles up for a slow one, and it misses nothing.
type subscriptionsAPI struct {
	chain        *chain
	transactions transactionsAPI
	diskReaders  diskReaders
}

// diskReaders bounds the streams that read the disk, since each holds a copy while it writes. Blocks in memory are shared.
type diskReaders struct {
	bySocket *jsonrpc.Places[any] // so that a slow one takes only one turn
	turns    *jsonrpc.Turns
}

func newDiskReaders() diskReaders {
	return diskReaders{jsonrpc.NewPlaces[any](1), jsonrpc.NewTurns(512, 64)}
}

func (d diskReaders) run(ctx context.Context, work func() error) error {
	return d.bySocket.Run(ctx, jsonrpc.SocketOf(ctx), func() error { return d.turns.Run(ctx, work) })
}

type notifier = func(any) error

func (a subscriptionsAPI) Subscribe(kind string, options *json.RawMessage) (jsonrpc.Stream, error) {
	switch kind {
	case "newHeads":
		return a.eachBlock(func(_ context.Context, b *block, notify notifier) error { return notify(viewHeader(b)) }), nil
	case "logs":
		return withOptions(options, a.logs)
	case "transactionReceipts":
		return withOptions(options, a.receipts)
	case "newPendingTransactions":
		return withOptions(options, a.pending)
	}
	return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "the subscriptions are newHeads, logs, transactionReceipts and newPendingTransactions")
}

func (subscriptionsAPI) Unsubscribe(id string) jsonrpc.EndOfStream { return jsonrpc.EndOfStream(id) }

func withOptions[T any](text *json.RawMessage, begin func(T) (jsonrpc.Stream, error)) (jsonrpc.Stream, error) {
	var options T
	if text != nil {
		if err := json.Unmarshal(*text, &options); err != nil {
			return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 1: %v", err)
		}
	}
	return begin(options)
}

func (a subscriptionsAPI) eachBlock(tell func(context.Context, *block, notifier) error) jsonrpc.Stream {
	next := a.chain.store.head().number() + 1
	return func(ctx context.Context, notify notifier) error {
		for ; ; next++ {
			b, err := a.chain.store.await(ctx, next)
			if err == nil && b.stored {
				err = a.diskReaders.run(ctx, func() error { return tell(ctx, b, notify) })
			} else if err == nil {
				err = tell(ctx, b, notify)
			}
			if err != nil {
				return err
			}
		}
	}
}

func (a subscriptionsAPI) logs(q logQuery) (jsonrpc.Stream, error) {
	return a.eachBlock(func(ctx context.Context, b *block, notify notifier) error {
		if b.number() < boundOf(q.FromBlock, 0) || b.number() > boundOf(q.ToBlock, noBlock) {
			return nil
		}
		return a.chain.store.eachLog(ctx, &q, b.number(), b.number(), func(l logView) error { return notify(l) })
	}), nil
}

func (a subscriptionsAPI) receipts(only struct{ TransactionHashes []common.Hash }) (jsonrpc.Stream, error) {
	const maxHashes = 200
	if len(only.TransactionHashes) > maxHashes {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "a subscription names at most %d transactions", maxHashes)
	}
	return a.eachBlock(func(_ context.Context, b *block, notify notifier) error {
		const perNotice, noticeBytes = 64, 1 << 20
		var mined []*minedTx
		size := 0
		for m := range a.chain.store.transactions(b) {
			if len(only.TransactionHashes) > 0 && !slices.Contains(only.TransactionHashes, m.tx.Hash()) {
				continue
			}
			more := len(m.record.Tx) + m.receiptSize()
			if len(mined) == perNotice || (len(mined) > 0 && size+more > noticeBytes) {
				if err := notify(a.receiptsOf(mined)); err != nil {
					return err
				}
				mined, size = nil, 0
			}
			mined, size = append(mined, m), size+more
		}
		if len(mined) == 0 {
			return nil
		}
		return notify(a.receiptsOf(mined))
	}), nil
}

func (a subscriptionsAPI) receiptsOf(mined []*minedTx) jsonrpc.Result {
	return func() (any, error) {
		receipts := make([]*receiptView, len(mined))
		for i, m := range mined {
			receipts[i] = a.chain.viewReceipt(m)
		}
		return receipts, nil
	}
}

func (a subscriptionsAPI) pending(full bool) (jsonrpc.Stream, error) {
	const pace, atOnce = 50 * time.Millisecond, 64
	next := a.transactions.arrivals.next()
	return func(ctx context.Context, notify notifier) (err error) {
		for err == nil && ctx.Err() == nil {
			var news []common.Hash
			if news, next = a.transactions.arrivals.from(next, atOnce); len(news) == 0 {
				time.Sleep(pace)
			}
			for _, hash := range news {
				if err != nil {
					break
				} else if !full {
					err = notify(hash)
				} else if view := a.transactions.GetTransactionByHash(hash); view != nil {
					err = notify(view)
				}
			}
		}
		return err
	}, nil
}
