package cohost_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/query"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/process/cohost"
	"harborline.example/harborline/internal/protocol/wire"
)

var errFault = errors.New("a fault")

// reader is a core that answers reads of an empty state as an executor does. Any other message stops it.
type reader struct {
	node.Config
	query.Replica
	t       *testing.T
	program *app.Application
	service *query.Service
	closed  atomic.Bool
}

func (*reader) Ran() wire.Slot                        { return 1 }
func (*reader) Final() wire.Slot                      { return 1 }
func (*reader) MarkAt(wire.Slot) (history.Mark, bool) { return history.Mark{}, true }
func (*reader) HeldAt(wire.Slot, wire.Time) bool      { return true }
func (*reader) CatchingUp() bool                      { return false }
func (*reader) Readable() bool                        { return true }
func (*reader) Keeps(wire.Slot) bool                  { return true }
func (*reader) Unresolved() bool                      { return false }
func (*reader) Busy() bool                            { return false }
func (*reader) Sign(sig.Hash, *wire.TreeSignature)    {}
func (*reader) Ready() bool                           { return true }
func (r *reader) EndTurn() time.Time                  { return r.service.EndTurn(r.Now()) }
func (r *reader) Close() error                        { r.closed.Store(true); return nil }

func (r *reader) FinalState(wire.Slot) query.State {
	return query.State{Rules: resolve.Config{App: r.program}, Store: r}
}

func (r *reader) Read(string) ([]byte, error) {
	assert.False(r.t, r.closed.Load(), "a closed state was read")
	return nil, nil
}

func (r *reader) Receive(from wire.NodeID, m wire.Message) {
	if _, reads := m.(*wire.AskReads); !reads {
		r.Stop(errFault)
	}
	r.service.Receive(from, m)
}

func TestASeatStartsAgainThoughAQueryLoops(t *testing.T) {
	r, program := newRig(t), app.New("loops", 1)
	looping, release := context.WithCancel(t.Context())
	defer release()
	var entered atomic.Int64
	app.Query(program, "spin", "", func(v *app.View, _ app.None) (app.None, error) {
		entered.Add(1)
		<-looping.Done()
		v.Get("key")
		return app.None{}, nil
	})
	app.Query(program, "quick", "", func(*app.View, app.None) (app.None, error) { return app.None{}, nil })
	guest := cohost.Guest{Chain: 1, Ended: func(err error) { r.ended <- err }, Start: func(cfg node.Config) (node.Core, error) {
		cfg.Metrics = prometheus.NewRegistry()
		core := &reader{Config: cfg, t: t, program: program}
		core.service = query.New(cfg, core, core)
		return core, nil
	}}
	served := func(name string) bool {
		r.gateway.Do(func() {
			r.gateway.Send(&wire.AskReads{Reads: []wire.Read{{Slot: 1, Question: wire.Question{Query: name, Args: []byte("{}")}}}}, seatOf(1))
		})
		return await(t, r.heard).message.(*wire.Answers).Answers[0].Status == wire.ReadServed
	}
	for life := range 3 {
		if life > 0 {
			r.push(1, nil)
			require.ErrorIs(t, await(t, r.ended), errFault)
		}
		r.shared.Do(func() { assert.True(t, r.core.Add(guest)) })
		require.Eventually(t, func() bool { return served("quick") }, patience, time.Millisecond)
		require.Eventually(t, func() bool { return !served("spin") && entered.Load() > 0 }, patience, time.Millisecond)
	}
	require.EqualValues(t, 1, entered.Load(), "later lives start no further loop")
	release()
	require.Eventually(t, func() bool { return served("spin") }, patience, time.Millisecond)
}
