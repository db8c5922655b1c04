package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// The gateway of a fakeLog shows a bundle's copy at shownSlot, and its pages have slicesInAPage.
const shownSlot, slicesInAPage = 400, 8

// fakeLog has a section of chain 1, which is silent, in every slot. Chain 3 has signed that the bundle timed out.
type fakeLog struct {
	s           *client.Submission
	entries     [2][]byte
	other       []byte
	time        wire.Time
	first       wire.Slot // has the bundle too
	signed      wire.Slot // is where chain 3 says it was, and has its leg
	trip        time.Duration
	stingy      bool // it gives no further sections
	hides       bool // the first copy, among those
	closedUntil time.Time

	endings, fetches, sections atomic.Int64
}

func newFakeLog(t *testing.T, first, signed wire.Slot) *fakeLog {
	s := build(t, "chain-1", "chain-3")
	return &fakeLog{
		s: s, entries: [2][]byte{bodyOf(t, s).AppendEntry(nil, 0), bodyOf(t, s).AppendEntry(nil, 1)},
		other: bodyOf(t, build(t, "chain-1")).AppendEntry(nil, 0), time: wire.TimeOf(time.Now()),
		first: first, signed: signed, trip: 400 * time.Millisecond,
	}
}

func (l *fakeLog) lookUp(t *testing.T) (*client.Outcome, time.Duration, error) {
	gateways := newFakes(t, swallows, swallows)
	gateways[0].log, gateways[1].log = l, l
	began := time.Now()
	outcome, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), l.s.ID(), "chain-3")
	return outcome, time.Since(began), err
}

func (l *fakeLog) section(chain wire.ChainID, slot wire.Slot) []byte {
	if chain == 3 {
		return l.entries[1]
	} else if slot == l.first || slot == shownSlot {
		return l.entries[0]
	}
	return l.other
}

// slice lists a chain's section, and is the same for the overview and for chain 1.
func (l *fakeLog) slice(topic, chain wire.ChainID, slot wire.Slot) *wire.ProvenSlice {
	coding, data := network.CodingFor(0), l.section(chain, slot)
	ref := wire.SectionRef{Chain: chain, Length: uint32(len(data)), Root: dispersal.SectionRoot(coding, data)}
	p := &wire.ProvenSlice{Topic: topic, Slice: wire.Slice{
		Prev: slot - 1, Batches: []wire.OrderedBatch{{Header: wire.BatchHeader{Coding: coding, Sections: []wire.SectionRef{ref}}}},
	}}
	tree := merkle.New([]sig.Hash{p.Slice.Digest(), p.Slice.Digest()})
	p.Header = wire.BlockHeader{Slot: slot, View: wire.View(slot), Time: l.time, Topics: 2, Slices: tree.Root()}
	ballot := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}
	p.Proof, p.Finality.Votes = tree.Proof(int(topic)), endorse(network.Sequencers(), ballot.Digest(network))
	return p
}

func (l *fakeLog) lookup(req *pb.LookupRequest) *pb.LookupResponse {
	until := shownSlot + network.Params.Deadline
	own := prove(3, until, wire.Outcome{
		ID: l.s.ID(), Place: wire.Place{Slot: l.signed}, Reason: wire.Reason{Cause: wire.TimedOut}, Culprit: 1,
	})
	newest := until + wire.Slot(time.Since(l.time.Std())/time.Second)
	p := &pb.Progress{FinalHeader: codec.Encode(finalHeader(network, newest, time.Now())), Outcomes: []*pb.Outcome{{
		ProvenOutcome: codec.Encode(&own.ProvenOutcome), SignedAttestation: codec.Encode(&own.attestation),
	}}}
	if len(req.GetHeader()) > 0 {
		l.endings.Add(1)
		p.LogProofs = []*pb.LogProof{{ChainId: 1, Copy: &pb.Place{Slot: shownSlot}, UntilSlot: uint64(until)}}
	}
	return &pb.LookupResponse{Progress: p}
}

func (g *fakeGateway) Slices(_ context.Context, req *pb.SlicesRequest) (*pb.SlicesResponse, error) {
	l, found := cmp.Or(g.log, g.onlySlices), new(wire.FoundSlices)
	if l == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, nil)
	}
	if time.Sleep(l.trip + g.logDelay); req.GetSlot() < shownSlot && time.Now().Before(l.closedUntil) {
		no := connect.NewError(connect.CodeResourceExhausted, errors.New("too fast"))
		detail, err := connect.NewErrorDetail(&pb.Refusal{Code: string(client.CodeOverQuota), Message: "too fast", RetryAfterMs: 50})
		no.AddDetail(detail)
		return nil, errors.Join(err, no)
	}
	for slot := wire.Slot(req.GetSlot()); slot > 0 && len(found.Slices) < slicesInAPage; slot-- {
		found.Slices = append(found.Slices, *l.slice(1, 1, slot))
	}
	return &pb.SlicesResponse{ProvenSlices: codec.Encode(found)}, nil
}

func (l *fakeLog) fetch(req *pb.FetchRequest) (*pb.FetchResponse, error) {
	time.Sleep(l.trip)
	chain, _ := network.ChainNamed(req.GetChains()[0])
	slot := wire.Slot(req.GetPlace().GetSlot())
	reply := &pb.FetchResponse{
		ProvenSlice: codec.Encode(l.slice(wire.Overview, chain, slot)), Sections: []*pb.Section{{Data: l.section(chain, slot)}},
	}
	for _, at := range req.GetMore() {
		if l.hides {
			reply.More = append(reply.More, &pb.Section{Data: l.other})
		} else if !l.stingy {
			reply.More = append(reply.More, &pb.Section{Data: l.section(chain, wire.Slot(at.GetSlot()))})
		}
	}
	if chain == 1 {
		l.fetches.Add(1)
		l.sections.Add(int64(1 + len(reply.More)))
	}
	return reply, nil
}

func TestALookupBlamesNoGatewayForAChainOutsideTheOptions(t *testing.T) {
	run(t, "an abort", func(t *testing.T) {
		l, gateways := newFakeLog(t, shownSlot, shownSlot), newFakes(t, swallows)
		gateways[0].log = l
		c := dial(t, gateways, client.Options{Chains: []string{"chain-3"}})
		_, err := c.Lookup(t.Context(), l.s.ID(), "chain-3")
		requireError(t, err, client.CodeUnknownChain, false)
		require.ErrorContains(t, err, "chain-1")
		require.False(t, c.Distrusts(0))
	})
}

func TestASilentChainsPastIsReadBeforeTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, gateways := newFakeLog(t, shownSlot, shownSlot), newFakes(t, func(m *frame.Reply, tag uint64, _ *wire.Submission) {
			m.Saved = append(m.Saved, frame.Saved{Place: client.Place{Slot: shownSlot}, Tags: []uint64{tag}})
		})
		gateways[0].log, l.trip = l, 10*time.Millisecond
		c := dial(t, gateways, client.Options{})
		require.NoError(t, c.Send(l.s, client.Watch{}))
		time.Sleep(time.Duration(network.Params.Deadline) * network.Params.SlotInterval())
		require.EqualValues(t, shownSlot, l.sections.Load())
		_, err := c.Lookup(t.Context(), l.s.ID(), "chain-3")
		require.NoError(t, err)
		require.EqualValues(t, shownSlot, l.sections.Load(), "the proof needs no more")
	})
}

func TestAChainThatWasOnlyLateEndsTheReadingOfItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := build(t, "chain-1", "chain-3")
		proofs := commitOf(bodyOf(t, s))
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, _ *wire.Submission) {
			until := place.Slot + network.Params.Deadline
			m.FinalHeader = codec.Encode(finalHeader(network, max(until, finalSlot), time.Now()))
			addFinal(m, tag, proofs[1:]).LogProofs = []wire.LogProof{{Chain: 1, Copy: place, Until: until}}
		})
		l := newFakeLog(t, 0, shownSlot)
		l.closedUntil, gateways[0].onlySlices = time.Now().Add(time.Hour), l
		gateways[0].outcomeOf = func(_ string, chain wire.ChainID) *signedOutcome { return proofs[chain/3] }
		outcome := mustCommit(t, dial(t, gateways, client.Options{}), s)
		require.False(t, outcome.Legs[0].FromLog)
		require.Equal(t, []string{"call", "call"}, []string{outcome.Legs[0].Method, outcome.Legs[1].Method})
	})
}

func TestReadingASilentChainsPast(t *testing.T) {
	run(t, "a gateway and a chain together cannot show a later copy", func(t *testing.T) {
		outcome, _, err := newFakeLog(t, 390, shownSlot).lookUp(t)
		require.NoError(t, err)
		require.EqualValues(t, 390, outcome.Place.Slot)
	})
	run(t, "each section is read once, in few round trips", func(t *testing.T) {
		l := newFakeLog(t, 0, shownSlot)
		outcome, took, err := l.lookUp(t)
		require.NoError(t, err)
		require.EqualValues(t, shownSlot, outcome.Place.Slot)
		require.EqualValues(t, shownSlot, l.sections.Load())
		require.Less(t, took, 30*l.trip, "for over 70 pages")
	})
	run(t, "a later copy is searched past, in few calls", func(t *testing.T) {
		l := newFakeLog(t, 390, 390)
		outcome, _, err := l.lookUp(t)
		require.NoError(t, err)
		require.EqualValues(t, 390, outcome.Place.Slot)
		require.Less(t, l.fetches.Load(), int64(10))
	})
	run(t, "a gateway that gives one section a call, and a reading that outlasts its time to answer", func(t *testing.T) {
		l := newFakeLog(t, 390, 399)
		l.stingy, l.trip = true, time.Second
		outcome, took, err := l.lookUp(t)
		require.NoError(t, err)
		require.EqualValues(t, 390, outcome.Place.Slot)
		require.Greater(t, took, 30*time.Second)
		require.EqualValues(t, 1, l.endings.Load())
	})
	run(t, "a gateway cannot hide a copy among the further sections", func(t *testing.T) {
		l := newFakeLog(t, 390, 399)
		l.hides = true
		_, _, err := l.lookUp(t)
		requireError(t, err, client.CodeUnverified, false)
	})
	run(t, "a quota is waited for", func(t *testing.T) {
		l := newFakeLog(t, 0, shownSlot)
		l.closedUntil = time.Now().Add(time.Minute)
		_, _, err := l.lookUp(t)
		require.NoError(t, err)
		require.EqualValues(t, 1, l.endings.Load())
	})
	run(t, "and is named once the time is up", func(t *testing.T) {
		l := newFakeLog(t, 0, shownSlot)
		l.closedUntil = time.Now().Add(time.Hour)
		_, _, err := l.lookUp(t)
		requireError(t, err, client.CodeTimeout, false)
		require.ErrorContains(t, err, "over_quota")
	})
}

func TestReadingASilentChainsPastOnAThinLine(t *testing.T) {
	// lookUp asks until there is an outcome. Both gateways are behind one line of 16 KiB a second.
	lookUp := func(t *testing.T, timeout time.Duration, tries int) *fakeLog {
		l, line := newFakeLog(t, 390, 399), &sharedLine{byteTime: time.Second / (16 << 10)}
		l.trip, l.other = 0, bytes.Repeat(l.other, 8)
		gateways := newFakes(t, swallows, swallows)
		for _, g := range gateways {
			g.log, g.server.line = l, line
		}
		c := dial(t, gateways, client.Options{})
		for try := 1; ; try++ {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			outcome, err := c.Lookup(ctx, l.s.ID(), "chain-3")
			if cancel(); err == nil || try == tries {
				require.NoError(t, err)
				require.EqualValues(t, 390, outcome.Place.Slot)
				return l
			}
		}
	}
	run(t, "calls that share it are not given up, and few are repeated", func(t *testing.T) {
		require.Less(t, lookUp(t, time.Hour, 1).sections.Load(), int64(shownSlot*3/2))
	})
	run(t, "a reading that ran out of time goes on where it was", func(t *testing.T) {
		lookUp(t, 5*time.Second, 20)
	})
}

func TestASlowGatewayCannotKeepTheLogFromAClient(t *testing.T) {
	for name, slow := range map[string]func(*fakeGateway){
		"it hangs": func(g *fakeGateway) { g.logDelay = time.Minute },
		"it drips": func(g *fakeGateway) { g.server.line = &sharedLine{byteTime: time.Second / (4 << 10)} },
	} {
		run(t, name, func(t *testing.T) {
			l, gateways := newFakeLog(t, 390, 399), newFakes(t, swallows, swallows)
			l.trip, gateways[0].log, gateways[1].log = 50*time.Millisecond, l, l
			slow(gateways[1])
			began := time.Now()
			_, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), l.s.ID(), "chain-3")
			require.NoError(t, err)
			require.Less(t, time.Since(began), 30*time.Second)
		})
	}
}

func TestASpareMayOutliveItsReadOfTheLog(t *testing.T) {
	run(t, "it has further sections to verify", func(t *testing.T) {
		l, gateways := newFakeLog(t, 390, 390), newFakes(t, swallows, swallows)
		l.trip, gateways[0].log, gateways[1].log = 0, l, l
		c := dial(t, gateways, client.Options{})
		c.DelayFetches(2 * time.Second)
		outcome, err := c.Lookup(t.Context(), l.s.ID(), "chain-3")
		require.NoError(t, err)
		require.EqualValues(t, 390, outcome.Place.Slot)
		time.Sleep(2 * time.Second) // for the last spare
	})
}
