package daemon

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

type sleepyChain struct{ running resolve.Running }

func (c *sleepyChain) Running() (wire.ID, string, bool) { return c.running.Call() }

func (c *sleepyChain) run(id byte, method string, looks time.Duration) {
	c.running.Begin(wire.ID{id}, method)
	time.Sleep(looks * lookEvery)
	c.running.End()
}

func TestOnlyACallThatDoesNotReturnIsLogged(t *testing.T) {
	var logged strings.Builder
	synctest.Test(t, func(t *testing.T) {
		w, chain := &loopWatch{done: t.Context().Done(), log: slog.New(slog.NewTextHandler(&logged, nil))}, new(sleepyChain)
		w.watch(new(sleepyChain))
		w.watch(chain) // as after a snapshot
		for id := range byte(20) {
			chain.run(id+1, "slow", 2)
		}
		time.Sleep(2 * repeatLooks * lookEvery)
		chain.run(99, "spin", repeatLooks+2*stuckLooks)
	})
	lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
	require.Len(t, lines, 2)
	for _, line := range lines {
		require.Contains(t, line, "id="+wire.ID{99}.String()+" call=spin")
	}
}
