package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Receiver is a core that does nothing but handle messages, for a test that scripts a node.
type Receiver func(from wire.NodeID, m wire.Message)

// Receive implements node.Core.
func (r Receiver) Receive(from wire.NodeID, m wire.Message) { r(from, m) }

// EndTurn implements node.Core.
func (Receiver) EndTurn() time.Time { return time.Time{} }

// Ready implements node.Core.
func (Receiver) Ready() bool { return true }

// Close implements node.Core.
func (Receiver) Close() error { return nil }

// AddEmptyStorage starts a stand-in on each storage seat that only tells the time, and that it knows no slot. The world says the
// latter for every gateway and executor too. Sequencers wait for all that before their first slot, so a world without those roles needs it.
func (w *World) AddEmptyStorage() {
	w.answersRollCall = true
	for _, id := range w.Network.Storage().Nodes {
		_ = w.Add(id, func(cfg node.Config) (node.Core, error) { // which cannot fail
			return Receiver(func(from wire.NodeID, m wire.Message) {
				if _, asked := m.(*wire.AskHead); asked {
					cfg.Send(&wire.Head{Clock: wire.TimeOf(cfg.Clocks().Wall)}, from)
				}
			}), nil
		}).Start()
	}
}

// Failing is a DiskFault that fails every operation of one kind.
func Failing(kind errorfs.OpKind, err error) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == kind {
			return err
		}
		return nil
	}
}
