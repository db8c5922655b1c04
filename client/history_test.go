package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

func (l live) history(t *testing.T) {
	shop := client.GenerateKey().Public()
	pay := func() client.ChainOutcome {
		leg := client.Leg{Chain: "pay-0", Method: bank.CallTransfer, Args: bank.Payment{To: shop, Amount: 1}}
		outcome := mustCommit(t, l.c, l.build(t, draftOf(leg)))
		own := outcome.Legs[0]
		require.WithinDuration(t, time.Now(), own.Time, time.Minute)
		return client.ChainOutcome{
			ID: outcome.ID, Place: own.Place, Slot: own.Slot, Index: own.Index, Time: own.Time, Signer: alice.Public(),
			Method: bank.CallTransfer, Events: own.Events,
		}
	}
	list := func(options client.HistoryOptions, more bool, want ...client.ChainOutcome) (next string) {
		options.Account, options.Limit = shop, 2
		page, err := l.c.History(t.Context(), "pay-0", options)
		require.NoError(t, err)
		require.Equal(t, []any{want, more}, []any{page.Outcomes, page.More})
		return page.Next
	}
	next := list(client.HistoryOptions{OldestFirst: true}, false)
	first, second, third := pay(), pay(), pay()
	next = list(client.HistoryOptions{OldestFirst: true, Cursor: next}, true, first, second)
	list(client.HistoryOptions{OldestFirst: true, Cursor: next}, false, third)
	list(client.HistoryOptions{Cursor: list(client.HistoryOptions{}, true, third, second)}, false, first)

	for span, err := range l.c.Events(t.Context(), "pay-0", third.Slot) {
		require.NoError(t, err)
		require.Equal(t, []client.ChainOutcome{third}, span.Outcomes)
		break
	}
	_, err := l.c.History(t.Context(), "pay-0", client.HistoryOptions{Cursor: "last"})
	requireError(t, err, client.CodeMalformed, false)
	_, err = l.c.History(t.Context(), "pay-0", client.HistoryOptions{Limit: 101})
	requireError(t, err, client.CodeTooLarge, false)
}
