package pool_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

func vouch(l *pooltest.Log, signer wire.NodeID, digest sig.Hash) sig.MACs {
	return l.Network.Sequencers().Vouch(sig.NewPairs(sim.Key(signer)), digest)
}

func vouchedCertificate(l *pooltest.Log) *wire.Certificate {
	cert := l.Certificate(wire.Lane{}, 0, 100, 1)
	cert.MACs = []sig.MACs{vouch(l, l.Network.Storage().Nodes[0], wire.ReceiptDigest(l.Network, cert.Header.Root()))}
	return cert
}

func TestOnlyALeaderChecksAVouchedCertificate(t *testing.T) {
	for _, forged := range []bool{false, true} {
		l := pooltest.New(t)
		cert := vouchedCertificate(l)
		if forged {
			cert.Receipts[0].Signature[0]++
		}
		l.Submit(cert)
		require.Zero(t, l.Check())
		require.True(t, l.Pool.HasWork(l.State, l.NextTime()), "a voter expects a block")
		require.Equal(t, forged, len(l.Next().Block.Body.Batches) == 0)
	}
}

func TestAMACOfAnotherNodeOrBatchVouchesForNothing(t *testing.T) {
	for _, spoil := range []func(*pooltest.Log, *wire.Certificate){
		func(_ *pooltest.Log, cert *wire.Certificate) { cert.Header.Sections[0].Length++ },
		func(_ *pooltest.Log, cert *wire.Certificate) { cert.MACs[0] = cert.MACs[0][len(sig.MAC{}):] },
		func(_ *pooltest.Log, cert *wire.Certificate) { cert.MACs[0] = nil },
		func(l *pooltest.Log, cert *wire.Certificate) {
			cert.MACs[0] = vouch(l, l.Network.Gateways().Nodes[0], wire.ReceiptDigest(l.Network, cert.Header.Root()))
		},
	} {
		l := pooltest.New(t)
		cert := vouchedCertificate(l)
		spoil(l, cert)
		l.Submit(cert)
		require.Equal(t, 1, l.Check())
	}
}

func TestAVoterFallsBackOnSignaturesOfAReport(t *testing.T) {
	l := pooltest.New(t)
	l.Next()
	report := wire.Report{Chain: 1, Slot: 1}
	for index := range uint8(2) {
		executor, share := l.Share(report, index)
		share.MACs = vouch(l, executor, report.Digest(l.Network))
		share.MACs[2*len(sig.MAC{})] += index // one signer fails sequencer 2
		require.NoError(t, l.Pool.AddShare(executor, share))
	}
	require.Equal(t, 2, l.Check())
	proposal, _, after := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	unchecked := func(voter uint8) int {
		batch, err := pooltest.PoolOf(l.Network, l.State, voter).Unchecked(proposal, after)
		require.NoError(t, err)
		return batch.Len()
	}
	require.Equal(t, []int{0, 1, 0}, []int{unchecked(1), unchecked(2), unchecked(3)})

	voter := pooltest.PoolOf(l.Network, l.State, 1)
	require.Empty(t, voter.Unproven(proposal, after))
	proposal.Evidence.Warrants[1] = proposal.Evidence.Warrants[0]
	require.Zero(t, unchecked(1))
	require.Equal(t, []wire.Hinter{{Chain: 1}}, voter.Unproven(proposal, after), "one executor twice is only a hint")
	proposal.Evidence.Warrants = nil
	_, err := voter.Unchecked(proposal, after)
	require.ErrorIs(t, err, wire.ErrNoQuorum)
}

func TestLyingGatewayHarmsOnlyItself(t *testing.T) {
	l := pooltest.New(t)
	liar, honest := l.Network.Gateways().Nodes[0], l.Certificate(wire.Lane{Gateway: 1}, 0, 10, 1)
	require.ErrorIs(t, l.Pool.AddCertificate(liar, honest), pool.ErrInvalid)
	flood := func() (err error) {
		for forged := l.Certificate(wire.Lane{}, 0, 10, 1); err == nil; {
			next := *forged
			next.Header.Sequence++
			forged, err = &next, l.Pool.AddCertificate(liar, &next)
		}
		return err
	}
	require.ErrorIs(t, flood(), pool.ErrNoRoom)
	l.Submit(honest)
	require.Less(t, l.Check(), 3*pool.MaxForgeries)
	require.ErrorIs(t, flood(), pool.ErrForger)
	require.Len(t, l.Next().Block.Body.Batches, 1)
	require.Zero(t, l.Pool.Bytes())
}

func TestLiarsCannotBlockAnHonestReport(t *testing.T) {
	l := pooltest.New(t)
	l.Next()
	honest := wire.Report{Chain: 1, Slot: 1}
	require.NoError(t, l.Pool.AddShare(l.Share(wire.Report{Chain: 1, Slot: 1, Verdicts: make([]wire.Verdict, 9)}, 0)))
	require.Zero(t, l.Check(), "a lone share is not worth checking")
	for index := range uint8(3) {
		_, forged := l.Share(honest, index)
		forged.Endorsement.Signature[0]++
		require.NoError(t, l.Pool.AddShare(l.Network.Sequencers().Nodes[0], forged))
	}
	_, share := l.Share(honest, 1)
	require.ErrorIs(t, l.Pool.AddShare(l.Network.Executors(1).Nodes[0], share), pool.ErrInvalid)
	require.NoError(t, l.Pool.AddShare(l.Network.Sequencers().Nodes[1], share))
	require.NoError(t, l.Pool.AddShare(l.Share(honest, 2)))
	require.Equal(t, []wire.Report{honest}, l.Next().Block.Body.Reports)
	require.Empty(t, l.Pool.Accounts())
}

func TestSharesAreRelayedOncePerViewAndCheckedUpToAQuorum(t *testing.T) {
	l := pooltest.New(t)
	l.Next()
	l.Report(wire.Report{Chain: 1, Slot: 1})
	require.Equal(t, 2, l.Check())
	rotation := wire.View(l.Network.Sequencers().Size())
	for view := wire.View(1); view <= rotation; view++ {
		require.Len(t, l.Pool.Relay(l.State, view).Warrants, 3)
		require.Empty(t, l.Pool.Relay(l.State, view).Warrants)
	}
	require.Empty(t, l.Pool.Relay(l.State, rotation+1).Warrants)
}

func TestAShareThatWentToAllIsUsedAndNotRelayed(t *testing.T) {
	l := pooltest.New(t)
	l.Next()
	for index := range uint8(2) {
		from, share := l.Share(wire.Report{Chain: 1, Slot: 1}, index)
		share.NoRelay = true
		require.NoError(t, l.Pool.AddShare(from, share))
	}
	require.Equal(t, 2, l.Check())
	require.True(t, l.Pool.HasWork(l.State, l.NextTime()))
	require.Empty(t, l.Pool.Relay(l.State, 1).Warrants)
}

func TestAVoterThatWasSentNoCertificateTakesItsMACsFromTheProposal(t *testing.T) {
	l := pooltest.New(t)
	cert := vouchedCertificate(l)
	cert.MACs[0][2*len(sig.MAC{})]++ // it fails sequencer 2
	size := len(cert.MACs[0])
	cert.MACs = append(cert.MACs, make(sig.MACs, 1<<20))
	cert.MACs[0] = append(cert.MACs[0], cert.MACs[1]...)
	l.Submit(cert)
	proposal, _, after := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	require.Len(t, slices.Concat(proposal.ReceiptMACs[0]...), size, "a gateway cannot swell a proposal")
	for voter, want := range map[uint8]int{1: 0, 2: 1} {
		batch, err := pooltest.PoolOf(l.Network, l.State, voter).Unchecked(proposal, after)
		require.NoError(t, err)
		require.Equal(t, want, batch.Len())
	}
}
