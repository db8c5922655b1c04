package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/evm/server/jsonrpc"
)

const (
	maxFilters = 4096
	filterLife = 5 * time.Minute // after its last use
)

var errNoFilter = errors.New("filter not found")

// filter keeps only its place in the chain, so it costs nothing until it is polled.
type filter struct {
	query  *logQuery // nil unless it is of logs
	used   time.Time
	caller jsonrpc.Caller

	// changes gives those from a place on, and the place after them.
	changes func(context.Context, filterPlace) (any, filterPlace, error)

	polling *semaphore.Weighted // is held from a poll's start until its answer has room, or is refused
	next    filterPlace
}

// filterPlace is the number of a block or of an arrival, and the index of a log in that block.
type filterPlace struct{ number, log uint64 }

// poll moves the filter only once its changes are in the answer.
func (f *filter) poll(ctx context.Context) (any, error) {
	if f.polling.Acquire(ctx, 1) != nil {
		return nil, jsonrpc.ErrBusy
	}
	var changes any
	var after filterPlace
	if err := jsonrpc.Guarded(func() (err error) {
		changes, after, err = f.changes(ctx, f.next)
		return err
	}); err != nil {
		f.polling.Release(1)
		return nil, err
	}
	return jsonrpc.Tentative{Value: changes, Settle: func(given bool) {
		if given {
			f.next = after
		}
		f.polling.Release(1)
	}}, nil
}

type filterSet struct {
	mu   sync.Mutex
	byID map[string]*filter
	room *jsonrpc.Budget
}

func newFilterSet() *filterSet {
	return &filterSet{byID: map[string]*filter{}, room: jsonrpc.NewBudget(maxFilters)}
}

func (s *filterSet) add(ctx context.Context, first uint64, f *filter) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.caller = jsonrpc.CallerOf(ctx); !s.room.Take(f.caller, 1) {
		for id, old := range s.byID {
			if time.Since(old.used) > filterLife {
				s.remove(id)
			}
		}
		if !s.room.Take(f.caller, 1) {
			return "", jsonrpc.Errorf(jsonrpc.CodeLimit, "your share of the server's %d filters is in use: use eth_getLogs, or a subscription", maxFilters)
		}
	}
	id := jsonrpc.NewID()
	s.byID[id], f.used, f.next, f.polling = f, time.Now(), filterPlace{number: first}, semaphore.NewWeighted(1)
	return id, nil
}

// remove needs the lock.
func (s *filterSet) remove(id string) bool {
	f, found := s.byID[id]
	if delete(s.byID, id); found {
		s.room.Free(f.caller, 1)
	}
	return found
}

func (s *filterSet) use(id string) *filter {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.byID[id]
	if f != nil {
		f.used = time.Now()
	}
	return f
}

// filtersAPI has the methods that make and end filters.
type filtersAPI struct {
	store    *store
	filters  *filterSet
	arrivals *arrivals
}

// NewFilter gives changes from the next block on. Earlier logs of its range are for GetFilterLogs.
func (a filtersAPI) NewFilter(ctx context.Context, q logQuery) (string, error) {
	first, end := max(a.store.head().number()+1, boundOf(q.FromBlock, 0)), boundOf(q.ToBlock, noBlock)
	if boundOf(q.FromBlock, 0) > end {
		return "", errRange
	}
	return a.filters.add(ctx, first, &filter{query: &q, changes: func(ctx context.Context, next filterPlace) (any, filterPlace, error) {
		to := min(a.store.head().number(), end)
		if next.number > to || q.BlockHash != nil {
			return []logView{}, next, nil
		}
		return a.store.logsFrom(ctx, &q, next, to)
	}})
}

// hashesFor is how many a poll has room for.
func hashesFor(ctx context.Context) int {
	return max(jsonrpc.RoomOf(ctx)/(len(`"0x",`)+2*common.HashLength), 1)
}

func (a filtersAPI) NewBlockFilter(ctx context.Context) (string, error) {
	const maxHashes = 1 << 14
	return a.filters.add(ctx, a.store.head().number()+1, &filter{changes: func(ctx context.Context, next filterPlace) (any, filterPlace, error) {
		hashes, most := []common.Hash{}, min(hashesFor(ctx), maxHashes)
		for last := a.store.head().number(); next.number <= last && len(hashes) < most; next.number++ {
			hashes = append(hashes, a.store.numbered(next.number).hash)
		}
		return hashes, next, nil
	}})
}

func (a filtersAPI) NewPendingTransactionFilter(ctx context.Context) (string, error) {
	return a.filters.add(ctx, a.arrivals.next(), &filter{changes: func(ctx context.Context, next filterPlace) (any, filterPlace, error) {
		hashes, after := a.arrivals.from(next.number, hashesFor(ctx))
		return hashes, filterPlace{number: after}, nil
	}})
}

func (a filtersAPI) UninstallFilter(id string) bool {
	a.filters.mu.Lock()
	defer a.filters.mu.Unlock()
	return a.filters.remove(id)
}

func (a logsAPI) GetFilterChanges(ctx context.Context, id string) (any, error) {
	f := a.filters.use(id)
	if f == nil {
		return nil, errNoFilter
	}
	return f.poll(ctx)
}

func (a logsAPI) GetFilterLogs(ctx context.Context, id string) (any, error) {
	f := a.filters.use(id)
	if f == nil || f.query == nil {
		return nil, errNoFilter
	}
	return a.GetLogs(ctx, *f.query)
}

// arrivals has the hashes of the last transactions that have entered the pool.
type arrivals struct {
	mu    sync.Mutex
	count uint64
	ring  [keptArrivals]common.Hash
}

const keptArrivals = 1 << 16

func (a *arrivals) add(hash common.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ring[a.count%keptArrivals] = hash
	a.count++
}

// next is the number that the next one gets.
func (a *arrivals) next() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.count
}

// from gives those from a number on, as far as they are remembered, and the number after them.
func (a *arrivals) from(first uint64, most int) (hashes []common.Hash, next uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	hashes = []common.Hash{}
	for next = a.count - min(a.count-first, keptArrivals); next < a.count && len(hashes) < most; next++ {
		hashes = append(hashes, a.ring[next%keptArrivals])
	}
	return hashes, next
}
