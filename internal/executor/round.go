package executor

import (
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// queryPatience is many times what a query takes that uses up its fuel. One that loops stops the chain for at most
// twice as long.
const queryPatience = 100 * time.Millisecond

// round is the Works that run queries while the state stands still.
//
// Fuel does not end a loop that leaves the state alone, and Go cannot end a goroutine. So a Work whose query does not
// return is cut off from the state and left to itself. Until it returns, queries of that name are refused, which
// bounds how many such Works there can be.
type round struct {
	running  []*queryWork
	watchdog node.Timer
	overdue  map[string]int // Works that were cut off, by the name of their query
}

// queryWork is a resolve.State for its own queries.
type queryWork struct {
	queries []query
	watched int // started, when the watchdog last looked
	culprit string
	ran     int // queries, once the Work has returned

	mu      sync.Mutex // the only lock of a core: an event can wait for it for one Get
	started int        // queries
	cutOff  bool
}

// Get implements resolve.State.
func (w *queryWork) Get(key string) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cutOff {
		return nil
	}
	return w.queries[w.started-1].source.Get(key)
}

func (w *queryWork) startNext() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started++
	return !w.cutOff
}

// cutOffIfStuck does so if the Work is in the same query as at the last call.
func (w *queryWork) cutOffIfStuck() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cutOff = w.started > 0 && w.started == w.watched; w.cutOff {
		w.culprit = w.queries[w.started-1].asked.Question.Query
	}
	w.watched = w.started
	return w.cutOff
}

// run is the Work. Reads of one slot often repeat a question, and then share its answer.
func (w *queryWork) run() {
	for size := 0; w.ran < len(w.queries) && size < workAnswerBytes && w.startNext(); w.ran++ {
		q, r := &w.queries[w.ran], &w.queries[w.ran].Reading
		if q.Status != wire.ReadServed {
			continue
		}
		r.Question = q.asked.Question.Digest()
		same := slices.IndexFunc(w.queries[:w.ran], func(other query) bool {
			return other.Reading.Question == r.Question && other.Reading.Slot == r.Slot &&
				other.Reading.Time == r.Time && other.Reading.Provisional == r.Provisional
		})
		if same >= 0 {
			*r = w.queries[same].Reading
		} else {
			r.Result, r.Reason = resolve.Query(q.rules, w, r.Time, q.asked.Question)
		}
		size += len(r.Result)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started = 0 // so that a late event is not taken for a loop
}

// left returns the reads that the Work did not get to.
func (w *queryWork) left() (reads []waitingRead) {
	for i := w.ran; i < len(w.queries); i++ {
		reads = append(reads, w.queries[i].asked)
	}
	return reads
}

func (e *executor) startRound(queries []query) {
	r := &e.reads.round
	for share := range slices.Chunk(queries, max((len(queries)+roundWorks-1)/roundWorks, leastReads)) {
		w := &queryWork{queries: share}
		r.running = append(r.running, w)
		e.Work(w.run, func() {
			if w.cutOff {
				r.overdue[w.culprit]--
				e.metrics.overdueQueries.Dec()
				return
			}
			r.running = slices.DeleteFunc(r.running, func(other *queryWork) bool { return other == w })
			e.reads.add(w.left())
			e.finishQueries(share[:w.ran])
		})
	}
	if r.watchdog == nil {
		r.watchdog = e.After(queryPatience, e.watchRound)
	}
}

func (e *executor) watchRound() {
	r := &e.reads.round
	var refused []reply
	r.running = slices.DeleteFunc(r.running, func(w *queryWork) bool {
		if !w.cutOffIfStuck() {
			return false
		}
		e.Log.Warn("a query has not returned, so those of its name are refused until it does", "query", w.culprit)
		r.overdue[w.culprit]++
		e.metrics.overdueQueries.Inc()
		for i := range w.queries {
			q := &w.queries[i]
			refused = append(refused,
				reply{Answer: wire.Answer{Request: q.Request, Status: wire.ReadBusy}, gateway: q.gateway})
		}
		return true
	})
	if r.watchdog = nil; len(r.running) > 0 {
		r.watchdog = e.After(queryPatience, e.watchRound)
	}
	if len(refused) > 0 {
		e.sendReplies(refused)
	}
}
