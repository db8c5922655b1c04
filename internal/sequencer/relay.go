package sequencer

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/sequencer/pool"
)

// relaysPerSlot is how often in one slot interval a sequencer may pass on what it has gathered.
const relaysPerSlot = 16

// relay sends the coming leader the report shares that executors gave to this node. Far apart, votes wait for
// them, so they go to everyone, once, as receipts do.
type relay struct {
	cfg    node.Config
	pool   *pool.Pool
	engine *consensus.Engine

	owed     bool               // something has come, or the coming leader may have changed
	receipts []wire.SeatReceipt // the pool takes each only once
	sentAt   time.Time
}

func (r *relay) addReceipt(receipt wire.SeatReceipt) {
	receipt.MACs = receipt.MACs.Trim(r.cfg.Network.Sequencers().Size())
	r.receipts, r.owed = append(r.receipts, receipt), true
}

func (r *relay) endTurn(now time.Time) (deadline time.Time) {
	if !r.owed {
		return time.Time{}
	}
	if pause := r.cfg.Network.Params.SlotInterval() / relaysPerSlot; now.Sub(r.sentAt).Abs() < pause {
		return r.sentAt.Add(pause)
	}
	r.owed = false
	everyone := r.cfg.Network.Sequencers().Nodes
	if len(r.receipts) > 0 {
		r.cfg.Send(&wire.RelayedReceipts{Receipts: r.receipts}, everyone...)
		r.receipts, r.sentAt = r.receipts[:0], now
	}
	view, leader, tip := r.engine.Coming()
	to := []wire.NodeID{leader}
	if r.engine.Wide() {
		view, to = pool.EveryView, everyone
	} else if leader == r.cfg.Self {
		return time.Time{}
	}
	if shares := r.pool.Relay(tip, view); len(shares.Reports) > 0 {
		r.cfg.Send(&wire.RelayedShares{ReportShares: shares}, to...)
		r.sentAt = now
	}
	return time.Time{}
}
