package client_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestADraftWithASaltAndAnExpiryNeverGetsASecondID(t *testing.T) {
	draft := client.Draft{
		Legs: []client.Leg{{Chain: "chain-1", Method: "call"}, {Chain: "chain-3", Method: "call"}},
		Salt: [8]byte{1}, Expiry: time.Now().Add(time.Minute),
	}
	first, err := client.Build(network, draft, alice)
	require.NoError(t, err)

	entry := *network.Chain(3)
	entry.Contended = true
	later := network.Amended(wire.Amendment{Slot: 5, Change: wire.Change{Revision: 1, Chain: entry}})
	_, err = client.Build(later, draft, alice)
	requireError(t, err, client.CodeMalformed, false)

	draft.Decider = client.NoDecider
	again, err := client.Build(later, draft, alice)
	require.NoError(t, err)
	require.Equal(t, first.ID(), again.ID())
}

func TestPrepareKeepsTheStateOutOfARepeatableDraft(t *testing.T) {
	c := startNetwork(t).c
	draft := client.Draft{Salt: [8]byte{1}, Expiry: time.Now().Add(time.Minute), Legs: []client.Leg{
		{Chain: "pay-0", Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: 2, Amount: 1}}}},
		{Chain: "pay-1", Method: bank.CallReceive, Args: bank.Flow{Receive: []bank.Remittance{{Chain: 1, Amount: 1}}}},
	}}
	_, tried, err := c.Prepare(t.Context(), draft, alice)
	requireError(t, err, client.CodeMalformed, false)
	draft.Messages = tried.Messages
	_, _, err = c.Prepare(t.Context(), draft, alice)
	require.NoError(t, err)

	_, _, err = c.Prepare(t.Context(), draft, client.GenerateKey()) // who has nothing, perhaps since the draft has run
	requireError(t, err, client.CodeWouldAbort, false)
}

func TestOnlyASubmissionsOwnCallSaysRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := dial(t, newFakes(t, commits), client.Options{}), build(t, "chain-1")
		again, err := client.Build(network, s.Draft(), alice)
		require.NoError(t, err)
		mustCommit(t, c, again)
		_, err = c.Lookup(t.Context(), s.ID(), "not-learnt-yet")
		requireError(t, err, client.CodeUnknownChain, false)
		require.NoError(t, c.Close())
		_, err = c.Lookup(t.Context(), s.ID(), "chain-1")
		requireError(t, err, client.CodeClosed, false)
		requireDeclined(t, c.Send(s, client.Watch{}), client.CodeClosed)
	})
}

func fetchedUnder(like wire.BlockHeader, section []byte) *pb.FetchResponse {
	return &pb.FetchResponse{
		ProvenSlice: codec.Encode(orderedUnder(like, place, section)), Sections: []*pb.Section{{Data: section}},
	}
}

func TestWhatExecutorsSkipIsNotSaved(t *testing.T) {
	fetch := func(t *testing.T, body *wire.Submission, like wire.BlockHeader) error {
		gateways := newFakes(t, commits)
		gateways[0].fetched = fetchedUnder(like, body.AppendEntry(nil, 0))
		c := dial(t, gateways, client.Options{})
		_, err := c.Fetch(t.Context(), body.Header.ID(), place, "chain-1")
		if all, _ := c.FetchBatch(t.Context(), place); err != nil {
			require.Empty(t, all)
		}
		return err
	}
	run(t, "outside its period", func(t *testing.T) {
		body := bodyOf(t, build(t, "chain-1"))
		require.NoError(t, fetch(t, body, wire.BlockHeader{Time: body.Header.Expiry}))
		requireError(t, fetch(t, body, wire.BlockHeader{Time: body.Header.Expiry + 1}), client.CodeNotFound, false)
		requireError(t, fetch(t, body, wire.BlockHeader{Time: body.Header.NotBefore - 1}), client.CodeNotFound, false)
	})
	run(t, "with a chain that the client lacks", func(t *testing.T) {
		body, now := bodyOf(t, build(t, "chain-1", "chain-3")), wire.TimeOf(time.Now())
		body.Header.Legs[1].Chain = 10
		body.Legs[0].Signature = alice.Sign(body.Header.ID())
		requireError(t, fetch(t, body, wire.BlockHeader{Time: now}), client.CodeNotFound, false)
		newer := wire.BlockHeader{Time: now, Registry: wire.RegistryRef{Changes: 1}}
		requireError(t, fetch(t, body, newer), client.CodeUnverified, false)
	})
}

func TestArgumentsAreNotChangedToMakeThemText(t *testing.T) {
	for text, valid := range map[string]bool{"caf\xe9": false, "\\\xe9": false, "caf\ufffd": true, `\ufffd`: true} {
		_, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1", Args: []string{text}}}}, alice)
		require.Equal(t, valid, err == nil, "%q: %v", text, err)
	}
}

func TestRawArgumentsMayEscapeTheReplacementCharacter(t *testing.T) {
	raw := json.RawMessage(`"\ufffd"`)
	for text, valid := range map[string]bool{"cafe": true, "caf\xe9": false} {
		args := struct {
			Text    string
			Raw     map[string]any
			Skipped json.RawMessage `json:"-"`
		}{text, map[string]any{"a": raw, "b": []any{&raw, nil}}, raw}
		_, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1", Args: args}}}, alice)
		require.Equal(t, valid, err == nil, "%q: %v", text, err)
	}
}

func TestAnAPIKeyLosesItsLineEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := make(chan string, 1)
		server := servePipes(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path != frame.Path && len(keys) == 0 {
				keys <- r.Header.Get("Authorization")
			}
		}))
		options := client.Options{
			APIKey: "secret\r\n", Gateways: []int{0}, URLs: map[int]string{0: "http://localhost"}, RetryFor: -1,
		}
		c, err := client.New(network, options.Dialling(server.dial))
		require.NoError(t, err)
		defer c.Close()
		_, _ = c.Refresh(t.Context())
		require.Len(t, keys, 1)
		require.Equal(t, "Bearer secret", <-keys)

		_, err = client.New(network, client.Options{APIKey: "two\nlines"})
		require.ErrorContains(t, err, "line break")
	})
}

func TestAQuotaOfStreamsKeepsItsCode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := servePipes(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if socket, err := frame.Accept(w, r, 0); err == nil {
				defer socket.Break()
				_ = socket.Receive(frame.MaxRequestBytes, nil, func([]byte) error { return nil })
				_ = socket.Send(&frame.Reply{End: &frame.Refusal{Code: refusal.OverQuota, RetryAfter: time.Second}})
			}
		}))
		_, err := dial(t, []*fakeGateway{{server: server}}, client.Options{}).Submit(t.Context(), build(t, "chain-1"))
		requireError(t, err, client.CodeOverQuota, true)
	})
}
