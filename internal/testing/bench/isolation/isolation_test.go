package isolation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

var noRetries = client.Options{RetryFor: -1}

func TestASlowChainShedsOnlyItsExcess(t *testing.T) {
	for name, options := range map[string]client.Options{"without retries": noRetries, "with retries": {}} {
		t.Run(name, func(t *testing.T) {
			slow := &stream{
				name: "slow", rate: capacity * 10 / 6, senders: 500, draft: calls("busy", "toil", 0), options: options,
				until: client.CodeChainLagging,
			}
			other := bystander()
			run(t, start(t), slow, other)
			other.requireAllCommitted(t)
			share := 1.0 / 3 // of which it can run six tenths
			if !*timed {     // if it has a core. Package gateway holds the whole share in simulated time
				share /= 10
			}
			slow.requireServedWhileShed(t, share)
			require.True(t, (slow.refusal.Refused || slow.refusal.Declined) &&
				slow.refusal.Retryable && slow.refusal.RetryAfter > 0, slow.refusal)
		})
	}
}

func TestOneSenderCannotCrowdOutItsChain(t *testing.T) {
	flood := &stream{
		name: "flood", rate: 3 * capacity, senders: 1, draft: calls("busy", "toil", 0), until: client.CodeSenderOverload,
	}
	neighbours := &stream{name: "neighbours", rate: capacity / 6, senders: 100, draft: flood.draft}
	other := bystander()
	run(t, start(t), flood, neighbours, other)
	other.requireAllCommitted(t)
	require.Zero(t, neighbours.ends[string(client.CodeSenderOverload)])
	neighbours.requireServedWhileShed(t, 2.0/3)
}

func TestFloodsSpareOtherChains(t *testing.T) {
	for _, flood := range []*stream{
		{name: "a trickle", rate: 10, senders: 10, draft: calls("busy", "rest", 0)},
		{name: "small", rate: *smallRate, senders: 1000, draft: calls("busy", "rest", 0)},
		{name: "large", rate: *largeRate, senders: 10, draft: calls("busy", "rest", 255<<10)},
	} {
		t.Run(flood.name, func(t *testing.T) {
			other := bystander()
			run(t, start(t), flood, other)
			other.requireAllCommitted(t)
			require.Positive(t, flood.ends[client.Committed.String()])
		})
	}
}

func TestASilentChainTakesNoHostage(t *testing.T) {
	net := start(t)
	for _, node := range executorsOf(net, "busy") {
		localnettest.Freeze(t, node.PID())
	}
	orders := &stream{name: "orders", rate: 200, senders: 200, draft: calls("book", "write", 0)}
	legs := append(calls("book", "write", 0).Legs, calls("busy", "rest", 0).Legs...)
	holding := &stream{name: "holding", rate: 100, senders: 100, draft: client.Draft{Legs: legs, Decider: "busy"}}
	deciding := &stream{name: "deciding", rate: 100, senders: 100, draft: client.Draft{Legs: legs}}
	deciding.until = client.CodeChainLagging
	run(t, net, orders, holding, deciding)
	orders.requireAllCommitted(t)
	require.Positive(t, holding.ends[client.NoHold.String()])
	require.Positive(t, deciding.ends[client.TimedOut.String()])
	require.Equal(t, "busy", deciding.refusal.Chain)
}

func TestAChainOverItsQuotaCostsNoOtherACommit(t *testing.T) {
	const quota, size = 100_000, 200_000
	net := start(t)
	busy, _ := net.Network.ChainNamed("busy")
	change := &wire.SignedChange{Change: wire.Change{
		Revision: 1, Expiry: wire.TimeOf(time.Now().Add(time.Minute)), Chain: *net.Network.Chain(busy),
	}}
	change.Change.Chain.Quota = quota
	change.Approve(net.Network, admin)

	var floods, others [2]*stream
	for i := range 2 {
		c := dial(t, net, client.Options{Gateways: []int{i}})
		_, err := c.ChangeRegistry(t.Context(), change) // through each gateway, so that each knows of it
		require.NoError(t, err)
		floods[i] = &stream{
			name: "flood", rate: 50, senders: 10, draft: calls("busy", "rest", size), gateway: i,
			until:   client.CodeOverQuota,
			options: client.Options{RetryFor: -1, Timeout: 5 * time.Second}, // or one that was resent is pursued for long
		}
		others[i] = bystander()
		others[i].gateway = i
	}
	began := time.Now()
	run(t, net, floods[0], floods[1], others[0], others[1])
	passed := 0
	for i, flood := range floods {
		others[i].requireAllCommitted(t)
		passed += flood.ends[client.Committed.String()]
	}
	require.Positive(t, passed)
	// A gateway takes one more from a caller that has rested while the debt is under a burst and a half.
	require.LessOrEqual(t, float64(passed), (time.Since(began)+3*ledger.QuotaBurst/2).Seconds()*quota/size+float64(len(floods)))
}

func TestALoopingCallStopsOnlyItsChainUntilItIsMended(t *testing.T) {
	net := start(t)
	c := dial(t, net, client.Options{Timeout: 5 * patience})
	legs := append(calls("book", "write", 0).Legs, calls("busy", "rest", 0).Legs...)
	first, err := client.Build(net.Network, client.Draft{Legs: legs}, client.GenerateKey())
	require.NoError(t, err)
	loop, err := client.Build(net.Network, calls("busy", "loop", 0), client.GenerateKey())
	require.NoError(t, err)
	saved, ended := make(chan struct{}), make(chan error, 1)
	require.NoError(t, c.Send(loop, client.Watch{
		Saved: func(client.Place) { close(saved) }, Final: func(_ *client.Outcome, err error) { ended <- err },
	}))
	select { // a bundle that came first could commit, and its client would wait for the stopped chain's word too
	case <-saved:
	case err := <-ended:
		t.Fatal(err)
	}
	// The streams may start too late to get a bundle in before the chain is shed.
	aborted := make(chan *client.Outcome, 1)
	require.NoError(t, c.Send(first, client.Watch{Final: func(o *client.Outcome, _ error) { aborted <- o }}))

	orders := &stream{name: "orders", rate: 200, senders: 200, draft: calls("book", "write", 0)}
	bundles := &stream{name: "bundles", rate: 100, senders: 100, draft: client.Draft{Legs: legs}}
	bundles.options.Timeout, bundles.until = 10*time.Second, client.CodeChainLagging
	other := bystander()
	run(t, net, orders, bundles, other)
	orders.requireAllCommitted(t)
	other.requireAllCommitted(t)
	outcome := <-aborted
	require.NotNil(t, outcome)
	require.Equal(t, client.TimedOut, outcome.Reason.Cause)

	t.Setenv(mended, "yes")
	for _, node := range executorsOf(net, "busy") {
		node.Kill()
	}
	localnettest.Start(t, net)
	require.NoError(t, <-ended)
}
