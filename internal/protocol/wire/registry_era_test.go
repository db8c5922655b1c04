package wire_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// votes are those of the first three sequencers, whose keys no test here replaces.
func votes(n *wire.Network, kind wire.VoteKind, h *wire.BlockHeader) (f wire.Finality) {
	digest := wire.Ballot{Kind: kind, View: h.View, Block: h.Hash()}.Digest(n)
	for _, id := range n.Sequencers().Nodes[:n.Sequencers().Quorum] {
		f.Votes = append(f.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	return f
}

// finalize has n learn a slot with some changes.
func finalize(t *testing.T, n *wire.Network, slot wire.Slot, changes ...wire.Change) wire.FinalHeader {
	after := n
	for _, c := range changes {
		after = after.Amended(wire.Amendment{Slot: slot, Change: c})
	}
	h := wire.BlockHeader{Slot: slot, View: n.Epoch().Start() + wire.View(slot), Time: wire.Time(slot), Registry: after.Registry()}
	final := wire.FinalHeader{Header: h, Finality: votes(n, wire.Finalize, &h)}
	require.NoError(t, n.Learn(&wire.ProvenRegistry{Header: h, Finality: final.Finality, Amendments: after.Amendments()}))
	return final
}

// withTail ends a log two notarized blocks after a final one.
func withTail(n *wire.Network, final wire.FinalHeader) wire.LogEnd {
	end := wire.LogEnd{Final: final}
	for range 2 {
		h := *end.Last()
		h.Slot, h.View, h.Parent = h.Slot+1, h.View+1, h.Hash()
		end.Tail = append(end.Tail, h)
	}
	end.Notarization = votes(n, wire.Notarize, end.Last())
	return end
}

func signRecovery(t *testing.T, n *wire.Network, r *wire.Recovery, witnesses int, admins ...*sig.Key) *wire.ProvenRegistry {
	r.Consent = wire.Consent{}
	for _, key := range admins {
		r.Approve(n, key)
	}
	for _, id := range n.Sequencers().Nodes[:witnesses] {
		r.Renunciations = append(r.Renunciations, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(r.Era.RenunciationDigest(n))})
	}
	p := new(wire.ProvenRegistry)
	require.NoError(t, wire.DecodeUntrusted(codec.Encode(r.Registry()), p))
	return p
}

func planRecovery(t *testing.T, n *wire.Network, era wire.Era) *wire.Recovery {
	r, err := n.PlanRecovery(era, n.Amendments()[:era.Kept.Last().Registry.Changes])
	require.NoError(t, err)
	return r
}

func recovered(n *wire.Network, era wire.Era) *wire.Network {
	return sim.Recovered(n, era, firstAdmin, secondAdmin)
}

func TestWhatNodesSignCountsOnlyInItsEra(t *testing.T) {
	first := governed()
	second := recovered(first, wire.Era{Kept: wire.LogEnd{Final: finalize(t, first, 10)}})
	require.Equal(t, first.ID, first.Era())
	report, root := &wire.Report{Chain: 1}, sig.Hash{1}
	require.Equal(t, first.Digest("harborline/receipt/1", &root), wire.ReceiptDigest(first, root))
	for name, digest := range map[string]func(*wire.Network) sig.Hash{
		"receipt":           func(n *wire.Network) sig.Hash { return wire.ReceiptDigest(n, root) },
		"report":            report.Digest,
		"report on a basis": func(n *wire.Network) sig.Hash { return report.DigestOn(n, wire.Basis{Block: root}) },
		"root":              func(n *wire.Network) sig.Hash { return wire.RootDigest(n, 1, wire.SlotRoot{}) },
		"vote":              wire.Ballot{Kind: wire.Nullify, View: second.Epoch().Start() + 1}.Digest,
	} {
		require.NotEqual(t, digest(first), digest(second), name)
	}
	executors, attestation := first.Executors(1), &wire.Attestation{Chain: 1}
	signature := first.Sign(0, sim.Key(executors.Nodes[0]), attestation)
	require.True(t, signature.Holds(first, executors.Key(0), attestation))
	require.False(t, signature.Holds(second, executors.Key(0), attestation))

	change := newChain("late", member(5))
	require.Equal(t, change.Digest(first), change.Digest(second), "kept blocks hold changes with their signatures")
}

func TestAHeaderOfAnEarlierEraCountsOnlyIfItIsKept(t *testing.T) {
	old := governed()
	early, end := finalize(t, old, 5), withTail(old, finalize(t, old, 10))
	rival, lost := finalize(t, old, 11), finalize(t, old, 13, newChain("lost", member(5)))
	n := recovered(old, wire.Era{Kept: end})
	require.NoError(t, early.Finality.Verify(n, &early.Header))
	require.NoError(t, new(wire.Finality).Verify(n, &end.Tail[0]))
	require.Error(t, rival.Finality.Verify(n, &rival.Header))
	require.Error(t, lost.Finality.Verify(n, &lost.Header))
	require.Equal(t, old.ChainCount()-1, n.ChainCount())
	require.Equal(t, []sig.Hash{n.ID, n.Era()}, []sig.Hash{n.EraAt(12), n.EraAt(13)})

	require.NoError(t, n.Learn(old.Prove(0)))
	n.Adopt(old.Amended(wire.Amendment{Slot: 14, Change: newChain("more", member(6))}))
	require.NotEqual(t, old.Era(), n.Era(), "nobody goes back")
	slice := wire.ProvenSlice{Header: finalize(t, n, 20).Header, Amendments: n.Amendments()}
	require.ErrorIs(t, slice.Teach(governed()), wire.ErrOtherEra)
}

func TestOnlyADrillEntersTheEraOfADrill(t *testing.T) {
	live, drill := governed(), governed()
	drill.Genesis.Drill = true
	end := withTail(live, finalize(t, live, 10))
	rehearsed := planRecovery(t, drill, wire.Era{Kept: end})
	proven := signRecovery(t, drill, rehearsed, 4, firstAdmin, secondAdmin)
	require.NoError(t, drill.LearnAsClient(proven))
	_, unfit := rehearsed.Check(live)
	for _, err := range []error{unfit, live.Learn(proven), live.LearnAsClient(proven), live.Restore(drill.Saved()), live.RestoreAsClient(drill.Saved())} {
		require.ErrorIs(t, err, wire.ErrDrill)
	}
	require.Equal(t, live.ID, live.Era())

	drill = drill.After(0)
	_, unfit = planRecovery(t, live, wire.Era{Kept: end}).Check(drill)
	require.ErrorIs(t, unfit, wire.ErrDrill, "or a drill's sequencers would witness an era that real clients take")
	require.NotEqual(t, new(wire.Pause).Digest(live), new(wire.Pause).Digest(drill))
}

func TestAnEraNeedsItsProofsAndSignatures(t *testing.T) {
	n := governed()
	end := withTail(n, finalize(t, n, 10, newChain("kept", member(5))))
	newAdmin := wire.Amendment{Slot: 9, Change: wire.Change{Revision: 1, Admins: &wire.Admins{Keys: []sig.PublicKey{firstAdmin.Public()}, Threshold: 1}}}
	seat := func(index uint8) []wire.Change {
		return []wire.Change{{Seat: seatChange(n, wire.RoleStorage, index, heldBy(7)).Seat}}
	}
	for name, spoil := range map[string]func(*wire.Recovery){
		"":                           func(r *wire.Recovery) { r.Era.Changes = seat(3) },
		"a seat that is not there":   func(r *wire.Recovery) { r.Era.Changes = seat(9) },
		"a change of the rules":      func(r *wire.Recovery) { r.Era.Changes = []wire.Change{{Rules: 1}} },
		"a loss before the kept end": func(r *wire.Recovery) { r.Era.LostUntil = 9 },
		"no witness of no loss":      func(r *wire.Recovery) { r.Era.Lossless, r.Era.Unwitnessed = true, true },
		"no finality":                func(r *wire.Recovery) { r.Era.Kept.Final.Finality.Votes = nil },
		"no notarization":            func(r *wire.Recovery) { r.Era.Kept.Notarization.Votes = nil },
		"a forged block in the tail": func(r *wire.Recovery) {
			r.Era.Kept.Tail = slices.Clone(r.Era.Kept.Tail)
			r.Era.Kept.Tail[0].Slices[0]++
		},
		"a forged amendment": func(r *wire.Recovery) { r.Before = []wire.Amendment{newAdmin} },
	} {
		r := planRecovery(t, n, wire.Era{Kept: end})
		spoil(r)
		learner := governed()
		require.Equal(t, name == "", learner.Learn(signRecovery(t, n, r, 2, firstAdmin, secondAdmin)) == nil, name)
		require.Equal(t, name == "", learner.Era() != n.ID, name)
	}

	r := planRecovery(t, n, wire.Era{Kept: end})
	require.ErrorIs(t, n.Learn(signRecovery(t, n, r, 4, firstAdmin, stranger)), wire.ErrApproval)
	require.ErrorIs(t, n.Learn(signRecovery(t, n, r, 1, firstAdmin, secondAdmin)), wire.ErrApproval)
	for name, spoil := range map[string]func(*wire.Amendment){
		"an admin's signature": func(a *wire.Amendment) { a.Consent.Approvals[0].Signature[0]++ },
		"a renunciation":       func(a *wire.Amendment) { a.Consent.Renunciations[0].Signature[0]++ },
		"one witness twice":    func(a *wire.Amendment) { a.Consent.Renunciations[1] = a.Consent.Renunciations[0] },
		"the slot":             func(a *wire.Amendment) { a.Slot++ },
		"the revision":         func(a *wire.Amendment) { a.Change.Revision++ },
		"the nonce":            func(a *wire.Amendment) { a.Change.Era.Nonce[0]++ },
	} {
		p := signRecovery(t, n, r, 2, firstAdmin, secondAdmin)
		spoil(&p.Amendments[1])
		require.Error(t, n.Learn(p), name)
	}
	require.ErrorIs(t, n.Allows(approved(n, wire.Change{Era: &r.Era, Expiry: 1000}, firstAdmin, secondAdmin), 50, 500), wire.ErrChange)
}

func TestAClientEntersAnEraWithoutWitnessesOnlyByHand(t *testing.T) {
	n, client := governed(), governed()
	r := planRecovery(t, n, wire.Era{Kept: wire.LogEnd{Final: finalize(t, n, 10)}, Unwitnessed: true})
	require.NoError(t, n.Learn(signRecovery(t, n, r, 0, firstAdmin, secondAdmin)))
	byHand := n.Saved()
	n = recovered(n, wire.Era{Kept: wire.LogEnd{Final: finalize(t, n, 20)}})
	require.ErrorIs(t, client.LearnAsClient(n.Prove(0)), wire.ErrUnwitnessed, "the admins have seated the later witnesses")
	require.NoError(t, client.RestoreAsClient(byHand))
	require.NoError(t, client.LearnAsClient(n.ProveTo(client.Era(), client.Registry().Changes)))
	require.Equal(t, n.Era(), client.Era())
}

func TestRetiredAdminsCannotGoBackToTheirTimeInOffice(t *testing.T) {
	n := governed()
	inOffice := finalize(t, n, 10)
	finalize(t, n, 20, wire.Change{Revision: 1, Admins: &wire.Admins{Keys: []sig.PublicKey{stranger.Public()}, Threshold: 1}})
	r := planRecovery(t, n, wire.Era{Kept: wire.LogEnd{Final: inOffice}, Unwitnessed: true})
	p := signRecovery(t, n, r, 1, firstAdmin, secondAdmin)
	_, err := r.Check(n)
	require.ErrorIs(t, err, wire.ErrApproval, "so no honest sequencer signs")
	require.ErrorIs(t, n.Learn(p), wire.ErrApproval)
	require.ErrorIs(t, governed().LearnAsClient(p), wire.ErrUnwitnessed)
	require.NoError(t, n.Learn(signRecovery(t, n, r, 1, firstAdmin, secondAdmin, stranger)))
}

func TestEachEraKnowsHowMuchOfTheEarlierOnesItKeeps(t *testing.T) {
	first := governed()
	backup := withTail(first, finalize(t, first, 10))
	whole := recovered(first, wire.Era{Kept: withTail(first, finalize(t, first, 20)), Lossless: true})
	cut := recovered(whole, wire.Era{Kept: withTail(whole, finalize(t, whole, 30)), LostUntil: 40})
	restored := recovered(cut, wire.Era{Kept: backup, Lossless: true})
	again := recovered(restored, wire.Era{Kept: backup})
	for i, c := range []struct {
		n, of *wire.Network
		kept  wire.Slot
		lost  bool
	}{
		{whole, whole, math.MaxUint64, false}, {whole, first, 22, false}, {whole, cut, 0, true},
		{cut, whole, 30, true}, {cut, first, 22, true},
		{restored, cut, 10, true}, {restored, first, 10, true}, {again, whole, 10, true}, {again, restored, 10, true},
	} {
		kept, known := c.n.KeptOf(c.of.Era())
		require.Equal(t, []any{c.kept, c.kept != 0, c.lost}, []any{kept, known, c.n.LostSince(c.of.Era())}, i)
	}
	require.Zero(t, whole.OrdersFrom())
	require.Equal(t, cut.OrdersFrom(), restored.OrdersFrom(), "a further era does not shorten the wait")
}

// A node that missed it has the same bytes as in a true recovery, which it must follow.
func TestRetiredAdminsMisleadOnlyANodeThatMissedTheirRetirement(t *testing.T) {
	n := governed()
	inOffice := finalize(t, n, 10)
	finalize(t, n, 20, wire.Change{Revision: 1, Admins: &wire.Admins{Keys: []sig.PublicKey{stranger.Public()}, Threshold: 1}})
	r := planRecovery(t, n, wire.Era{Kept: wire.LogEnd{Final: inOffice}, Unwitnessed: true})
	theirs, unaware := signRecovery(t, n, r, 1, firstAdmin, secondAdmin), governed()
	require.NoError(t, unaware.Learn(theirs))
	require.NotEqual(t, n.Era(), unaware.Era())
	require.Error(t, n.Learn(theirs))
	require.Equal(t, n.ID, n.Era())
}
