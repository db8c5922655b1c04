package server

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/server/jsonrpc"
)

const (
	maxQueryTerms = 1024
	// maxLogsBytes is room for some 13,000 transfers. One block's logs may be more, since no query could split them.
	maxLogsBytes = jsonrpc.UsualAnswerBytes - 1<<10
	// bytesPerLog is no less than the JSON of any log without data.
	bytesPerLog = 720
)

// logQuery chooses logs.
type logQuery struct{ filters.FilterCriteria }

func (q *logQuery) UnmarshalJSON(text []byte) error {
	err := q.FilterCriteria.UnmarshalJSON(text)
	if len(q.Addresses)+len(slices.Concat(q.Topics...)) > maxQueryTerms {
		return fmt.Errorf("a filter has at most %d addresses and topics", maxQueryTerms)
	}
	return err
}

func (q *logQuery) matches(l *types.Log) bool {
	if len(q.Topics) > len(l.Topics) || (len(q.Addresses) > 0 && !slices.Contains(q.Addresses, l.Address)) {
		return false
	}
	for i, wanted := range q.Topics {
		if len(wanted) > 0 && !slices.Contains(wanted, l.Topics[i]) {
			return false
		}
	}
	return true
}

func (q *logQuery) conditions() []condition {
	all := make([]condition, 1+len(q.Topics))
	for _, address := range q.Addresses {
		all[0] = append(all[0], termCursor{term: termOf(0, address[:])})
	}
	for i, topics := range q.Topics {
		for _, topic := range topics {
			all[1+i] = append(all[1+i], termCursor{term: termOf(1+i, topic[:])})
		}
	}
	return slices.DeleteFunc(all, func(c condition) bool { return c == nil })
}

// boundOf gives one end of a query's range, or newest if that is left out or is a tag for the newest block.
func boundOf(bound *big.Int, newest uint64) uint64 {
	if bound == nil {
		return newest
	}
	return numberOf(rpc.BlockNumber(bound.Int64()), newest)
}

// eachLog visits a query's logs in a range of blocks that the chain has, in order.
func (s *store) eachLog(ctx context.Context, q *logQuery, from, to uint64, visit func(logView) error) error {
	visitTx := func(m *minedTx) (err error) {
		for i, l := range m.record.Logs {
			if err == nil && q.matches(l) {
				err = visit(viewLog(m, i))
			}
		}
		return err
	}
	if end := min(s.inMemory()[0].number(), to+1); from < end {
		if conditions := q.conditions(); len(conditions) > 0 {
			if err := s.disk.candidates(ctx, conditions, from, end, visitTx); err != nil {
				return err
			}
			from = end
		}
	}
	for ; from <= to && ctx.Err() == nil; from++ {
		for m := range s.transactions(s.numbered(from)) {
			if err := visitTx(m); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// logs returns those of as many whole blocks as an answer has room for, and the last of those blocks. That is one block with logs at least.
func (s *store) logs(ctx context.Context, q *logQuery, from, to uint64) (answer any, last uint64, err error) {
	logs, size := []logView{}, 0
	err = s.eachLog(ctx, q, from, to, func(l logView) error {
		if logs, size = append(logs, l), size+logSize(l.Data); size > maxLogsBytes {
			return jsonrpc.ErrTooLarge
		}
		return nil
	})
	if !errors.Is(err, jsonrpc.ErrTooLarge) {
		return logs, to, err
	}
	cut := logs[len(logs)-1].BlockNumber
	if whole := slices.IndexFunc(logs, func(l logView) bool { return l.BlockNumber == cut }); whole > 0 {
		return logs[:whole], uint64(cut) - 1, nil
	}
	last = to
	if err = s.eachLog(ctx, q, uint64(cut)+1, to, func(l logView) error {
		last = uint64(l.BlockNumber) - 1
		return jsonrpc.ErrTooLarge
	}); last < to {
		err = nil
	}
	return viewInPages(s, s.numbered(uint64(cut)), func(m *minedTx) (matching []logView) {
		for i, l := range m.record.Logs {
			if q.matches(l) {
				matching = append(matching, viewLog(m, i))
			}
		}
		return matching
	}), last, err
}

// logsFrom returns as many as one poll gives, and the place after them. It ends within a block only if that is its first, since
// a client whose filter is lost goes on with the block after its last log.
func (s *store) logsFrom(ctx context.Context, q *logQuery, from filterPlace, to uint64) ([]logView, filterPlace, error) {
	logs, room, next := []logView{}, jsonrpc.RoomOf(ctx), filterPlace{number: to + 1}
	err := s.eachLog(ctx, q, from.number, to, func(l logView) error {
		at := filterPlace{uint64(l.BlockNumber), uint64(l.LogIndex)}
		if at.number == from.number && at.log < from.log {
			return nil
		} else if room -= logSize(l.Data); room < 0 && len(logs) > 0 {
			next = at
			return jsonrpc.ErrTooLarge
		}
		logs = append(logs, l)
		return nil
	})
	if errors.Is(err, jsonrpc.ErrTooLarge) {
		err = nil
	}
	if whole := slices.IndexFunc(logs, func(l logView) bool { return uint64(l.BlockNumber) == next.number }); whole > 0 {
		logs, next.log = logs[:whole], 0
	}
	return logs, next, err
}

// logSize is no less than that of the JSON of a log with this data.
func logSize(data []byte) int { return bytesPerLog + 2*len(data) }

var (
	errRange        = jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid block range params")
	errBeyondHead   = jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "block range extends beyond current head block")
	errUnknownBlock = errors.New("unknown block")
)

// logsAPI has the methods that search logs.
type logsAPI struct {
	chain   *chain
	filters *filterSet
}

func (a logsAPI) GetLogs(ctx context.Context, q logQuery) (any, error) {
	s := a.chain.store
	newest := s.head().number()
	from, to := boundOf(q.FromBlock, newest), boundOf(q.ToBlock, newest)
	switch {
	case q.BlockHash != nil:
		b := s.hashed(*q.BlockHash)
		if b == nil {
			return nil, errUnknownBlock
		}
		from, to = b.number(), b.number()
	case max(from, to) > newest: // an answer would tell an indexer that those blocks have no logs
		return nil, errBeyondHead
	case from > to:
		return nil, errRange
	}
	logs, last, err := s.logs(ctx, &q, from, to)
	if last < to { // indexers look for these words
		return nil, jsonrpc.Errorf(jsonrpc.CodeLimit, "Log response size exceeded: this block range should work: [%#x, %#x]", from, last)
	}
	return logs, err
}
