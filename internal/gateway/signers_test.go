package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
)

func TestEachKindOfSignatureIsCheckedBesideTheOthers(t *testing.T) {
	w := newWorld(t)
	var forged, honest []*attempt
	for _, first := range wiretest.Kinds {
		for _, second := range wiretest.Kinds {
			s := wiretest.Sign(w.Network, w.sign(time.Minute, add(1), add(2)), first, second)
			data := codec.Encode(s)
			s.Legs[len(forged)%2].Signature[5] ^= 1
			forged, honest = append(forged, w.submit(0, s)), append(honest, w.submitBytes(0, data))
		}
	}
	for i := range honest {
		require.Equal(t, refusal.BadSignature, w.await(time.Second, forged[i]).Refusal.Code)
		w.commits(time.Second, honest[i])
	}
}

func TestAPasskeyThatSortsItsClientDataCanSign(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.submit(0, wiretest.SignSorted(w.Network, w.sign(time.Minute, add(1)))))
}

func TestACallerPaysForItsBadSignaturesOfTheCostlyKinds(t *testing.T) {
	t.Parallel()
	for _, kind := range []sig.Kind{sig.Ethereum, sig.Passkey} {
		t.Run(kind.String(), func(t *testing.T) {
			w := newWorld(t)
			signed := func() *wire.Submission { return wiretest.Sign(w.Network, w.sign(time.Minute, add(1)), kind) }
			forged, codes := signed(), map[refusal.Code]int{}
			forged.Legs[0].Signature[5] ^= 1
			var flood []*attempt
			for w.caller = "forger"; len(flood) < 2000; w.Run(time.Millisecond / 4) {
				flood = append(flood, w.submit(0, forged))
			}
			plain := w.send(add(1))
			w.caller = "another"
			w.commits(time.Second, plain, w.submit(0, signed()))
			for _, a := range flood {
				codes[w.await(0, a).Refusal.Code]++
			}
			require.Less(t, codes[refusal.BadSignature]*kind.Weight(), 2000)
			require.Equal(t, len(flood), codes[refusal.BadSignature]+codes[refusal.OverQuota])

			w.Run(time.Second)
			w.caller = "forger"
			w.commits(time.Second, w.submit(0, signed()))
		})
	}
}

func TestALegOfSeveralCallsRunsThemAll(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Minute, add(1), add(2))
	wiretest.LongTerms["calls"](&s.Legs[1])
	w.commits(time.Second, w.submit(0, wiretest.Sign(w.Network, s, sig.Ed25519, sig.Ethereum)))
	w.requireTotal(0, 2, 2)
}

func TestACallersForgeriesAreNotCheckedForEver(t *testing.T) {
	w := newWorld(t)
	forge := func() *attempt {
		s := w.sign(time.Minute, add(1))
		s.Legs[0].Signature[40]++
		return w.submit(0, s)
	}
	var flood []*attempt
	for w.caller = "forger"; len(flood) < 3000; w.Run(time.Millisecond / 10) {
		flood = append(flood, forge())
	}
	require.Equal(t, refusal.BadSignature, w.await(time.Second, flood[900]).Refusal.Code)
	codes := map[refusal.Code]int{}
	for _, a := range flood {
		codes[w.await(time.Second, a).Refusal.Code]++
	}
	require.Less(t, codes[refusal.BadSignature], 1400, "a second's allowance, and that of the flood's 0.3 s")
	require.Equal(t, len(flood), codes[refusal.BadSignature]+codes[refusal.OverQuota])
	w.caller = "another"
	w.commits(time.Second, w.send(add(1)))
	w.Run(2 * time.Second)
	w.caller = "forger"
	w.commits(time.Second, w.send(add(1)))
}
