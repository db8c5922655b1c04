package run

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// mostCallsPerSecond is what a chain's limits are sized for.
const mostCallsPerSecond = 100_000

func TestIDsOfTheUsualLifetimeNeedNoFurtherMemory(t *testing.T) {
	require.Equal(t, neededMemory(0, 0), neededMemory(0, 60*mostCallsPerSecond))
}

func TestIDsOfTheLongestLifetimeNeedNoFurtherMemory(t *testing.T) {
	var broken error
	if more := neededMemory(0, int(wire.DefaultParams().LifetimeSeconds)*mostCallsPerSecond) - neededMemory(0, 0); more > 0 {
		broken = fmt.Errorf("remembered ids need %d MiB beyond twice the state's limit and 1 GiB", more>>20)
	}
	knownbug.Shows(t, broken)
}
