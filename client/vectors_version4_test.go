package client_test

import (
	"crypto/elliptic"
	"encoding/hex"
	"encoding/json"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
	"harborline.example/harborline/internal/testing/sim"
)

var wallet, passkey = wiretest.Wallet, wiretest.Passkey

// version4Vectors are those of all that version 4 of the rules has added, on a network that starts with that version.
func version4Vectors(t *testing.T) object {
	v := vectors{t, sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 3, Executors: 1},
		func(g *wire.Genesis) { g.Version, g.Params.ObjectionSeconds, g.Params.SteadySlots = 4, 3600, true })}
	address, pass := wallet.Address(), v.pass()
	return object{
		"genesis": v.n.Genesis, "network_id": v.n.ID,
		"wallet": object{
			"private_key": sig.Seed(wallet), "address": hex.EncodeToString(address[:]), "account": wallet.Signer(),
		},
		"passkey": object{"public_key": hex.EncodeToString(passkey.PublicKey()), "account": passkey.Signer()},
		"bundle":  v.mixedBundle(), "entries": v.entries(), "pass": v.issuedPass(),
		"pass_digest": pass.Digest(v.n, 1, alice.Public()),
		"later_rules": object{"same_format": v.laterRules(wire.ClientFormat), "newer_format": v.laterRules(1000)},
	}
}

// mixedBundle has every kind of signer, and both bytes that a wallet shows as text and bytes that it cannot.
func (v vectors) mixedBundle() object {
	s, err := client.Build(v.n, client.Draft{
		Legs: []client.Leg{
			{Chain: "chain-3", Method: "send", Args: object{"amount": 5}, Memo: []byte{0, 1}},
			{Chain: "chain-2", Method: "tüür", Args: []byte("\ufeff{\"note\":\n\"⚓\"}"), Signer: wallet.Signer()},
			{Chain: "chain-1", Method: "0x", Args: []byte{0xa9, 0, 0x9c}, Signer: passkey.Signer()},
		},
		Messages: []client.Message{
			{From: "chain-3", To: "chain-2", Data: []byte(`{"amount":5}`)}, {From: "chain-2", To: "chain-1", Data: []byte{0, 1}},
		},
		Amounts: []client.Amount{{Name: "proceeds", Setter: "chain-2", Min: 990, Max: math.MaxInt64}},
		Decider: "chain-2", NotBefore: vectorTime.Add(-time.Minute), Expiry: vectorTime, Salt: [8]byte{1},
	}, alice)
	require.NoError(v.t, err)
	var body wire.Submission
	require.NoError(v.t, codec.Decode(s.Bytes(), &body))
	typed, err := s.TypedData(wallet.Signer())
	require.NoError(v.t, err)
	ofWallet, a := wallet.SignRaw(body.Header.DigestToSign(s.ID(), &body.Legs[1])), passkey.Assert(s.ID())
	require.NoError(v.t, s.AddEthereumSignature(wallet.Signer(), ofWallet))
	require.NoError(v.t, s.AddPasskeySignature(responseOf(a)))
	return object{
		"id": s.ID(), "partly_signed": hexOf(&body), "typed_data": json.RawMessage(typed),
		"wallet_signature":   hex.EncodeToString(ofWallet),
		"authenticator_data": hex.EncodeToString(a.AuthenticatorData), "client_data": string(a.ClientData),
		"passkey_signature": hex.EncodeToString(passkey.SignRaw(a)), "bytes": hex.EncodeToString(s.Bytes()),
	}
}

func responseOf(a *sig.Assertion) client.PasskeyAssertion {
	return client.PasskeyAssertion{
		PublicKey: passkey.PublicKey(), AuthenticatorData: a.AuthenticatorData, ClientDataJSON: a.ClientData,
		Signature: passkey.SignRaw(a),
	}
}

// pass is the second user's, for the first on chain 1.
func (v vectors) pass() *wire.Pass {
	p := &wire.Pass{Sponsor: bob.Public(), Expiry: wire.TimeOf(vectorTime), Calls: 100, Bytes: 1 << 20, PeriodSeconds: 60}
	p.Signature = bob.Sign(p.Digest(v.n, 1, alice.Public()))
	return p
}

// issuedPass is the same pass as text.
func (v vectors) issuedPass() client.Pass {
	terms := client.PassTerms{Chain: v.n.Chain(1).Name, Signer: alice.Public(), Expiry: vectorTime, Calls: 100, Bytes: 1 << 20, Period: time.Minute}
	issued, err := client.IssuePass(v.n, bob, terms)
	require.NoError(v.t, err)
	return issued
}

// entries are sections of chain 1 with one transaction each, and whether that takes a place.
func (v vectors) entries() object {
	type edit = func(*wire.Leg)
	none, inLane := func(*wire.Leg) {}, func(l *wire.Leg) { l.Lane, l.Number = math.MaxUint64, 300 }
	all := object{}
	add := func(name string, kind sig.Kind, beforeSigning, after edit, counts bool) {
		s := wire.Submission{
			Header: wire.Header{Network: v.n.ID, Expiry: wire.TimeOf(vectorTime), Legs: []wire.LegRef{{Chain: 1}}},
			Legs:   []wire.Leg{{Method: "ping", Args: []byte(`{}`)}},
		}
		leg := &s.Legs[0]
		beforeSigning(leg)
		id := wiretest.Sign(v.n, &s, kind).Header.ID()
		after(leg)
		require.Equal(v.t, counts, s.Check(v.n) == nil && s.Header.SignedBy(id, leg), name)
		all[name] = object{"section": hex.EncodeToString(s.AppendEntry(nil, 0)), "counts": counts}
	}
	for _, kind := range wiretest.Kinds {
		add(kind.String()+"_in_lane", kind, inLane, none, true)
		add(kind.String()+"_renumbered", kind, inLane, func(l *wire.Leg) { l.Number++ }, false)
		add(kind.String()+"_unsigned", kind, none, func(l *wire.Leg) { l.Signature = sig.Signature{} }, false)
		add(kind.String()+"_for_an_account", kind, wiretest.LongTerms["account"], none, true)
		add(kind.String()+"_with_two_calls", kind, wiretest.LongTerms["calls"], none, true)
	}
	add("with_pass", sig.Ed25519, none, func(l *wire.Leg) { l.Pass = v.pass() }, true)
	add("needless_account", sig.Ed25519, func(l *wire.Leg) { l.Account = new(wiretest.Key.Public()) }, none, false)
	add("number_without_lane", sig.Ed25519, none, func(l *wire.Leg) { l.Number = 1 }, false)
	add("needless_assertion", sig.Ed25519, none, func(l *wire.Leg) { l.Assertion = new(sig.Assertion) }, false)
	add("ethereum_method_not_text", sig.Ethereum, func(l *wire.Leg) { l.Method = "\xff" }, none, true)
	add("passkey_without_assertion", sig.Passkey, none, func(l *wire.Leg) { l.Assertion = nil }, false)
	add("passkey_unverified_user", sig.Passkey, none, func(l *wire.Leg) {
		l.Assertion.AuthenticatorData[32] = 1
		l.Signature = passkey.Sign(l.Assertion)
	}, false)
	add("passkey_high_s", sig.Passkey, none, func(l *wire.Leg) {
		s := l.Signature[32:]
		new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(s)).FillBytes(s)
	}, false)
	return all
}

// laterRules is a proven registry that switches to made-up rules. It then has a change of an unknown kind, and registers
// a fourth chain with every option, and an unknown one.
func (v vectors) laterRules(clientFormat uint32) string {
	chain := wire.Chain{
		Name: "later", Executors: []wire.Member{{Key: sig.PublicKey{5}}}, StateLimit: 1 << 40,
		Options: wire.ChainOptions{
			Sponsors: []sig.PublicKey{bob.Public()}, MaxLegBytes: 4096, Unknown: []byte{1, 2, 3},
			EVM: wire.EVMOptions{ChainID: 7777, BlockMillis: 250, GasPerSecond: 600_000_000},
		},
	}
	p := wire.ProvenRegistry{Amendments: []wire.Amendment{
		{Slot: 10, Change: wire.Change{Rules: 200, ClientFormat: clientFormat}},
		{Slot: 11, Change: wire.Change{Revision: 1, Unknown: &wire.UnknownChange{Kind: 200, Body: []byte{0xff, 0}}}},
		{Slot: 12, Change: wire.Change{Chain: chain}},
	}}
	p.Header = wire.BlockHeader{Slot: 20, View: 20, Registry: v.n.Amended(p.Amendments...).Registry()}
	p.Finality = v.finality(&p.Header)
	var received wire.ProvenRegistry
	require.NoError(v.t, codec.Decode(codec.Encode(&p), &received))
	require.ErrorIs(v.t, v.n.Clone().Learn(&received), wire.ErrNewerRules, "a node stops in any case")
	require.Equal(v.t, clientFormat <= wire.ClientFormat, v.n.Clone().LearnAsClient(&received) == nil)
	return hexOf(&p)
}
