package server

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/evm/server/jsonrpc"
)

const (
	maxFilters = 4096
	filterLife = 5 * time.Minute // after its last use
)

var errNoFilter = errors.New("filter not found")

// filter keeps only its place in the chain, so it costs nothing until it is polled.
type filter struct {
	query *logQuery // nil unless it is of logs
	used  time.Time

	mu      sync.Mutex
	changes func(context.Context) (any, error) // moves the place
}

type filterSet struct {
	mu   sync.Mutex
	byID map[string]*filter
}

func (s *filterSet) add(f *filter) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.byID) == maxFilters {
		maps.DeleteFunc(s.byID, func(_ string, f *filter) bool { return time.Since(f.used) > filterLife })
	}
	if len(s.byID) == maxFilters {
		return "", jsonrpc.Errorf(jsonrpc.CodeLimit, "the server has %d filters already: use eth_getLogs, or a subscription", maxFilters)
	}
	id := jsonrpc.NewID()
	s.byID[id], f.used = f, time.Now()
	return id, nil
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
func (a filtersAPI) NewFilter(q logQuery) (string, error) {
	next, end := max(a.store.head().number()+1, boundOf(q.FromBlock, 0)), boundOf(q.ToBlock, noBlock)
	if boundOf(q.FromBlock, 0) > end {
		return "", errRange
	}
	return a.filters.add(&filter{query: &q, changes: func(ctx context.Context) (any, error) {
		to := min(a.store.head().number(), end)
		if next > to || q.BlockHash != nil {
			return []logView{}, nil
		}
		logs, last, err := a.store.logs(ctx, &q, next, to)
		if err == nil {
			next = last + 1
		}
		return logs, err
	}})
}

func (a filtersAPI) NewBlockFilter() (string, error) {
	const maxHashes = 1 << 14
	next := a.store.head().number() + 1
	return a.filters.add(&filter{changes: func(context.Context) (any, error) {
		hashes := []common.Hash{}
		for last := a.store.head().number(); next <= last && len(hashes) < maxHashes; next++ {
			hashes = append(hashes, a.store.numbered(next).hash)
		}
		return hashes, nil
	}})
}

func (a filtersAPI) NewPendingTransactionFilter() (string, error) {
	news := a.arrivals.follow()
	return a.filters.add(&filter{changes: func(context.Context) (any, error) { return news(), nil }})
}

func (a filtersAPI) UninstallFilter(id string) bool {
	a.filters.mu.Lock()
	defer a.filters.mu.Unlock()
	_, found := a.filters.byID[id]
	delete(a.filters.byID, id)
	return found
}

func (a logsAPI) GetFilterChanges(ctx context.Context, id string) (any, error) {
	f := a.filters.use(id)
	if f == nil {
		return nil, errNoFilter
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changes(ctx)
}

func (a logsAPI) GetFilterLogs(ctx context.Context, id string) ([]logView, error) {
	f := a.filters.use(id)
	if f == nil || f.query == nil {
		return nil, errNoFilter
	}
	return a.GetLogs(ctx, *f.query)
}

// arrivals has the hashes of the last transactions that have entered the pool.
type arrivals struct {
	mu    sync.Mutex
	count int
	ring  [1 << 16]common.Hash
}

func (a *arrivals) add(hash common.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ring[a.count%len(a.ring)] = hash
	a.count++
}

// follow returns a function that gives those since its last call, as far as they are remembered.
func (a *arrivals) follow() func() []common.Hash {
	a.mu.Lock()
	defer a.mu.Unlock()
	next := a.count
	return func() []common.Hash {
		a.mu.Lock()
		defer a.mu.Unlock()
		hashes := []common.Hash{}
		for next = max(next, a.count-len(a.ring)); next < a.count; next++ {
			hashes = append(hashes, a.ring[next%len(a.ring)])
		}
		return hashes
	}
}
