package pending

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/batching"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

type wallClock struct{ node.Env }

func (wallClock) Now() time.Time { return time.Now() }

type noLog struct{ Log }

func (noLog) Outcome(update.ChainOutcome) {}

// BenchmarkSlot takes a slot's small transactions from their bytes to their last updates, at 16,000 a second. It leaves
// out signatures, coding and the opening of excerpts, which run beside the loop when they are large.
func BenchmarkSlot(b *testing.B) {
	const count = 256
	n, v := sim.NewNetwork(sim.SmallShape), &view.View{Chains: make([]view.Chain, 3)}
	var batch []*batching.Submission
	table := New(Config{
		Config: node.Config{Env: wallClock{}, Network: n, Metrics: prometheus.NewRegistry()},
		View:   v, Admission: admission.New(n, 0, v), Log: noLog{}, Recent: recent.New(time.Now),
		Batch:   func(s *batching.Submission) { batch = append(batch, s) },
		Closed:  func(time.Time) *refusal.Error { return nil },
		Refused: func(no *refusal.Error) { b.Fatal(no) },
	})
	list, outcomes := make([]Submission, count), make([]update.ChainOutcome, count)
	signed := &wire.SignedAttestation{Statement: wire.Attestation{Chain: 1, Slot: 1}}
	for i := range list {
		leg := wire.Leg{Signer: sig.PublicKey{1}, Method: "transfer", Args: make([]byte, 100)}
		binary.BigEndian.PutUint64(leg.Signer[8:], uint64(i))
		s := wire.Submission{Legs: []wire.Leg{leg}, Header: wire.Header{
			Network: n.ID, Expiry: wire.TimeOf(time.Now()), Legs: []wire.LegRef{{Chain: 1, Digest: leg.Digest()}},
		}}
		v.Header.Time = s.Header.Expiry.Add(-time.Minute)
		list[i] = Submission{Tag: uint64(i), Bytes: codec.Encode(&s)}
		outcomes[i].Attestation, outcomes[i].Outcome.ID = signed, s.Header.ID()
	}
	updates, inTurns := 0, time.Duration(0)
	session := table.Open("caller", func(list []update.Update) { updates += len(list) })
	b.ReportAllocs()
	for b.Loop() {
		submit, _ := session.Check(time.Now(), list)
		now := time.Now()
		submit()
		for _, s := range batch {
			table.Checked(s, -1)
		}
		table.Ordered(batch, batching.Order{Place: wire.Place{Slot: 1}, Saved: now})
		table.cfg.Admission.Observe(new(wire.ProvenSlice), now)
		table.Deliver()
		table.resolved(outcomes, true)
		table.EndTurn(now)
		table.cfg.Admission.EndTurn(now)
		table.Deliver()
		batch, inTurns = batch[:0], inTurns+time.Since(now)
	}
	require.Equal(b, 2*count*b.N, updates)
	b.ReportMetric(float64(b.Elapsed())/float64(count*b.N), "ns/submission")
	b.ReportMetric(float64(inTurns)/float64(count*b.N), "ns-in-turns/submission")
}
