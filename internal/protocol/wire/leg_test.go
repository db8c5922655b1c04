package wire_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
)

// signedBy makes a submission with a leg for each kind, edits it, and then binds and signs it.
func signedBy(edit func(*wire.Submission), kinds ...sig.Kind) *wire.Submission {
	s := &wire.Submission{Header: wire.Header{Network: network.ID, Expiry: 1000}}
	for i := range kinds {
		s.Header.Legs = append(s.Header.Legs, wire.LegRef{Chain: wire.ChainID(i + 1)})
		s.Legs = append(s.Legs, wire.Leg{Method: "pay", Args: []byte(`{}`), Memo: []byte{0}})
	}
	if edit != nil {
		edit(s)
	}
	return wiretest.Sign(network, s, kinds...)
}

func inLanes(s *wire.Submission) {
	for i := range s.Legs {
		s.Legs[i].Lane, s.Legs[i].Number = math.MaxUint64, math.MaxUint32
	}
}

// mixedBundle has every kind of signer, and every part that nodes accept.
func mixedBundle() *wire.Submission {
	return signedBy(func(s *wire.Submission) {
		inLanes(s)
		s.Header.Messages = []wire.LegMessage{{From: 1, To: 2, Data: []byte("value")}}
		s.Header.Amounts = wire.OpenAmounts{{Name: "fee", Setter: 2, Max: 9}}
	}, sig.Ethereum, sig.Ed25519, sig.Passkey)
}

// accepted makes a gateway's checks, and holds a client's and the executors' to the same answer.
func accepted(t testing.TB, data []byte) bool {
	var raw wire.RawSubmission
	var s wire.Submission
	wellFormed := new(wire.Splitter).Split(network, data, &raw) == nil
	require.Equal(t, wellFormed, codec.Decode(data, &s) == nil && s.Check(network) == nil)
	if !wellFormed {
		return false
	}
	require.Equal(t, data, codec.Encode(&s))
	var atGateway, onChains wire.Signatures
	atGateway.AddRaw(&raw)
	var each []bool
	for i, leg := range raw.Legs {
		e := wire.EntriesUnder(wire.NewestRules, raw.AppendEntry(nil, i))[0]
		require.NoError(t, e.Check(network, leg.Chain))
		onChains.Add(&e.Header, raw.ID, &e.Leg)
		each = append(each, s.Header.SignedBy(raw.ID, &s.Legs[i]))
	}
	require.Equal(t, each, atGateway.Verify())
	require.Equal(t, each, onChains.Verify())
	return !slices.Contains(each, false)
}

func TestNoBitOfASignedBundleCanBeChanged(t *testing.T) {
	data := codec.Encode(mixedBundle())
	require.True(t, accepted(t, data))
	for at := range data {
		for _, bit := range []byte{0x01, 0x80} {
			changed := slices.Clone(data)
			changed[at] ^= bit
			require.False(t, accepted(t, changed), "byte %d", at)
		}
	}
}

func TestAWalletsSignatureCountsAgainOnlyForTheSameDigest(t *testing.T) {
	for i, edit := range []func(*wire.Leg){
		func(*wire.Leg) {}, func(l *wire.Leg) { l.Lane-- }, func(l *wire.Leg) { l.Number-- }, func(l *wire.Leg) { l.Signature[0]++ },
	} {
		s := signedBy(inLanes, sig.Ethereum, sig.Ethereum)
		require.Equal(t, s.Legs[0].Signature, s.Legs[1].Signature)
		edit(&s.Legs[1])
		require.Equal(t, i == 0, accepted(t, codec.Encode(s)))
	}
}

// Each of three legs has one of two signers, and is left true, or gets a false signature or another number.
func TestASignatureThatLegsShareIsCheckedOnceAndCountsForEach(t *testing.T) {
	keys := []*sig.Key{sig.NewKey(sig.Seed{1}), sig.NewKey(sig.Seed{2})}
	for choice := range 6 * 6 * 6 {
		s := signedBy(inLanes, sig.Ed25519, sig.Ed25519, sig.Ed25519)
		picks, distinct := []int{choice % 6, choice / 6 % 6, choice / 36}, map[int]bool{}
		for i, pick := range picks {
			s.Legs[i].Signer, distinct[pick] = keys[pick/3].Public(), true
			s.Header.Legs[i].Digest = s.Legs[i].Digest()
		}
		for i, pick := range picks {
			leg := &s.Legs[i]
			switch leg.Signature = keys[pick/3].Sign(wire.InLane(s.Header.ID(), leg.Lane, leg.Number)); pick % 3 {
			case 1:
				leg.Signature[40]++
			case 2:
				leg.Number--
			}
		}
		data := codec.Encode(s)
		require.Equal(t, !slices.ContainsFunc(picks, func(pick int) bool { return pick%3 != 0 }), accepted(t, data))

		var raw wire.RawSubmission
		var signatures wire.Signatures
		require.NoError(t, new(wire.Splitter).Split(network, data, &raw))
		signatures.AddRaw(&raw)
		require.Equal(t, len(distinct), signatures.Batch().Len())
	}
}

func TestALaneIsSignedAndLeavesTheIDAlone(t *testing.T) {
	for _, kind := range wiretest.Kinds {
		plain, numbered := signedBy(nil, kind), signedBy(inLanes, kind)
		require.Equal(t, plain.Header.ID(), numbered.Header.ID())
		require.True(t, accepted(t, codec.Encode(plain)) && accepted(t, codec.Encode(numbered)), kind)
		inLanes(plain)
		numbered.Legs[0].Lane, numbered.Legs[0].Number = 0, 0
		require.False(t, accepted(t, codec.Encode(plain)) || accepted(t, codec.Encode(numbered)), kind)

		plain.Legs[0].Lane = 0
		require.ErrorIs(t, plain.Check(network), wire.ErrShape, "no signature covers a number without a lane")
	}
}

func TestASubmissionAtTheLimitHasRoomForItsLanes(t *testing.T) {
	s := signedBy(nil, sig.Ed25519, sig.Ed25519)
	s.Legs[0].Memo = make([]byte, 1<<17)
	s.Legs[0].Memo = make([]byte, 1<<17+wire.MaxSubmissionBytes-len(codec.Encode(s)))
	for range 2 {
		require.NoError(t, wire.CheckSize(codec.Encode(s)))
		s.Legs[1].Memo = []byte{0, 0}
		require.ErrorContains(t, wire.CheckSize(codec.Encode(s)), "the limit is")
		s.Legs[1].Memo = []byte{0}
		inLanes(s)
	}
}

func onFirstLeg(edit func(*wire.Leg)) func(*wire.Submission) {
	return func(s *wire.Submission) { edit(&s.Legs[0]) }
}

func TestTheIDCoversALegsAccountAndAllItsCalls(t *testing.T) {
	for name, edit := range wiretest.LongTerms {
		for _, kind := range wiretest.Kinds {
			require.True(t, accepted(t, codec.Encode(signedBy(onFirstLeg(edit), kind))), name)
			changed := signedBy(nil, kind)
			edit(&changed.Legs[0])
			require.False(t, accepted(t, codec.Encode(changed)), name)
		}
	}
	for _, account := range []sig.PublicKey{{}, wiretest.Key.Public()} {
		require.ErrorIs(t, signedBy(onFirstLeg(func(l *wire.Leg) { l.Account = &account }), sig.Ed25519).Check(network), wire.ErrShape)
	}
}

func TestOnlyAPasskeysLegHasAnAssertion(t *testing.T) {
	for _, kind := range []sig.Kind{sig.Ed25519, sig.Ethereum} {
		s := signedBy(nil, kind)
		s.Legs[0].Assertion = wiretest.Passkey.Assert(s.Header.ID())
		require.ErrorIs(t, s.Check(network), wire.ErrShape)
	}
}

func TestAHeaderListsJustTheWalletsThatSign(t *testing.T) {
	for _, wallets := range []uint8{0b010, 0b011, 0b101} {
		s := signedBy(nil, sig.Ethereum, sig.Ed25519)
		s.Header.Wallets = wallets
		require.ErrorIs(t, s.Check(network), wire.ErrShape, "%b", wallets)
	}
	s := signedBy(nil, sig.Ethereum)
	s.Header.Wallets, s.Header.Legs[0].Digest = 0, s.Legs[0].Digest()
	require.ErrorIs(t, s.Check(network), wire.ErrShape, "no wallet could show this leg")
}

// A lying gateway may have put any bytes in an old slot, and that slot must replay as it ran.
func TestASectionEndsAtTheFirstEntryThatItsRulesCannotRead(t *testing.T) {
	plain := signedBy(nil, sig.Ed25519).AppendEntry(nil, 0)
	for name, c := range map[string]struct {
		entry []byte
		want  []int // under the rules from version 1 on
	}{
		"a start time":   {signedBy(func(s *wire.Submission) { s.Header.NotBefore = 1 }, sig.Ed25519).AppendEntry(nil, 0), []int{1, 3, 3, 3}},
		"a lane":         {signedBy(inLanes, sig.Ed25519).AppendEntry(nil, 0), []int{1, 1, 1, 3}},
		"a wallet":       {signedBy(nil, sig.Ethereum).AppendEntry(nil, 0), []int{1, 1, 1, 3}},
		"a passkey":      {signedBy(nil, sig.Passkey).AppendEntry(nil, 0), []int{1, 1, 1, 3}},
		"a later format": {[]byte{5, 2, 0xff, 0xff}, []int{1, 1, 1, 1, 2}},
	} {
		for i, want := range c.want {
			require.Len(t, wire.EntriesUnder(wire.Rules(i+1), slices.Concat(plain, c.entry, plain)), want, "%s under %d", name, i+1)
		}
	}
}

func FuzzSignedSubmissions(f *testing.F) {
	seeds := [][]byte{codec.Encode(mixedBundle()), codec.Encode(signedBy(inLanes, sig.Ed25519))}
	signed := map[string]bool{string(seeds[0]): true, string(seeds[1]): true}
	for _, edit := range wiretest.LongTerms {
		seeds = append(seeds, codec.Encode(signedBy(onFirstLeg(edit), sig.Ethereum)))
		signed[string(seeds[len(seeds)-1])] = true
	}
	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		wire.Entries(data)
		var s wire.Submission
		decodes := codec.Decode(data, &s) == nil
		for i := range s.Legs {
			s.Legs[i].Pass = nil // which no signer signs
		}
		require.Equal(t, decodes && signed[string(codec.Encode(&s))], accepted(t, data))
	}, seeds...)
}

func FuzzSeveralCalls(f *testing.F) {
	_, seed := (&wire.Leg{Method: "a", MoreCalls: []wire.LegCall{{Method: "b", Args: []byte("{}")}}}).AsOneCall()
	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		_ = codec.Decode(data, new(wire.IssuedPass))
		if calls := wire.CallsOf(wire.SeveralCalls, data); len(calls) > 1 {
			_, again := (&wire.Leg{Method: calls[0].Method, Args: calls[0].Args, MoreCalls: calls[1:]}).AsOneCall()
			require.Equal(t, data, again)
		}
	}, seed, codec.Encode(new(wire.IssuedPass)))
}
