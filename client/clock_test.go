package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// commitsAt answers beside a final header whose time is so far from the client's.
func commitsAt(lead func() time.Duration, edit func(*wire.FinalHeader)) behaviour {
	slot := wire.Slot(finalSlot)
	return func(m *frame.Reply, tag uint64, s *wire.Submission) {
		slot++
		header := finalHeader(network, slot, time.Now().Add(lead()))
		edit(header)
		m.FinalHeader = codec.Encode(header)
		commits(m, tag, s)
	}
}

func TestAnExpiryCountsFromALogThatIsProvenToBeAhead(t *testing.T) {
	lead := func() time.Duration { return 8 * time.Hour }
	submit := func(t *testing.T, b behaviour) error {
		c := dial(t, newFakes(t, b), client.Options{})
		defer c.Close() // or it would ping through the hours of sleep
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		return err
	}
	requireLife := func(t *testing.T, want time.Duration) {
		require.WithinDuration(t, time.Now().Add(want), build(t, "chain-1").Draft().Expiry, time.Second)
	}
	run(t, "proven", func(t *testing.T) {
		require.NoError(t, submit(t, commitsAt(lead, func(*wire.FinalHeader) {})))
		requireLife(t, 8*time.Hour+client.DefaultLifetime)
		time.Sleep(8 * time.Hour)
		requireLife(t, 7*time.Hour+client.DefaultLifetime)
		require.NoError(t, submit(t, commits))
		requireLife(t, client.DefaultLifetime)
	})
	run(t, "forged", func(t *testing.T) {
		requireError(t, submit(t, commitsAt(lead, func(h *wire.FinalHeader) { h.Header.Time++ })), client.CodeUnverified, false)
		requireLife(t, client.DefaultLifetime)
	})
}

func TestAClientWaitsForTheLogToFollowAStepOfAllClocks(t *testing.T) {
	const step = 2 * time.Minute
	for name, followed := range map[string]time.Duration{"followed": wire.StepDoubt(step), "never": time.Hour} {
		run(t, name, func(t *testing.T) {
			began := time.Now()
			gateway := newFakes(t, commitsAt(func() time.Duration {
				if time.Since(began) < followed {
					return -step
				}
				return 0
			}, func(*wire.FinalHeader) {}))
			_, err := dial(t, gateway, client.Options{}).Submit(t.Context(), build(t, "chain-1"))
			if require.Less(t, time.Since(began), 7*time.Second); name == "followed" {
				require.NoError(t, err)
			} else {
				requireError(t, err, client.CodeUnverified, false)
			}
		})
	}
}

func TestAClientWhoseClockIsTooFastSendsNothing(t *testing.T) {
	for lead, sends := range map[time.Duration]bool{30 * time.Second: true, 59 * time.Second: false, 90 * time.Second: false} {
		run(t, lead.String(), func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			for _, g := range gateways {
				g.header = func() []byte { return codec.Encode(finalHeader(network, finalSlot, time.Now().Add(-lead))) }
				g.greeting = g.header
			}
			_, err := dial(t, gateways, client.Options{}).Submit(t.Context(), build(t, "chain-1"))
			if sends {
				require.NoError(t, err)
				return
			}
			require.Zero(t, gateways[0].received.Load()+gateways[1].received.Load())
			requireError(t, err, client.CodeUnverified, true)
			require.ErrorContains(t, err, "this computer's clock is "+lead.String()+" ahead")
		})
	}
}

func TestOneGatewayCannotCallAClientsClockWrong(t *testing.T) {
	for liar := range 2 {
		run(t, strconv.Itoa(liar), func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			gateways[liar].greeting = func() []byte { return codec.Encode(finalHeader(network, 1, time.Now().Add(-time.Hour))) }
			mustCommit(t, dial(t, gateways, client.Options{}), build(t, "chain-1"))
		})
	}
}
