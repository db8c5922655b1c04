package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

func (l live) keyProofs(t *testing.T) {
	prove := func(options client.ReadOptions, key string) *client.KeyProof {
		p, err := l.c.ProveKey(t.Context(), options, "pay-0", []byte(key))
		require.NoError(t, err)
		return p
	}
	key := bank.Balances.Key(alice.Public())
	before := prove(client.ReadOptions{}, key)
	outcome, err := l.c.Submit(t.Context(), l.build(t, draftOf(transfer(0, 7))))
	require.NoError(t, err)
	after := prove(client.ReadOptions{Exactly: outcome.Slot}, key)
	had, _ := app.DecodeCounter(before.Value)
	require.EqualValues(t, app.EncodeCounter(had-7), after.Value)
	require.Equal(t, before, prove(client.ReadOptions{Exactly: before.Slot}, key))
	require.Empty(t, prove(client.ReadOptions{}, "no such key").Value)

	after.Value = before.Value
	require.Equal(t, client.CodeUnverified, client.CodeOf(after.Verify()))
	_, err = l.c.ProveKey(t.Context(), client.ReadOptions{Provisional: true}, "pay-0", []byte(key))
	require.Equal(t, client.CodeMalformed, client.CodeOf(err))
}
