package client_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

func TestMain(m *testing.M) {
	roles.RunIfChild()
	os.Exit(m.Run())
}

// live is a network of processes with the payments chains "pay-0" to "pay-7", on which alice and bob have funds.
type live struct {
	*localnet.Net
	c *client.Client
}

func startNetwork(t testing.TB) live {
	data, err := apps.Genesis(payments.Name, []client.ChainID{1, 2}, []client.PublicKey{alice.Public(), bob.Public()},
		1000)
	require.NoError(t, err)
	var chains []layout.Chain
	for i := range client.MaxLegs {
		chains = append(chains, layout.Chain{
			Name: fmt.Sprint("pay-", i), App: payments.Name, AppVersion: payments.New().Version(), Genesis: data,
		})
	}
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Executors: 2}.Scratch("client-test", chains)
	require.NoError(t, err)
	net, err := localnet.Create(filepath.Join(t.TempDir(), "net"), topology)
	require.NoError(t, err)
	localnettest.Start(t, net)
	// A copy through the other gateway could be ordered too, so that a submission had two places.
	return connectTo(t, net, time.Minute)
}

func connectTo(t testing.TB, net *localnet.Net, slack time.Duration) live {
	c, err := client.Open(net.GenesisPath, client.Options{RetryFor: 20 * time.Second, Timeout: 30 * time.Second, Slack: slack})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return live{net, c}
}

func (l live) build(t *testing.T, draft client.Draft) *client.Submission {
	s, err := client.Build(l.Network, draft, alice, bob)
	require.NoError(t, err)
	return s
}

func transfer(chain int, amount uint64) client.Leg {
	return client.Leg{
		Chain: fmt.Sprint("pay-", chain), Method: bank.CallTransfer,
		Args: bank.Payment{To: bob.Public(), Amount: amount},
	}
}

func draftOf(legs ...client.Leg) client.Draft { return client.Draft{Legs: legs} }

// balances reads alice's on the first two chains.
func (l live) balances(t *testing.T, options client.ReadOptions) (balances [2]uint64) {
	holder := bank.Holder{Account: alice.Public()}
	snapshot, err := l.c.Read(t.Context(), options,
		client.Query{Chain: "pay-0", Name: bank.QueryBalance, Args: holder},
		client.Query{Chain: "pay-1", Name: bank.QueryBalance, Args: holder})
	require.NoError(t, err)
	require.Equal(t, options.Provisional, snapshot.Provisional)
	for i := range balances {
		var answer bank.Balance
		require.NoError(t, snapshot.Readings[i].Decode(&answer))
		balances[i] = answer.Balance
	}
	return balances
}

// rooted holds the legs to their executors' roots, and gives one to each leg that was signed ahead. Two answers of one outcome are
// then equal.
func (l live) rooted(t *testing.T, legs []client.LegOutcome) []client.LegOutcome {
	legs = slices.Clone(legs)
	for i, leg := range legs {
		var roots *client.Roots
		eventually(t, func() bool { // the executor may have yet to run the final slot
			var err error
			roots, err = l.c.Roots(t.Context(), leg.Chain, 1, leg.Slot, 1)
			return err == nil && len(roots.Roots) > 0
		})
		legs[i].Root = cmp.Or(leg.Root, roots.Roots[0].Root)
		require.Equal(t, []client.SlotRoot{{Slot: leg.Slot, Root: legs[i].Root}}, roots.Roots)
	}
	return legs
}

func TestOnARealNetwork(t *testing.T) {
	l := startNetwork(t)
	t.Run("commit", l.commit)
	t.Run("abort", l.abort)
	t.Run("largest", l.largest)
	t.Run("bad input", l.badInput)
	t.Run("status and roots", l.statusAndRoots)
	t.Run("proofs of keys", l.keyProofs)
	t.Run("events", l.events)
	t.Run("history", l.history)
	t.Run("a commit beside a silent chain", l.silentChain)
	t.Run("failover", connectTo(t, l.Net, 0).failover)
}

func (l live) commit(t *testing.T) {
	draft := draftOf(
		client.Leg{
			Chain: "pay-0", Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: 2, Amount: 30}}},
		},
		client.Leg{
			Chain: "pay-1", Method: bank.CallReceive, Signer: bob.Public(),
			Args: bank.Flow{Receive: []bank.Remittance{{Chain: 1, To: alice.Public(), Amount: 30}}},
		})
	message := bank.Message(1, 2, bank.Payment{To: alice.Public(), Amount: 30})
	draft.Messages = []client.Message{{From: "pay-0", To: "pay-1", Data: message.Data}}
	s := l.build(t, draft)
	_, err := l.c.Lookup(t.Context(), s.ID(), "pay-0")
	requireError(t, err, client.CodeNotFound, false)

	outcome := mustCommit(t, l.c, s, client.Via(0))
	legs := l.rooted(t, outcome.Legs)
	require.Equal(t, legs, l.rooted(t, mustCommit(t, l.c, s, client.Via(1)).Legs), "a copy gets the first one's outcome")
	found, err := l.c.Lookup(t.Context(), s.ID(), "pay-0", "pay-1")
	require.NoError(t, err)
	for i, leg := range s.Draft().Legs { // which a lookup cannot know
		require.Zero(t, found.Legs[i].Signer)
		found.Legs[i].Signer, found.Legs[i].Method = leg.Signer, leg.Method
	}
	require.Equal(t, legs, l.rooted(t, found.Legs))

	for _, options := range []client.ReadOptions{{}, {Verify: true}, {AtLeast: outcome.Slot}, {Provisional: true}} {
		require.Equal(t, [2]uint64{970, 1030}, l.balances(t, options), "%+v", options)
	}
	require.Equal(t, [2]uint64{1000, 1000}, l.balances(t, client.ReadOptions{Exactly: outcome.Slot - 1, Verify: true}))
}

func (l live) abort(t *testing.T) {
	before := l.balances(t, client.ReadOptions{})
	outcome, err := l.c.Submit(t.Context(), l.build(t, draftOf(transfer(0, 1), transfer(1, 1<<40))))
	require.NoError(t, err)
	require.Equal(t, client.Failed, outcome.Reason.Cause)
	require.Equal(t, "pay-1", outcome.Culprit)
	require.Equal(t, before, l.balances(t, client.ReadOptions{}))

	api := harborlinev1connect.NewGatewayServiceClient(http.DefaultClient, l.c.Network().Genesis.Gateways[0].URL)
	found, err := api.Lookup(t.Context(), &pb.LookupRequest{Id: outcome.ID.String(), Chain: "pay-1"})
	require.NoError(t, err)
	require.Equal(t, []string{"failed", "pay-1"}, []string{found.GetProgress().GetReason().GetCause(), found.GetProgress().GetCulprit()})
}

func (l live) silentChain(t *testing.T) {
	s := l.build(t, draftOf(transfer(6, 1), transfer(7, 1)))
	first := mustCommit(t, l.c, s)
	for _, name := range []string{"executor:pay-6:0", "executor:pay-6:1"} {
		l.Node(name).Kill()
	}
	again := mustCommit(t, l.c, s)
	silent := first.Legs[0]
	require.Equal(t, client.LegOutcome{
		Chain: "pay-6", FromLog: true, Signer: silent.Signer, Method: silent.Method, Slot: first.Slot, Place: first.Place,
	}, again.Legs[0])
	require.Equal(t, []any{"pay-7", first.Legs[1].Index, false}, []any{again.Legs[1].Chain, again.Legs[1].Index, again.Legs[1].FromLog})

	found, err := l.c.Lookup(t.Context(), s.ID(), "pay-7", "pay-6")
	require.NoError(t, err)
	require.Equal(t, []any{true, first.Slot, false, true}, []any{found.Committed(), found.Slot, found.Legs[0].FromLog, found.Legs[1].FromLog})
}

func (l live) largest(t *testing.T) {
	var draft client.Draft
	for i := range client.MaxLegs {
		draft.Legs = append(draft.Legs, transfer(i, 1))
		draft.Legs[i].Memo = bytes.Repeat([]byte{byte(i)}, 30_000)
	}
	room := client.MaxSubmissionBytes - len(l.build(t, draft).Bytes())
	draft.Legs[0].Memo = append(draft.Legs[0].Memo, make([]byte, room)...)
	s := l.build(t, draft)
	require.Len(t, s.Bytes(), client.MaxSubmissionBytes)

	outcome := mustCommit(t, l.c, s)
	require.Len(t, outcome.Legs, client.MaxLegs)
	fetched, err := l.c.Fetch(t.Context(), s.ID(), outcome.Place, "pay-3")
	require.NoError(t, err)
	require.True(t, bytes.Equal(s.Bytes(), fetched.Bytes()))
	batch, err := l.c.FetchBatch(t.Context(), outcome.Place)
	require.NoError(t, err)
	require.Len(t, batch, 1)
	require.True(t, bytes.Equal(s.Bytes(), batch[0].Bytes()))
}

// badInput goes around the client where that would refuse first.
func (l live) badInput(t *testing.T) {
	edited := func(edit func(*wire.Submission)) []byte {
		body := bodyOf(t, l.build(t, draftOf(transfer(2, 1), transfer(3, 1))))
		edit(body)
		return codec.Encode(body)
	}
	for code, data := range map[client.Code][]byte{
		client.CodeMalformed:      []byte("junk"),
		client.CodeTooLarge:       make([]byte, client.MaxSubmissionBytes+1),
		client.CodeBadSignature:   edited(func(s *wire.Submission) { s.Legs[1].Signature[3] ^= 1 }),
		client.CodeUnknownChain:   edited(func(s *wire.Submission) { s.Header.Legs[1].Chain = 99 }),
		client.CodeDuplicateChain: edited(func(s *wire.Submission) { s.Header.Legs[1].Chain = s.Header.Legs[0].Chain }),
		client.CodeWrongNetwork:   edited(func(s *wire.Submission) { s.Header.Network[0] ^= 1 }),
		client.CodeExpiryTooFar: edited(func(s *wire.Submission) {
			s.Header.Expiry = s.Header.Expiry.Add(time.Hour)
		}),
	} {
		body := fmt.Sprintf(`{"submission": %q}`, base64.StdEncoding.EncodeToString(data))
		resp, err := http.Post(l.Network.Gateway(0).URL+"/harborline.v1.GatewayService/Submit",
			"application/json", strings.NewReader(body))
		require.NoError(t, err)
		reply, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.EqualValues(t, code, resp.Header.Get("Harborline-Code"), "%s", reply)
	}

	forged, err := client.ParseSubmission(l.Network, edited(func(s *wire.Submission) { s.Legs[0].Signature[3] ^= 1 }))
	require.NoError(t, err)
	refusal := make(chan error, 1)
	watch := client.Watch{Final: func(_ *client.Outcome, err error) { refusal <- err }}
	require.NoError(t, l.c.Send(forged, watch, client.Via(0)))
	mustCommit(t, l.c, l.build(t, draftOf(transfer(2, 1))), client.Via(0))
	requireDeclined(t, <-refusal, client.CodeBadSignature)

	late := draftOf(transfer(2, 1))
	late.Expiry = time.Now().Add(-time.Second)
	_, err = l.c.Submit(t.Context(), l.build(t, late))
	requireError(t, err, client.CodeExpired, true)
}

func (l live) statusAndRoots(t *testing.T) {
	leg := l.rooted(t, mustCommit(t, l.c, l.build(t, draftOf(transfer(4, 1)))).Legs)[0]
	read, err := l.c.Read(t.Context(), client.ReadOptions{Exactly: leg.Slot, Verify: true},
		client.Query{Chain: "pay-4", Name: bank.QueryBalance, Args: bank.Holder{Account: alice.Public()}})
	require.NoError(t, err)
	require.Equal(t, leg.Root, read.Readings[0].Root, "a read gives the signed root of an outcome's slot")

	status, err := l.c.Status(t.Context(), client.Via(1))
	require.NoError(t, err)
	require.Equal(t, 1, status.Gateway)
	require.Positive(t, status.Slot)
	require.Len(t, status.Chains, client.MaxLegs)
}

func (l live) failover(t *testing.T) {
	before := l.balances(t, client.ReadOptions{})
	thaw := localnettest.Freeze(t, l.Node("gateway:0").PID())
	mustCommit(t, l.c, l.build(t, draftOf(transfer(0, 1), transfer(1, 1))), client.Via(0))
	thaw()
	l.Node("gateway:1").Kill()
	mustCommit(t, l.c, l.build(t, draftOf(transfer(0, 1), transfer(1, 1))), client.Via(1))
	require.Equal(t, [2]uint64{before[0] - 2, before[1] - 2}, l.balances(t, client.ReadOptions{}))
}
