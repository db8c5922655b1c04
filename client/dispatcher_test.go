package client

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// BenchmarkDispatcher takes submissions of different signers from Send to their end, while 16,000 are open.
func BenchmarkDispatcher(b *testing.B) {
	const group, open = 100, 160
	d := newDispatcher(sim.NewNetwork(sim.SmallShape), &Options{MaxPending: 1 << 20, MaxPendingBytes: 1 << 30, Timeout: time.Minute})
	d.follow(func(index int, _ string) *link { return newLink(b.Context(), index, new(endpoint)) })
	l, submissions := d.fleet().links[0], make([]Submission, group*open)
	for i := range submissions {
		body := wire.Submission{Header: wire.Header{Legs: []wire.LegRef{{Chain: 1}}}, Legs: make([]wire.Leg, 1)}
		binary.BigEndian.PutUint64(body.Legs[0].Signer[:], rand.Uint64())
		submissions[i].body = body
	}
	var tags [open][]uint64
	var out frame.Request
	var to addressees
	verdicts, outcome := make([]checkedAnswer, 0, group), new(Outcome)
	for i := 0; b.Loop(); i = (i + 1) % open {
		d.hear(l, &frame.Reply{Saved: []frame.Saved{{Tags: tags[(i+open/2)%open]}}}, &to)
		to.reset()
		for _, tag := range tags[i] {
			verdicts = append(verdicts, checkedAnswer{request: l.answered(tag, false), outcome: outcome})
		}
		d.conclude(l, verdicts)
		verdicts, tags[i] = verdicts[:0], tags[i][:0]
		for k := range group {
			r := &request{submission: &submissions[i*group+k], route: route{home: l}, chainRoom: [2]ChainID{1}}
			r.chains, r.call = r.chainRoom[:1], newSending(r)
			if _, e := d.admit(r); e != nil {
				b.Fatal("it was refused")
			}
			tags[i] = append(tags[i], r.tag)
		}
		d.fill(l, &out, nil)
	}
	require.Len(b, out.Submits, group)
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*group), "ns/submission")
}

func TestAScheduleGivesEachRequestWhenItIsDue(t *testing.T) {
	var s schedule
	random, all := rand.New(rand.NewPCG(1, 2)), make([]request, 50)
	for now := time.Duration(1); now < time.Minute; now += time.Duration(random.IntN(30)) * time.Millisecond {
		s.set(&all[random.IntN(len(all))], now+time.Duration(random.IntN(500))*time.Millisecond)
		var last time.Duration
		for r := s.firstDue(now); r != nil; r = s.firstDue(now) {
			require.True(t, last <= r.due && r.due <= now)
			last = r.due
			s.remove(r)
		}
		for i := range all {
			require.True(t, all[i].due == 0 || (now < s.next() && s.next() <= all[i].due))
		}
	}
}
