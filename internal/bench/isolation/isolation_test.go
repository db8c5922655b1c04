package isolation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/localnet/localnettest"
)

var noRetries = client.Options{RetryFor: -1}

func TestASlowChainShedsOnlyItsExcess(t *testing.T) {
	for name, options := range map[string]client.Options{"without retries": noRetries, "with retries": {}} {
		t.Run(name, func(t *testing.T) {
			slow := &stream{
				name: "slow", rate: capacity * 10 / 6, senders: 500, draft: calls("busy", "toil", 0), options: options,
			}
			other := bystander()
			run(t, start(t), slow, other)
			other.requireAllCommitted(t)
			require.Greater(t, slow.ends[client.Committed.String()], slow.count()/3)
			require.Positive(t, slow.ends[string(client.CodeChainLagging)])
			require.True(t, slow.refusal.Refused && slow.refusal.Retryable && slow.refusal.RetryAfter > 0, slow.refusal)
		})
	}
}

func TestOneSenderCannotCrowdOutItsChain(t *testing.T) {
	flood := &stream{name: "flood", rate: 3 * capacity, senders: 1, draft: calls("busy", "toil", 0)}
	neighbours := &stream{name: "neighbours", rate: capacity / 6, senders: 100, draft: flood.draft}
	other := bystander()
	run(t, start(t), flood, neighbours, other)
	other.requireAllCommitted(t)
	require.Positive(t, flood.ends[string(client.CodeSenderOverload)])
	require.Zero(t, neighbours.ends[string(client.CodeSenderOverload)])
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
	for _, node := range net.Nodes {
		if busy, _ := net.Network.ChainNamed("busy"); node.ID.Chain == busy {
			localnettest.Freeze(t, node.PID())
		}
	}
	orders := &stream{name: "orders", rate: 200, senders: 200, draft: calls("book", "write", 0)}
	legs := append(calls("book", "write", 0).Legs, calls("busy", "rest", 0).Legs...)
	holding := &stream{name: "holding", rate: 100, senders: 100, draft: client.Draft{Legs: legs, Decider: "busy"}}
	deciding := &stream{name: "deciding", rate: 100, senders: 100, draft: client.Draft{Legs: legs}}
	run(t, net, orders, holding, deciding)
	orders.requireAllCommitted(t)
	require.Positive(t, holding.ends[client.NoHold.String()])
	require.Positive(t, deciding.ends[client.TimedOut.String()])
	require.Equal(t, "busy", deciding.refusal.Chain)
}
