package client_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const vectorsPath = "../clients/vectors.json"

var rewrite = flag.Bool("rewrite", false, "write "+vectorsPath+" anew")

// vectorTime is that of the final header, which is past the expiry of the submissions.
var vectorTime = time.UnixMilli(1_800_000_001_000)

type object = map[string]any

func hexOf(v codec.Value) string { return hex.EncodeToString(codec.Encode(v)) }

// TestVectors pins every format that a client signs or verifies. The TypeScript tests read the same file. Its keys are:
//
//	submissions              drafts, with their id and signed bytes. not_before is 0. Arguments are compact JSON, and {} if null.
//	                         The decider "" is the bundle's one contended chain, and "-" is none
//	final_header             the one by which to judge all the statements
//	commit, abort, absence   words on the last submission. The last two are each one chain's
//	ahead                    chain 2's word on it, signed ahead. All but "holds" must be refused
//	reading                  chain 1's answer to balance with {"of":1}
//	listing                  a page of the second user's history on chain 2, before 350.2, with limit 1
//	span, cut_spans          spans of chain 2 from slot 100
//	registry                 proven_registry adds a chain and replaces executors. Under members it hands over, and the other two
//	                         must be refused
//	receipt, sections        a saved batch, and the roots of sections whose byte i is i × i + 1
//	invalid_proofs           proofs that hold or not
//	log_proofs               bundles with their logs
//	version_4                a network of its own, with a bundle that all three kinds of signer sign, entries of chain 1 that count
//	                         or not, a pass with its digest, and the registries of two made-up later releases
//	signatures, zero_signer  cases on which Ed25519 libraries differ, and a leg that nodes refuse
//	stream                   frames of the stream
func TestVectors(t *testing.T) {
	v := vectors{t, sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 7, Gateways: 1, Chains: 3, Executors: 3},
		func(g *wire.Genesis) {
			g.Version = 3 // so that these vectors keep the bytes that they were released with
			g.Params = wire.Params{
				Deadline: 200, ReportAge: 80, Patience: 20, Heartbeat: 10, BatchLife: 500, SlotMicros: 9000,
				LifetimeSeconds: 600,
				StorageGroups:   1,
			}
			g.Chains[1].Contended, g.Chains[1].HoldsFor, g.Chains[2].Quota = true, []wire.ChainID{1}, math.MaxUint64
			g.Admins, g.Chains[0].Owner = wire.Admins{Keys: []sig.PublicKey{alice.Public()}, Threshold: 1}, bob.Public()
		})}
	submissions, bundle := v.submissions()
	requirePinned(t, vectorsPath, object{
		"genesis": v.n.Genesis, "network_id": v.n.ID, "seeds": []client.Seed{alice.Seed(), bob.Seed()},
		"submissions": submissions, "commit": v.commit(bundle), "abort": v.abort(bundle), "absence": v.absence(bundle),
		"final_header": hexOf(finalHeader(v.n, 400, vectorTime)), "final_time_ms": vectorTime.UnixMilli(),
		"reading": v.reading(), "span": v.span(bundle), "cut_spans": v.cutSpans(bundle),
		"receipt": v.receipt(bundle), "sections": sectionVectors(),
		"invalid_proofs": v.invalidProofs(), "signatures": v.signatures(), "registry": v.registry(),
		"log_proofs":  v.logProofs(),
		"ahead":       v.ahead(bundle),
		"stream":      v.stream(bundle),
		"listing":     v.listing(bundle),
		"zero_signer": v.zeroSigner(bundle),
		"version_4":   version4Vectors(t),
	})
}

// requirePinned compares vectors with their file, which -rewrite first writes anew.
func requirePinned(t *testing.T, path string, vectors object) {
	got, err := json.MarshalIndent(vectors, "", " ")
	require.NoError(t, err)
	if got = append(got, '\n'); *rewrite {
		require.NoError(t, os.WriteFile(path, got, 0o644))
	}
	want, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(want), string(got),
		"a signed format has changed: run go test ./client -run Vectors -rewrite, and update clients/typescript")
}

type vectors struct {
	t *testing.T
	n *wire.Network
}

// submissions lists drafts with what they become when signed by both seeds, and returns the last.
func (v vectors) submissions() (all []object, last *wire.Submission) {
	one, two := client.Leg{Chain: "chain-1", Method: "ping"}, client.Leg{Chain: "chain-2", Method: "ping"}
	for _, d := range []client.Draft{
		{Legs: []client.Leg{two}},
		{Legs: []client.Leg{one, two}, Decider: client.NoDecider},
		{Legs: []client.Leg{one, two}, Decider: "chain-1"},
		{Legs: []client.Leg{one, two}, Amounts: []client.Amount{
			{Name: "proceeds", Setter: "chain-2", Min: 990, Max: math.MaxInt64}, {Name: "fee_2", Setter: "chain-1"},
		}},
		{
			Legs: []client.Leg{
				{Chain: "chain-3", Method: "send", Args: object{"amount": uint64(math.MaxUint64)}, Memo: make([]byte,
					130)},
				{Chain: "chain-2", Method: "tüür", Args: object{"note": "⚓"}, Signer: bob.Public()},
			},
			Messages: []client.Message{{From: "chain-3", To: "chain-2", Data: []byte{0, 255}}},
		},
	} {
		d.Expiry, d.Salt = time.UnixMilli(1_800_000_000_123), [8]byte{1, 2, 3, 4, 5, 6, 7, 8}
		s, err := client.Build(v.n, d, alice, bob)
		require.NoError(v.t, err)
		legs, messages := []object{}, []object{}
		for i, leg := range s.Draft().Legs {
			legs = append(legs, object{
				"chain": leg.Chain, "method": leg.Method, "args": d.Legs[i].Args, "memo": hex.EncodeToString(leg.Memo),
				"signer": leg.Signer,
			})
		}
		for _, m := range d.Messages {
			messages = append(messages, object{"from": m.From, "to": m.To, "data": hex.EncodeToString(m.Data)})
		}
		amounts := []object{}
		for _, a := range d.Amounts {
			amounts = append(amounts, object{"name": a.Name, "setter": a.Setter, "min": a.Min, "max": a.Max})
		}
		all, last = append(all, object{
			"legs": legs, "messages": messages, "amounts": amounts, "decider": d.Decider, "expiry_ms": d.Expiry.UnixMilli(),
			"salt": hex.EncodeToString(d.Salt[:]), "id": s.ID(), "bytes": hex.EncodeToString(s.Bytes()),
		}), new(wire.Submission)
		require.NoError(v.t, codec.Decode(s.Bytes(), last))
	}
	return all, last
}

// zeroSigner is a transaction on chain 1 whose signature holds, but which no node takes, since anyone could have made it.
func (v vectors) zeroSigner(like *wire.Submission) object {
	s := wire.Submission{Header: like.Header, Legs: []wire.Leg{{Method: "ping"}}}
	s.Header.Legs, s.Header.Decider, s.Header.Messages = []wire.LegRef{{Chain: 1, Digest: s.Legs[0].Digest()}}, 0, nil
	section := s.AppendEntry(nil, 0)
	require.True(v.t, s.Legs[0].Signer.Verify(s.Header.ID(), s.Legs[0].Signature))
	require.ErrorContains(v.t, wire.Entries(section)[0].Check(v.n, 1), "all zeros")
	return object{"bytes": hexOf(&s), "section": hex.EncodeToString(section)}
}

func (v vectors) signed(statement wire.Statement) string {
	quorum := vouch(v.n, statement)
	return hexOf(statement) + hexOf(codec.Func(func(c *codec.Coder) { codec.List(c, &quorum, wire.MaxMembers) }))
}

func (v vectors) proof(chain wire.ChainID, outcome wire.Outcome) object {
	tree := wire.Outcomes{{}, {}, {}, {}, outcome}.Tree()
	attestation := wire.Attestation{
		Chain: chain, Slot: 300, Time: wire.TimeOf(vectorTime), Root: sig.Hash{7}, Outcomes: tree.Root(), Count: 5, First: 10,
	}
	return object{
		"proven_outcome":     hexOf(&wire.ProvenOutcome{Outcome: outcome, Index: 4, Proof: tree.Proof(4)}),
		"signed_attestation": v.signed(&attestation),
	}
}

// ahead is a commit on chain 2 that was signed ahead: with the proof of its block, and with proofs that do not do.
func (v vectors) ahead(s *wire.Submission) object {
	block, rival := wire.BlockHeader{Slot: 300, View: 300}, wire.BlockHeader{Slot: 300, View: 301}
	with := func(slot wire.Slot, header, voted *wire.BlockHeader, holds bool) object {
		signed := wire.SignedAttestation{
			Statement: wire.Attestation{
				Chain: 2, Slot: slot, Block: block.Hash(), Outcomes: wire.Outcomes{committed(s)}.Tree().Root(), Count: 1,
			},
			Final: &wire.FinalHeader{Header: *header, Finality: v.finality(voted)},
		}
		if header != voted {
			signed.Final.Finality.Descendants[0].Parent = header.Hash()
		}
		signed.Signatures = vouch(v.n, &signed.Statement)
		require.Equal(v.t, holds, signed.Verify(v.n) == nil)
		return object{"proven_outcome": hexOf(&wire.ProvenOutcome{Outcome: committed(s)}), "signed_attestation": hexOf(&signed)}
	}
	return object{
		"holds":   with(300, &block, &block, true),
		"dropped": with(300, &rival, &rival, false), "not_final": with(300, &block, &rival, false),
		"other_slot": with(299, &block, &block, false),
	}
}

func committed(s *wire.Submission) wire.Outcome {
	return wire.Outcome{
		ID: s.Header.ID(), Place: place, Result: []byte(`{"left":9007199254740993}`),
		Events: []wire.Event{{Name: "paid", Data: []byte(`{"amount":3}`)}},
	}
}

func (v vectors) commit(s *wire.Submission) []object {
	return []object{v.proof(3, committed(s)), v.proof(2, committed(s))}
}

// abort has a detail that is not UTF-8, which a client must hash as it is.
func (v vectors) abort(s *wire.Submission) []object {
	reason := wire.Reason{Cause: wire.Failed, Name: "sold_out", Detail: "none left\xe2"}
	return []object{v.proof(2, wire.Outcome{ID: s.Header.ID(), Place: place, Reason: reason, Culprit: 3})}
}

func (v vectors) absence(s *wire.Submission) string {
	return v.signed(new(wire.AbsenceOf(v.n, 2, s.Header.ID(), s.Header.Expiry)))
}

func (v vectors) reading() string {
	question := wire.Question{Query: "balance", Args: []byte(`{"of":1}`)}
	return v.signed(&wire.Reading{
		Chain: 1, Slot: 300, Time: wire.TimeOf(vectorTime), Root: sig.Hash{7}, Question: question.Digest(),
		Result: []byte("5"),
	})
}

func (v vectors) span(s *wire.Submission) object {
	data := codec.Encode(&wire.SlotOutcomes{Slot: 280, Outcomes: wire.Outcomes{{}}})
	data = codec.Append(data, &wire.SlotOutcomes{
		Slot: 300, Time: wire.TimeOf(vectorTime), Outcomes: wire.Outcomes{{}, committed(s)},
		Calls: wire.Calls{{}, {Signer: bob.Public(), Method: "tüür"}},
	})
	span := wire.Span{Chain: 2, From: 100, Until: 400}
	seal(&span, data)
	return object{"signed_span": v.signed(&span), "data": hex.EncodeToString(data)}
}

func seal(span *wire.Span, data []byte) {
	pages, _ := wire.SplitSpan(data)
	span.Seal(data, pages)
}

// cutSpans are the slots 100 to 400 in three spans, since slot 300 takes several.
func (v vectors) cutSpans(s *wire.Submission) (all []object) {
	data := codec.Encode(&wire.SlotOutcomes{Slot: 300, Outcomes: wire.Outcomes{committed(s)}})
	for _, span := range []wire.Span{
		{From: 100, Until: 299, NextPage: 1}, {From: 300, FromPage: 1, Until: 299, NextPage: 2},
		{From: 300, FromPage: 2, Until: 400},
	} {
		span.Chain, span.First = 2, span.FromPage
		seal(&span, data)
		all = append(all, object{"signed_span": v.signed(&span), "data": hex.EncodeToString(data)})
	}
	return all
}

// finality makes a block final through a descendant.
func (v vectors) finality(header *wire.BlockHeader) wire.Finality {
	child := wire.BlockHeader{Slot: header.Slot + 1, View: header.View + 2, Parent: header.Hash()}
	ballot := wire.Ballot{Kind: wire.Finalize, View: child.View, Block: child.Hash()}
	return wire.Finality{Descendants: []wire.BlockHeader{child}, Votes: endorse(v.n.Sequencers(), ballot.Digest(v.n))}
}

// registry adds "chain-4", and replaces an executor of chain 2 in slot 300 and one of chain 1 in slot 299.
func (v vectors) registry() object {
	added := *v.n.Chain(3)
	added.Name, added.Upgrades = "chain-4", []wire.Upgrade{{Slot: 900, Version: 2}}
	added.StateLimit = 5 << 30
	added.Executors = []wire.Member{{Key: sig.PublicKey{4}, Address: "executor.example:1"}}
	p := wire.ProvenRegistry{Amendments: []wire.Amendment{{Slot: 20, Change: wire.Change{Expiry: 5, Chain: added}}}}
	for chain := range wire.ChainID(2) {
		changed := *v.n.Chain(chain + 1)
		changed.Executors = append([]wire.Member{{Key: sig.PublicKey{byte(chain)}}}, changed.Executors[1:]...)
		p.Amendments = append(p.Amendments,
			wire.Amendment{Slot: 299 + wire.Slot(chain), Change: wire.Change{Revision: 1, Chain: changed}})
	}
	p.Header = wire.BlockHeader{Slot: 400, View: 400, Registry: v.n.Amended(p.Amendments...).Registry()}
	p.Finality = v.finality(&p.Header)
	require.NoError(v.t, v.n.Clone().Learn(&p))
	return object{
		"proven_registry": hexOf(&p), "members": v.members(), "first_change_digest": p.Amendments[0].Change.Digest(v.n),
	}
}

// members hands over in slot 30 to the same sequencers but for seat 0, and then makes every other kind of change.
func (v vectors) members() object {
	successor := sig.NewKey(sig.Seed{9})
	seat := func(revision uint32, role wire.Role, index uint8, entry wire.Gateway) wire.Amendment {
		change := wire.Change{Revision: revision, Seat: &wire.SeatChange{Role: role, Index: index, Gateway: entry}}
		return wire.Amendment{Slot: 29 + wire.Slot(revision), Change: change}
	}
	added := wire.Gateway{Member: wire.Member{Key: sig.PublicKey{8}}, URL: "https://added.example", Quota: 1}
	p := wire.ProvenRegistry{Amendments: []wire.Amendment{
		seat(1, wire.RoleSequencer, 0, wire.Gateway{Member: wire.Member{Key: successor.Public()}}),
		seat(2, wire.RoleGateway, uint8(v.n.Gateways().Size()), added), seat(3, wire.RoleGateway, 0, wire.Gateway{}),
		{Slot: 33, Change: wire.Change{Revision: 4, Admins: &wire.Admins{Keys: []sig.PublicKey{{7}}, Threshold: 1}}},
		{Slot: 34, Change: wire.SwitchTo(3)},
		{Slot: 35, Change: wire.Change{Revision: 5, Suspension: &wire.Suspension{Chain: 3, Suspended: true}}},
		{Slot: 36, Change: wire.Change{Revision: 6, Groups: &wire.GroupChange{Add: []wire.Member{{Key: sig.PublicKey{6}}}}}},
		{Slot: 37, Change: wire.Change{Revision: 7, Groups: &wire.GroupChange{Use: []uint32{0, 1}}}},
	}}
	last := wire.BlockHeader{Slot: 30, View: 31, Registry: v.n.Amended(p.Amendments[0]).Registry()}
	p.Amendments[0].Handover = &wire.FinalHeader{Header: last, Finality: v.finality(&last)}
	p.Header = wire.BlockHeader{Slot: 40, View: 50, Registry: v.n.Amended(p.Amendments...).Registry()}
	p.Finality = v.finality(&p.Header)
	require.ErrorIs(v.t, v.n.Clone().Learn(&p), wire.ErrEpoch)
	byRetired := hexOf(&p)

	p.Header.View += wire.Epoch(1).Start()
	ballot := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}.Digest(v.n)
	p.Finality = wire.Finality{Votes: endorse(v.n.Sequencers(), ballot)}
	require.ErrorIs(v.t, v.n.Clone().Learn(&p), wire.ErrNoQuorum)
	withRetired := hexOf(&p)

	p.Finality.Votes[0].Signature = successor.Sign(ballot)
	require.NoError(v.t, v.n.Clone().Learn(&p))
	return object{"proven_registry": hexOf(&p), "by_retired_committee": byRetired, "with_retired_key": withRetired}
}

// receipt saves s in a final slot. A copy with a false signature comes first in each section.
func (v vectors) receipt(s *wire.Submission) object {
	garbled := wire.Submission{Header: s.Header, Legs: []wire.Leg{s.Legs[0], s.Legs[1]}}
	garbled.Legs[0].Signature[0]++
	garbled.Legs[1].Signature[0]++
	batch := wire.BatchHeader{
		Lane: wire.Lane{Nonce: math.MaxUint64}, Sequence: 3, LastSlot: 500, Coding: v.n.CodingFor(0),
	}
	sections := []dispersal.Section{
		{Chain: 2, Data: s.AppendEntry(garbled.AppendEntry(nil, 1), 1)},
		{Chain: 3, Data: s.AppendEntry(garbled.AppendEntry(nil, 0), 0)},
	}
	dispersal.Seal(&batch, sections)
	p := wire.ProvenSlice{Slice: wire.Slice{
		Prev: 6,
		Batches: []wire.OrderedBatch{
			{Index: place.Batch, Root: batch.Root(), Header: batch, Signers: []uint8{0, 1, 2, 4, 6}},
		},
		Reports: []wire.Report{{Chain: 1, Slot: 5, Prev: 2, Verdicts: []wire.Verdict{{Chains: []wire.ChainID{1, 2}}}}},
	}}
	tree := merkle.New([]sig.Hash{p.Slice.Digest(), {1}, {2}, {3}})
	p.Proof = tree.Proof(0)
	p.Header = wire.BlockHeader{
		Slot: place.Slot, View: 9, Time: s.Header.Expiry, Lagging: []wire.ChainID{1}, Topics: 4, Slices: tree.Root(),
	}
	p.Finality = v.finality(&p.Header)
	require.NoError(v.t, p.Verify(v.n))
	return object{
		"proven_slice": hexOf(&p),
		"sections": object{
			"chain-2": hex.EncodeToString(sections[0].Data), "chain-3": hex.EncodeToString(sections[1].Data),
		},
	}
}

// sectionVectors are the roots of sections in which byte i is i*i+1.
func sectionVectors() (all []object) {
	for _, coding := range []wire.Coding{
		{Needed: 1, Shards: 1}, {Needed: 1, Shards: 3}, {Needed: 4, Shards: 12}, {Needed: 14, Shards: 40},
	} {
		for _, length := range []int{1, 1001} {
			section := make([]byte, length)
			for i := range section {
				section[i] = byte(i*i + 1)
			}
			root := dispersal.SectionRoot(coding, section)
			all = append(all, object{"needed": coding.Needed, "shards": coding.Shards, "length": length, "root": root})
		}
	}
	return all
}

// invalidProofs offer shards of a section of 3 in 7 as proof that it is invalid. It is, if its header claims another
// coding for which they have the right size.
func (v vectors) invalidProofs() (all []object) {
	header := wire.BatchHeader{Coding: wire.Coding{Needed: 3, Shards: 7}}
	stores := dispersal.Seal(&header, []dispersal.Section{{Chain: 1, Data: []byte("ab")}})
	for _, c := range []struct {
		needed  uint8
		indices []uint8
		holds   bool
	}{{3, []uint8{6, 1, 4}, false}, {3, []uint8{6, 1}, false}, {2, []uint8{5, 5}, false}, {2, []uint8{5, 1}, true}} {
		var proof wire.ShardAnswer
		for _, i := range c.indices {
			proof.Shards = append(proof.Shards, wire.IndexedShard{Index: i, Shard: stores[i].Shards[0]})
		}
		ref := header.Sections[0]
		rebuilt := dispersal.Rebuild(wire.Coding{Needed: c.needed, Shards: 7}, ref, proof.Shards)
		require.Equal(v.t, c.holds, rebuilt.Settled && rebuilt.Data == nil)
		all = append(all, object{
			"needed": c.needed, "shards": 7, "length": ref.Length, "root": ref.Root, "proof": hexOf(&proof),
			"holds": c.holds,
		})
	}
	return all
}

// signatures include those on which Ed25519 libraries differ: points of small order, and encodings that are not
// minimal.
func (v vectors) signatures() (all []object) {
	digest := sig.Hash{9}
	unreduced := sig.PublicKey{0: 0xee, 31: 0x7f} // the identity, as p+1
	for i := 1; i < 31; i++ {
		unreduced[i] = 0xff
	}
	for _, c := range []struct {
		key       sig.PublicKey
		signature sig.Signature
		valid     bool
	}{
		{alice.Public(), alice.Sign(digest), true},
		{alice.Public(), bob.Sign(digest), false},
		{sig.PublicKey{}, sig.Signature{}, true},
		{unreduced, sig.Signature(append(unreduced[:], make([]byte, 32)...)), true},
		{sig.PublicKey{}, sig.Signature{63: 0x20}, false},
	} {
		require.Equal(v.t, c.valid, c.key.Verify(digest, c.signature))
		all = append(all, object{"key": c.key, "digest": digest, "signature": hexOf(&c.signature), "valid": c.valid})
	}
	return all
}
