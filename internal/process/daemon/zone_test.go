package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
	_ "time/tzdata" // the machine need not have any

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const envChains = "CHAINS_THAT_JOIN"

func TestNoChainChangesItsNeighboursZone(t *testing.T) {
	if chains := os.Getenv(envChains); chains != "" {
		joinInTurn(strings.Fields(chains))
		return
	}
	for _, c := range []struct{ zone, chains, want string }{
		{"Asia/Tokyo", "old new old", "[true false true] JST"},
		{"Asia/Tokyo", "new old new", "[true false true] UTC"},
		{"Etc/UTC", "old new old", "[true true true] UTC"},
	} {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		process.Env = append(os.Environ(), "TZ="+c.zone, envChains+"="+c.chains)
		said, err := process.CombinedOutput()
		require.NoError(t, err, "%s", said)
		require.Contains(t, string(said), c.want, c)
	}
}

// joinInTurn prints which chains were taken, and the zone in which they run.
func joinInTurn(chains []string) {
	roles := InZone(func(*layout.Folder, *slog.Logger) (Role, error) { return Role{}, nil })
	var taken []bool
	for _, chain := range chains {
		n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
			if chain == "old" {
				g.Version = 2
			}
		})
		_, err := roles(&layout.Folder{Network: n, Self: n.Executors(1).Nodes[0]}, quiet)
		taken = append(taken, err == nil)
	}
	zone, _ := time.Now().Zone()
	fmt.Println(taken, zone)
}
