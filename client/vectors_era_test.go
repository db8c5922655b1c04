package client_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const eraVectorsPath = "../clients/era-vectors.json"

// eraCase is what one client is shown in turn, and what it must make of each. The Go client is held to it as it is written.
type eraCase struct {
	t     *testing.T
	n     *wire.Network
	judge *proof.Verifier
	Name  string   `json:"name"`
	Steps []object `json:"steps"`
}

func (c *eraCase) step(what object, err error, holds bool) *eraCase {
	require.Equal(c.t, holds, err == nil, "%s, step %d: %v", c.Name, len(c.Steps), err)
	what["holds"], what["era"], what["changes"] = holds, c.n.Era(), c.n.Registry().Changes
	c.Steps = append(c.Steps, what)
	return c
}

func (c *eraCase) learns(p *wire.ProvenRegistry, holds bool) *eraCase {
	return c.step(object{"proven_registry": hexOf(p)}, c.n.LearnAsClient(p), holds)
}

func (c *eraCase) restores(from *wire.Network) *eraCase {
	return c.step(object{"registry_file": hex.EncodeToString(from.Saved())}, c.n.RestoreAsClient(from.Saved()), true)
}

func (c *eraCase) header(f wire.FinalHeader, holds bool) *eraCase {
	return c.step(object{"final_header": hexOf(&f)}, f.Finality.Verify(c.n, &f.Header), holds)
}

// span shows one that was signed in one era beside a recent header of another, or of the same.
func (c *eraCase) span(signed, headed *wire.Network, slot wire.Slot, holds bool) *eraCase {
	final := finalize(headed, wire.BlockHeader{Slot: slot, Time: wire.TimeOf(vectorTime)})
	s := &wire.SignedSpan{Statement: wire.Span{Chain: 1, From: 1, Until: 7, Outcomes: wire.SpanDigest(nil)}}
	s.Signatures = vouch(signed, &s.Statement)
	what := object{"final_header": hexOf(&final), "signed_span": hexOf(s)}
	judge, err := c.judge.Judge(codec.Encode(&final), vectorTime)
	if err == nil {
		err, what["next"] = judge.Check(s)[0], judge.CursorAt(wire.Position{Slot: 8}).String()
	}
	return c.step(what, err, holds)
}

// cursor wants a rollback to kept, unless that is zero.
func (c *eraCase) cursor(text string, kept wire.Slot) *eraCase {
	cursor, err := wire.ParseCursor(text)
	require.NoError(c.t, err)
	what := object{"cursor": text}
	if back := c.n.RollbackOf(cursor); back != nil {
		require.Equal(c.t, kept, back.Kept, c.Name)
		what["rollback"], err = object{"kept": back.Kept, "cursor": back.Cursor}, errors.New("rolled back")
	}
	return c.step(what, err, kept == 0)
}

// amendedAt returns a registry that has learnt a change in a slot.
func amendedAt(t *testing.T, n *wire.Network, slot wire.Slot, change wire.Change) *wire.Network {
	change.Revision = n.LineupRevision() + 1
	a := wire.Amendment{Slot: slot, Change: change}
	h := wire.BlockHeader{Slot: slot, View: n.Epoch().Start() + wire.View(slot), Time: 1, Registry: n.Amended(a).Registry()}
	votes := wire.Finality{Votes: endorse(n.Sequencers(), wire.Ballot{Kind: wire.Finalize, View: h.View, Block: h.Hash()}.Digest(n))}
	n = n.Clone()
	require.NoError(t, n.Learn(&wire.ProvenRegistry{Header: h, Finality: votes, Amendments: []wire.Amendment{a}}))
	return n
}

// edited returns the proof of a registry whose last amendment, which begins an era, has been changed.
func edited(t *testing.T, n *wire.Network, edit func(*wire.Amendment)) *wire.ProvenRegistry {
	p := new(wire.ProvenRegistry)
	require.NoError(t, codec.Decode(codec.Encode(n.Prove(0)), p))
	edit(&p.Amendments[len(p.Amendments)-1])
	return p
}

// resigned is edited, but with valid signatures under the changed record.
func resigned(t *testing.T, n *wire.Network, edit func(*wire.Era)) *wire.ProvenRegistry {
	return edited(t, n, func(a *wire.Amendment) {
		edit(a.Change.Era)
		a.Consent.Approvals[0].Signature = sim.AdminKey.Sign(a.Change.Era.Name(n))
		a.Consent.Renunciations = endorse(n.Sequencers(), a.Change.Era.RenunciationDigest(n))
	})
}

// TestEraVectors pins how a client enters an era, and what it believes there. The TypeScript tests read the same file.
func TestEraVectors(t *testing.T) {
	r := newRecoveries()
	first, lossy, unwitnessed := r.first, r.next(wire.Era{}), r.next(wire.Era{Unwitnessed: true})
	kept := lossy.Eras()[0].Kept
	at := func(n *wire.Network, slot wire.Slot) wire.FinalHeader {
		return finalize(n, wire.BlockHeader{Slot: slot, Time: 2})
	}
	var cases []*eraCase
	show := func(name string) *eraCase {
		n := first.Clone()
		cases = append(cases, &eraCase{t: t, n: n, judge: proof.NewVerifier(n), Name: name})
		return cases[len(cases)-1]
	}

	show("a recovery that loses slots").span(first, first, 20, true).header(at(first, 7), true).
		learns(lossy.Prove(0), true).learns(lossy.Prove(0), true).
		header(at(first, 4), true).header(kept.Final, true).header(at(first, 5), false).header(at(first, 7), false).
		span(first, first, 20, false).span(lossy, first, 4, false).span(lossy, lossy, 6, false).
		span(first, lossy, 9, false).span(lossy, lossy, 9, true).
		cursor("6", 0).cursor("6.1", 5).cursor("7", 5).cursor(first.CursorAt(7), 5).cursor(lossy.CursorAt(7), 0)

	tail := finalize(first, wire.BlockHeader{Slot: 6, Parent: kept.Final.Header.Hash(), Time: 1}).Header
	notarize := wire.Ballot{Kind: wire.Notarize, View: tail.View, Block: tail.Hash()}
	successor := wire.SeatChange{Role: wire.RoleSequencer, Index: 3}
	successor.Key, successor.Address = bob.Public(), "host:1"
	lossless := sim.Recovered(first, wire.Era{Time: 2, Lossless: true, Changes: []wire.Change{{Seat: &successor}}, Kept: wire.LogEnd{
		Final: kept.Final, Tail: []wire.BlockHeader{tail}, Notarization: wire.Finality{Votes: endorse(first.Sequencers(), notarize.Digest(first))},
	}})
	show("a recovery that keeps a notarized block, and loses nothing").
		learns(resigned(t, lossless, func(e *wire.Era) { e.Kept.Notarization.Votes[0].Signature[0]++ }), false).
		learns(lossless.Prove(0), true).header(wire.FinalHeader{Header: tail}, true).header(at(first, 6), false).
		span(lossless, lossless, 9, true).cursor("9", 0)

	show("a record needs its block's votes, the admins and enough sequencers").
		learns(resigned(t, lossy, func(e *wire.Era) { e.Kept.Final.Header.Time = 0 }), false).
		learns(edited(t, lossy, func(a *wire.Amendment) { a.Consent.Approvals = nil }), false).
		learns(edited(t, lossy, func(a *wire.Amendment) { a.Consent.Approvals[0].Signature[0]++ }), false).
		learns(edited(t, lossy, func(a *wire.Amendment) { a.Consent.Renunciations = a.Consent.Renunciations[:1] }), false).
		learns(edited(t, lossy, func(a *wire.Amendment) { a.Consent.Renunciations[1] = a.Consent.Renunciations[0] }), false).
		learns(edited(t, lossy, func(a *wire.Amendment) { a.Consent.Renunciations = a.Consent.Renunciations[:2] }), true)

	show("the admins' word alone must come by hand").learns(unwitnessed.Prove(0), false).restores(unwitnessed).
		span(unwitnessed, unwitnessed, 9, true)

	again := sim.Recovered(lossy, wire.Era{Kept: kept, Nonce: sig.Hash{1}})
	show("one backup is restored twice").learns(lossy.Prove(0), true).span(lossy, lossy, 20, true).
		learns(again.Prove(0), true).learns(lossy.Prove(0), false).
		header(at(lossy, 7), false).span(lossy, again, 9, false).span(again, again, 9, true).cursor(lossy.CursorAt(7), 5)

	retired := amendedAt(t, first, 8, wire.Change{Admins: &wire.Admins{Keys: []sig.PublicKey{alice.Public()}, Threshold: 1}})
	show("retired admins cannot go back to when they were in office").learns(retired.Prove(0), true).learns(lossy.Prove(0), false).
		learns(sim.Recovered(retired, wire.Era{Kept: kept}, sim.AdminKey, alice).Prove(0), true)

	handedOver := amendedAt(t, lossy, 8, wire.Change{Seat: &successor})
	second := sim.Recovered(handedOver, wire.Era{Kept: wire.LogEnd{Final: at(handedOver, 12)}})
	amended := amendedAt(t, second, 14, wire.Change{Admins: &wire.Admins{Keys: []sig.PublicKey{bob.Public()}, Threshold: 1}})
	for _, known := range []*wire.Network{lossy, second} {
		show(fmt.Sprint("two eras with changes in each, of which it knows ", known.Registry().Changes)).learns(known.Prove(0), true).
			learns(amended.Prove(known.Registry().Changes), true).header(at(handedOver, 10), true).header(at(handedOver, 13), false).
			span(amended, amended, 15, true).cursor("13", 5).cursor(lossy.CursorAt(13), 0).cursor(lossy.CursorAt(14), 12)
	}

	requirePinned(t, eraVectorsPath, object{"genesis": first.Genesis, "now_ms": vectorTime.UnixMilli(), "cases": cases})
}
