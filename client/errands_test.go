package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// The slots of version 6 have the courier as the signer.
func TestAnErrandsCommitIsShownAsItsPartys(t *testing.T) {
	courier, party := PublicKey{1}, PublicKey{2}
	done := []Event{{Name: errand.EventDone, Data: []byte(`{"party":"` + party.String() + `"}`)}}
	signerOf := func(method string, events []Event) PublicKey {
		return listedOutcome(&wire.Listed{Call: wire.Call{Signer: courier, Method: method}, Outcome: wire.Outcome{Events: events}}, "").Signer
	}
	require.Equal(t, party, signerOf(errand.Call, done))
	require.Equal(t, courier, signerOf(errand.Call, nil), "an abort")
	require.Equal(t, courier, signerOf("transfer", done), "a call that has made the event up")
}
