package executor

import (
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// StartKeyless starts a replicator that has no key and no seat.
func StartKeyless(cfg node.Config, application app.Machine, genesis func() ([]byte, error)) (node.Core, error) {
	cfg.Key = nil
	return startReplicator(cfg, replica.Program{application}, genesis, func(r *replicator) signer { return &keyless{Config: r.Config} })
}

// keyless is a signer that signs nothing, and its own journal.
type keyless struct {
	node.Config
	noted wire.Slot
}

func (k *keyless) open(wire.Slot) (run.Journal, error)          { return k, nil }
func (k *keyless) follow(o follower.Options) *follower.Follower { return follower.New(k.Config, o) }

func (k *keyless) Note(slot wire.Slot, _ sig.Hash, noted func()) {
	k.noted = slot
	k.After(0, noted)
}

func (k *keyless) Noted() wire.Slot                 { return k.noted }
func (*keyless) Earlier() wire.Slot                 { return 0 }
func (*keyless) Confirm(sig.Hash) error             { return nil }
func (*keyless) Vouched(sig.Hash) (sig.Hash, bool)  { return sig.Hash{}, false }
func (*keyless) Checked(wire.SectionDigests, int)   {}
func (*keyless) SlotRan(*run.Slot)                  {}
func (*keyless) SlotFinal(*run.Slot)                {}
func (*keyless) Sign(sig.Hash, *wire.TreeSignature) {}
func (*keyless) installed(wire.Slot)                {}
func (*keyless) receive(wire.NodeID, wire.Message)  {}
func (*keyless) registryChanged() error             { return nil }
func (*keyless) delivered(*wire.ProvenSlice)        {}
func (*keyless) chores()                            {}
func (*keyless) beginTurn(time.Time) ingest.Mode    { return ingest.Ordered }
func (*keyless) afterSlots(time.Time) time.Time     { return time.Time{} }
func (*keyless) endTurn(time.Time) time.Time        { return time.Time{} }
func (*keyless) resting() bool                      { return false }
func (*keyless) stalled() bool                      { return false }
func (*keyless) close() error                       { return nil }
