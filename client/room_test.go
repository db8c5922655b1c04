package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// saves has a gateway save so many submissions a second. Like a real one, it refuses in the chain's name what would wait over 300 ms.
func (g *fakeGateway) saves(perSecond int, code client.Code, refused *int) {
	var free time.Time
	g.unasked = make(chan *frame.Reply, 1<<10)
	g.set(func(m *frame.Reply, tag uint64, s *wire.Submission) {
		wait := max(time.Until(free), 0)
		if wait > millis(300) {
			*refused++
			refuses(code, millis(200))(m, tag, s)
			m.Refused[len(m.Refused)-1].Refusal.Chain = fmt.Sprint("chain-", s.Header.Legs[0].Chain)
			return
		}
		free = time.Now().Add(wait + time.Second/time.Duration(perSecond))
		ending := &frame.Reply{FinalHeader: present()}
		commits(ending, tag, s)
		time.AfterFunc(wait+millis(20), func() { g.unasked <- ending })
	})
}

// offerTo sends calls for 8 s to three gateways with these capacities. One without any is down. It returns how many calls failed,
// and how often each gateway refused.
func offerTo(t *testing.T, code client.Code, chains, perSecond int, capacities ...int) (failed int64, refused []int) {
	usual := network
	network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 3, Chains: 3, Executors: 3})
	t.Cleanup(func() { network = usual })
	gateways, refused := newFakes(t, swallows, swallows, swallows), make([]int, 3)
	for i, g := range gateways {
		g.saves(capacities[i], code, &refused[i])
		g.down.Store(capacities[i] == 0)
	}
	c := dial(t, gateways, client.Options{AllGateways: true})
	var open sync.WaitGroup
	var failures atomic.Int64
	end := func(_ *client.Outcome, err error) {
		defer open.Done()
		if err != nil {
			failures.Add(1)
		}
	}
	for i := range 8 * perSecond {
		draft := client.Draft{Legs: []client.Leg{{Chain: fmt.Sprint("chain-", 3-i%chains), Method: "call"}}}
		s, err := client.Build(network, draft, client.NewKey(client.Seed{9, byte(i), byte(i >> 8)}))
		require.NoError(t, err)
		open.Add(1)
		if err := c.Send(s, client.Watch{Final: end}); err != nil {
			end(nil, err)
		}
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	open.Wait()
	time.Sleep(time.Second)
	return failures.Load(), refused
}

func TestNoWorkIsRefusedWhileAGatewayHasRoom(t *testing.T) {
	for name, capacities := range map[string][]int{"two are slow": {10, 10, 200}, "one is slow and one is down": {0, 10, 200}} {
		for turn := range capacities {
			run(t, fmt.Sprint(name, " ", turn), func(t *testing.T) {
				failed, _ := offerTo(t, client.CodeOverloaded, 3, 100, append(capacities[turn:3:3], capacities[:turn]...)...)
				require.Zero(t, failed)
			})
		}
	}
}

// Retries have a budget of one in twenty answers.
func TestAFullGatewayIsSentLittleInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failed, refused := offerTo(t, client.CodeOverloaded, 3, 300, 50, 50, 600)
		require.Zero(t, failed)
		require.Less(t, refused[0]+refused[1]+refused[2], 8*300/100)
	})
}

func TestALaggingChainsCallsStayAtTheirGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, refused := offerTo(t, client.CodeChainLagging, 1, 100, 10, 10, 10)
		slices.Sort(refused)
		require.Positive(t, refused[2])
		require.Zero(t, refused[1])
	})
}

func TestALightClientTurnsToAGatewayThatHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c, s := dial(t, gateways, client.Options{}), build(t, "chain-1")
		gateways[c.UsualGateway(s)].set(crowded(client.CodeOverloaded, "chain-1", overloadPause))
		mustCommit(t, c, s)
	})
}
