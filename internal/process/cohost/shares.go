package cohost

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxSharesBytes of reports go into one message, or else a single larger report.
const maxSharesBytes = 256 << 10

type shareRequest struct {
	share  *wire.ReportShare
	digest sig.Hash
	to     []wire.NodeID
}

func (s *seat) SendShare(share *wire.ReportShare, digest sig.Hash, to ...wire.NodeID) {
	s.shares = append(s.shares, shareRequest{share, digest, to})
}

// sendShares puts the shares that go the same way under one signature, in one message.
func (c *commons) sendShares() {
	// The node may have learnt since a seat's turn that the slot is to run again. The log refuses such a report.
	c.shares = slices.DeleteFunc(c.shares, func(r shareRequest) bool {
		return len(c.cfg.Network.Redos(r.share.Report.Chain, r.share.Report.Slot)) > 0
	})
	for len(c.shares) > 0 {
		var shares []*wire.ReportShare
		var digests []sig.Hash
		first, bytes := c.shares[0], 0
		c.shares = slices.DeleteFunc(c.shares, func(r shareRequest) bool {
			size := ledger.ReportBytes(&r.share.Report)
			fits := len(shares) == 0 || (len(shares) < wire.MaxCovers && bytes+size <= maxSharesBytes)
			if !fits || r.share.NoRelay != first.share.NoRelay || !slices.Equal(r.to, first.to) {
				return false
			}
			shares, digests, bytes = append(shares, r.share), append(digests, r.digest), bytes+size
			return true
		})
		signed := c.cfg.Network.SignShares(c.cfg.Key, c.pairs, shares, digests)
		signed.NoRelay, signed.Warrants[0].Crowded = first.share.NoRelay, c.cfg.Crowded()
		parcel := node.Parcel{Chain: first.share.Report.Chain, Message: wire.AppendMessage(make([]byte, 0, bytes), signed)}
		c.cfg.Env.(node.SharedEnv).SendParcel(parcel, first.to...)
		c.signatures.Inc()
		c.statements.Add(float64(len(shares)))
	}
}
