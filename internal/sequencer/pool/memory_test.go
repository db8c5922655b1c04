package pool_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

// received returns a message as a link gives it.
func received[M wire.Message](t *testing.T, memory *codectest.Memory, sent M) M {
	frame := wire.AppendMessage(nil, sent)
	m, err := wire.DecodeMessage(frame)
	require.NoError(t, err)
	memory.Watch(frame, m)
	return m.(M)
}

var longMACs = make(sig.MACs, wire.MaxMembers*len(sig.MAC{}))

func TestAPoolIsChargedForAllThatItKeepsOfCertificates(t *testing.T) {
	l, memory := pooltest.New(t), new(codectest.Memory)
	for sequence := range uint64(20) {
		cert := l.Certificate(wire.Lane{}, 1+sequence, 100, 1) // which cannot be next
		cert.MACs, cert.Legs.Voting = slices.Repeat([]sig.MACs{longMACs}, wire.MaxMembers), make([]wire.ChainID, wire.MaxChains)
		l.Submit(received(t, memory, cert))
	}
	require.LessOrEqual(t, memory.Kept(), l.Pool.Bytes())
	require.Less(t, l.Pool.Bytes(), 20<<10)
	runtime.KeepAlive(l)
}

func TestAPoolIsChargedForAllThatItKeepsOfShares(t *testing.T) {
	for name, report := range map[string]wire.Report{
		"a tiny withdrawal": {Withdrawals: []wire.Withdrawal{{Header: []byte{1}}}},
		"tiny verdicts":     {Verdicts: make([]wire.Verdict, wire.MaxVerdicts)},
	} {
		l, memory := pooltest.New(t), new(codectest.Memory)
		for slot := range l.Network.Params.ReportAge {
			report.Chain, report.Slot, report.Prev = 1, slot+1, slot
			executor, share := l.Share(report, 0)
			shares := share.Listed()
			shares.Warrants = append(shares.Warrants, slices.Repeat([]wire.Warrant{{MACs: longMACs}}, 400)...)
			require.NoError(t, l.Pool.AddShares(executor, received(t, memory, shares)))
		}
		require.LessOrEqual(t, memory.Kept(), l.Pool.Bytes(), name)
		runtime.KeepAlive(l)
	}
}
