package executor_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every chain's owner builds, ships and has to trust what this package imports.
func TestAChainsProgramLinksOnlyAnExecutor(t *testing.T) {
	list, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	linked := strings.Fields(string(list))
	require.Contains(t, linked, "harborline.example/harborline/internal/executor")
	for _, name := range []string{
		"apps", "apps/bank", "client", "internal/process/api", "internal/tools/cli", "internal/sequencer/consensus", "internal/process/explorer",
		"internal/gateway", "internal/sequencer", "internal/storage",
	} {
		require.NotContains(t, linked, "harborline.example/harborline/"+name)
	}
	require.NotContains(t, linked, "github.com/cockroachdb/pebble/v2")
}
