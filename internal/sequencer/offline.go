package sequencer

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// ReadLogState is what a sequencer would answer to wire.AskLogState, for a folder that cannot run because its key is gone.
// Of the Config it needs no Env, Key or Metrics.
func ReadLogState(cfg node.Config, now time.Time) (*wire.LogState, error) {
	env := &stillEnv{now: now}
	cfg.Env, cfg.Key, cfg.Metrics = env, sig.NewKey(sig.Seed{}), prometheus.NewRegistry()
	cfg.Crowded = func() bool { return false }
	s := &sequencer{cfg: cfg, metrics: newMetrics(cfg.Metrics)}
	newDisk, err := s.load(reader{s}, sig.NewPairs(cfg.Key))
	if err != nil {
		return nil, err
	}
	s.engine.Start(newDisk)
	return s.logState(), errors.Join(env.failure, s.Close())
}

// reader is the consensus.Host of an engine that only replays its journal.
type reader struct{ *sequencer }

func (reader) Persist(*consensus.Record, func()) {}

func (r reader) Commit(entry *ledger.Entry, after *ledger.State) {
	if err := learn(r.cfg.Network, entry, after); err != nil {
		r.cfg.Stop(err)
	}
	r.store.last, r.store.state = entry, after
}

// stillEnv has the part of node.Env that a reader uses.
type stillEnv struct {
	node.Env
	now     time.Time
	failure error
}

func (e *stillEnv) Now() time.Time                    { return e.now }
func (e *stillEnv) Stop(err error)                    { e.failure = err }
func (*stillEnv) Rand() *rand.Rand                    { return rand.New(rand.NewPCG(0, 0)) }
func (*stillEnv) RoundTrip(wire.NodeID) time.Duration { return 0 }
