package client_test

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

// requireCaught checks that a lie is never believed, and that its teller is left for an honest gateway.
func requireCaught(t *testing.T, lie behaviour) {
	alone := dial(t, newFakes(t, lie), client.Options{})
	_, err := alone.Submit(t.Context(), build(t, "chain-1", "chain-2"))
	requireError(t, err, client.CodeUnverified, false)
	require.True(t, alone.Distrusts(0), "one lie is enough")

	var asked sync.Map
	noted := func(m *frame.Reply, tag uint64, s *wire.Submission) {
		asked.Store(s.Header.ID(), true)
		lie(m, tag, s)
	}
	c := dial(t, newFakes(t, noted, commits), client.Options{})
	commit := func() client.ID {
		outcome := mustCommit(t, c, build(t, "chain-1", "chain-2"), client.Via(0))
		require.JSONEq(t, "1", string(outcome.Legs[0].Result))
		return outcome.ID
	}
	commit()
	require.True(t, c.Distrusts(0))
	for range 2 {
		_, wasAsked := asked.Load(commit())
		require.False(t, wasAsked)
	}
}

func TestForgedOutcome(t *testing.T) {
	aborted := func(p *signedOutcome) wire.Outcome {
		return wire.Outcome{ID: p.Outcome.ID, Place: place, Reason: wire.Reason{Cause: wire.Failed}}
	}
	for name, forge := range map[string]func(p []*signedOutcome) []*signedOutcome{
		"no outcome":     func([]*signedOutcome) []*signedOutcome { return nil },
		"one chain only": func(p []*signedOutcome) []*signedOutcome { return p[:1] },
		"a chain twice":  func(p []*signedOutcome) []*signedOutcome { return []*signedOutcome{p[0], p[0]} },
		"another result": func(p []*signedOutcome) []*signedOutcome { p[0].Outcome.Result = []byte("2"); return p },
		"made-up abort":  func(p []*signedOutcome) []*signedOutcome { p[0].Outcome = aborted(p[0]); return p[:1] },
		"another id": func(p []*signedOutcome) []*signedOutcome {
			p[1] = prove(2, finalSlot, wire.Outcome{Place: place})
			return p
		},
		"two slots":      func(p []*signedOutcome) []*signedOutcome { p[1] = prove(2, finalSlot-1, p[1].Outcome); return p },
		"half aborted":   func(p []*signedOutcome) []*signedOutcome { p[1] = prove(2, finalSlot, aborted(p[1])); return p },
		"outsider abort": func(p []*signedOutcome) []*signedOutcome { return []*signedOutcome{prove(3, finalSlot, aborted(p[0]))} },
		"unknown chain":  func(p []*signedOutcome) []*signedOutcome { p[0].attestation.Statement.Chain = 99; return p },
		"bad signature":  func(p []*signedOutcome) []*signedOutcome { p[1].attestation.Signatures[1].Signature[0] ^= 1; return p },
		"one signer": func(p []*signedOutcome) []*signedOutcome {
			p[0].attestation.Signatures[1] = p[0].attestation.Signatures[0]
			return p
		},
	} {
		run(t, name, func(t *testing.T) {
			requireCaught(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
				addFinal(m, tag, forge(commitOf(s)))
			})
		})
	}
}

func TestAnExecutorsFalseSignatureCostsOneMoreQuestion(t *testing.T) {
	lone := func(t *testing.T) (*fakeGateway, *client.Client) {
		gateways := newFakes(t, commits)
		gateways[0].lyingExecutor = true
		return gateways[0], dial(t, gateways, client.Options{})
	}
	run(t, "in an outcome", func(t *testing.T) {
		g, c := lone(t)
		for range 3 {
			mustCommit(t, c, build(t, "chain-1", "chain-2"))
		}
		require.EqualValues(t, 3+1, g.received.Load())
		require.False(t, c.Distrusts(0))
	})
	run(t, "in a reading", func(t *testing.T) {
		_, c := lone(t)
		snapshot, err := c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "balance"})
		require.NoError(t, err)
		require.JSONEq(t, "100", string(snapshot.Readings[0].Result))
		require.False(t, c.Distrusts(0))
	})
}

func TestForgedFinalHeader(t *testing.T) {
	for name, forge := range map[string]func(*wire.FinalHeader) *wire.FinalHeader{
		"none":                   func(*wire.FinalHeader) *wire.FinalHeader { return nil },
		"not signed":             func(h *wire.FinalHeader) *wire.FinalHeader { h.Finality.Votes[0].Signature[0] ^= 1; return h },
		"of an unknown registry": func(h *wire.FinalHeader) *wire.FinalHeader { h.Header.Registry.Changes = 1; return h },
		"too old": func(*wire.FinalHeader) *wire.FinalHeader {
			return finalHeader(network, finalSlot, time.Now().Add(-2*time.Minute))
		},
		"before the outcome": func(*wire.FinalHeader) *wire.FinalHeader { return finalHeader(network, finalSlot-1, time.Now()) },
	} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, commits)
			gateways[0].header = func() []byte {
				if forged := forge(finalHeader(network, finalSlot+1, time.Now())); forged != nil {
					return codec.Encode(forged)
				}
				return nil
			}
			c := dial(t, gateways, client.Options{})
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			requireError(t, err, client.CodeUnverified, false)
		})
	}
}

func absenceOn(chain wire.ChainID, s *wire.Submission, edit func(*wire.Absence), signers int) []byte {
	a := wire.AbsenceOf(network, chain, s.Header.ID(), s.Header.Expiry)
	edit(&a)
	return codec.Encode(&wire.SignedAbsence{Statement: a, Signatures: vouch(network, &a)[:signers]})
}

func unchanged(*wire.Absence) {}

func TestForgedExpiry(t *testing.T) {
	expires := func(edit func(*wire.Absence), signers int) behaviour {
		return func(m *frame.Reply, tag uint64, s *wire.Submission) {
			m.FinalHeader = codec.Encode(finalHeader(network, finalSlot+1, s.Header.Expiry.Std().Add(time.Second)))
			addFinal(m, tag, nil).Absences = [][]byte{absenceOn(2, s, unchanged, 2), absenceOn(1, s, edit, signers)}
		}
	}
	run(t, "honest", func(t *testing.T) {
		honest := newFakes(t, expires(unchanged, 2))
		_, err := dial(t, honest, client.Options{}).Submit(t.Context(), build(t, "chain-1", "chain-2"))
		requireError(t, err, client.CodeExpired, true)
	})

	for name, lie := range map[string]behaviour{
		"one signer":     expires(unchanged, 1),
		"another id":     expires(func(a *wire.Absence) { a.ID[0] ^= 1 }, 2),
		"another chain":  expires(func(a *wire.Absence) { a.Chain = 3 }, 2),
		"a chain twice":  expires(func(a *wire.Absence) { a.Chain = 2 }, 2),
		"a part of time": expires(func(a *wire.Absence) { a.From = a.From.Add(time.Second) }, 2),
	} {
		run(t, name, func(t *testing.T) { requireCaught(t, lie) })
	}
}

func TestForgedBalance(t *testing.T) {
	resigned := func(edit func(i int, r *wire.Reading)) func(int, *wire.SignedReading) {
		return func(i int, r *wire.SignedReading) { edit(i, &r.Statement); *r = *signReading(r.Statement) }
	}
	for name, forge := range map[string]func(int, *wire.SignedReading){
		"another result":   func(_ int, r *wire.SignedReading) { r.Statement.Result = []byte("999") },
		"unsigned":         func(_ int, r *wire.SignedReading) { r.Signatures = nil },
		"another question": resigned(func(_ int, r *wire.Reading) { r.Question[0] ^= 1 }),
		"another chain":    resigned(func(_ int, r *wire.Reading) { r.Chain = 5 }),
		"provisional":      resigned(func(_ int, r *wire.Reading) { r.Provisional = true }),
		"two slots":        resigned(func(i int, r *wire.Reading) { r.Slot += wire.Slot(i) }),
		"long past":        resigned(func(_ int, r *wire.Reading) { r.Time = r.Time.Add(-2 * time.Minute) }),
		"not final":        resigned(func(_ int, r *wire.Reading) { r.Slot++ }),
		"stale":            resigned(func(_ int, r *wire.Reading) { r.Slot = finalSlot - 1 }),
	} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			gateways[0].editReading = forge
			read := func(c *client.Client) (*client.Snapshot, error) {
				mustCommit(t, c, build(t, "chain-1"))
				return c.Read(t.Context(), client.ReadOptions{},
					client.Query{Chain: "chain-1", Name: "balance"}, client.Query{Chain: "chain-2", Name: "balance"})
			}
			_, err := read(dial(t, gateways[:1], client.Options{}))
			requireError(t, err, client.CodeUnverified, false)

			snapshot, err := read(dial(t, gateways, client.Options{}))
			require.NoError(t, err)
			var balance int
			require.NoError(t, snapshot.Readings[1].Decode(&balance))
			require.Equal(t, 100, balance)
		})
	}
}

func TestForgedLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := build(t, "chain-1"), newFakes(t, commits, commits)
		gateways[0].lookup, gateways[1].lookup = commitOf(bodyOf(t, build(t, "chain-1")))[0], commitOf(bodyOf(t, s))[0]
		_, err := dial(t, gateways[:1], client.Options{}).Lookup(t.Context(), s.ID(), "chain-1")
		requireError(t, err, client.CodeUnverified, false)
		outcome, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), s.ID(), "chain-1")
		require.NoError(t, err)
		require.Equal(t, s.ID(), outcome.ID)
	})
}

// orderedAt makes up a final slot whose batch has one section, for the first chain.
func orderedAt(at client.Place, section []byte) *wire.ProvenSlice {
	return orderedUnder(wire.BlockHeader{Time: wire.TimeOf(time.Now())}, at, section)
}

// orderedUnder takes the time and the registry from a header.
func orderedUnder(like wire.BlockHeader, at client.Place, section []byte) *wire.ProvenSlice {
	ref := wire.SectionRef{
		Chain: 1, Length: uint32(len(section)), Root: dispersal.SectionRoot(network.CodingFor(0), section),
	}
	p := &wire.ProvenSlice{Slice: wire.Slice{Batches: []wire.OrderedBatch{
		{Index: at.Batch, Header: wire.BatchHeader{Coding: network.CodingFor(0), Sections: []wire.SectionRef{ref}}},
	}}}
	p.Header = wire.BlockHeader{
		Slot: at.Slot, View: 8, Topics: 1, Slices: merkle.New([]sig.Hash{p.Slice.Digest()}).Root(),
		Time: like.Time, Registry: like.Registry,
	}
	ballot := wire.Ballot{Kind: wire.Finalize, View: 8, Block: p.Header.Hash()}
	p.Finality.Votes = endorse(network.Sequencers(), ballot.Digest(network))
	return p
}

func TestForgedReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := build(t, "chain-1")
		section, other := bodyOf(t, s).AppendEntry(nil, 0), bodyOf(t, build(t, "chain-1")).AppendEntry(nil, 0)
		fetch := func(slice *wire.ProvenSlice, data []byte) (*client.Submission, error) {
			gateways := newFakes(t, commits)
			gateways[0].fetched = &pb.FetchResponse{
				ProvenSlice: codec.Encode(slice), Sections: []*pb.Section{{Chain: "chain-1", Data: data}},
			}
			return dial(t, gateways, client.Options{}).Fetch(t.Context(), s.ID(), place, "chain-1")
		}
		garbled := bytes.Clone(section)
		garbled[len(garbled)-1] ^= 1
		garbled = append(garbled, section...)
		fetched, err := fetch(orderedAt(place, garbled), garbled)
		require.NoError(t, err)
		require.Equal(t, s.Bytes(), fetched.Bytes(), "a copy with a bad signature is passed over")

		notFinal, swapped := orderedAt(place, section), orderedAt(place, other)
		notFinal.Finality.Votes[0].Signature[0] ^= 1
		swapped.Slice = orderedAt(place, section).Slice
		for name, slice := range map[string]*wire.ProvenSlice{
			"not final": notFinal, "another slice": swapped, "another section": orderedAt(place, other),
			"another slot":  orderedAt(client.Place{Slot: place.Slot + 1, Batch: place.Batch}, section),
			"another batch": orderedAt(client.Place{Slot: place.Slot}, section),
		} {
			_, err := fetch(slice, section)
			require.Equal(t, client.CodeUnverified, client.CodeOf(err), name)
		}
		_, err = fetch(orderedAt(place, other), other)
		requireError(t, err, client.CodeNotFound, false)
	})
}

// A chain's slice is final and lists the batch too, but without the other chains' sections.
func TestAChainsSliceCannotHideTheRestOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := build(t, "chain-1")
		section := bodyOf(t, s).AppendEntry(nil, 0)
		p := orderedAt(place, section)
		tree := merkle.New([]sig.Hash{{}, p.Slice.Digest()})
		p.Topic, p.Proof = 1, tree.Proof(1)
		p.Header.Topics, p.Header.Slices = 2, tree.Root()
		ballot := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}
		p.Finality.Votes = endorse(network.Sequencers(), ballot.Digest(network))
		require.NoError(t, p.Verify(network))

		gateways := newFakes(t, commits)
		c := dial(t, gateways, client.Options{})
		gateways[0].fetched = &pb.FetchResponse{ProvenSlice: codec.Encode(p), Sections: []*pb.Section{{Data: section}}}
		_, err := c.FetchBatch(t.Context(), place)
		require.Equal(t, client.CodeUnverified, client.CodeOf(err))
		gateways[0].fetched.Sections = nil
		_, err = c.Fetch(t.Context(), s.ID(), place, "chain-2")
		require.Equal(t, client.CodeUnverified, client.CodeOf(err), "and not that it was never saved")
	})
}
