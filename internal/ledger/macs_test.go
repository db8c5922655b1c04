package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func (l *log) vouch(signer wire.NodeID, digest sig.Hash) sig.MACs {
	return l.n.Sequencers().Vouch(sig.NewPairs(sim.Key(signer)), digest)
}

func (l *log) vouchedCertificate() *wire.Certificate {
	cert := l.certificate(wire.Lane{}, 0, 100, 1)
	cert.MACs = []sig.MACs{l.vouch(l.n.Storage().Nodes[0], wire.ReceiptDigest(l.n, cert.Header.Root()))}
	return cert
}

func TestOnlyALeaderChecksAVouchedCertificate(t *testing.T) {
	for _, forged := range []bool{false, true} {
		l := newLog(t)
		cert := l.vouchedCertificate()
		if forged {
			cert.Receipts[0].Signature[0]++
		}
		l.submit(cert)
		require.Zero(t, l.check())
		require.True(t, l.pool.HasWork(l.state, l.nextTime()), "a voter expects a block")
		require.Equal(t, forged, len(l.next().Block.Body.Batches) == 0)
	}
}

func TestAMACOfAnotherNodeOrBatchVouchesForNothing(t *testing.T) {
	for _, spoil := range []func(*log, *wire.Certificate){
		func(_ *log, cert *wire.Certificate) { cert.Header.Sections[0].Length++ },
		func(_ *log, cert *wire.Certificate) { cert.MACs[0] = cert.MACs[0][len(sig.MAC{}):] },
		func(_ *log, cert *wire.Certificate) { cert.MACs[0] = nil },
		func(l *log, cert *wire.Certificate) {
			cert.MACs[0] = l.vouch(l.n.Gateways().Nodes[0], wire.ReceiptDigest(l.n, cert.Header.Root()))
		},
	} {
		l := newLog(t)
		cert := l.vouchedCertificate()
		spoil(l, cert)
		l.submit(cert)
		require.Equal(t, 1, l.check())
	}
}

func TestAVoterFallsBackOnSignaturesOfAReport(t *testing.T) {
	l := newLog(t)
	l.next()
	report := wire.Report{Chain: 1, Slot: 1}
	for index := range uint8(2) {
		executor, share := l.share(report, index)
		share.MACs = l.vouch(executor, report.Digest(l.n))
		share.MACs[2*len(sig.MAC{})] += index // one signer fails sequencer 2
		require.NoError(t, l.pool.AddShare(executor, share))
	}
	require.Equal(t, 2, l.check())
	proposal, _, after := l.pool.Build(l.state, l.state.View+1, l.nextTime(), nil, wire.InTurn)
	unchecked := func(voter uint8) int {
		batch, err := poolOf(l.n, l.state, voter).Unchecked(proposal, after)
		require.NoError(t, err)
		return batch.Len()
	}
	require.Equal(t, []int{0, 2, 0}, []int{unchecked(1), unchecked(2), unchecked(3)})

	proposal.Endorsements[0][1], proposal.MACs[0][1] = proposal.Endorsements[0][0], proposal.MACs[0][0]
	_, err := poolOf(l.n, l.state, 1).Unchecked(proposal, after)
	require.ErrorIs(t, err, wire.ErrNoQuorum, "one executor twice")
}
