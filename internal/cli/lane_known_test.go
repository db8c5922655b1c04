package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
)

// That release keeps the signer's file locked until it ends, and then writes it.
func TestASuspendedCommandOfRelease4HoldsUpNoneOnAnotherChain(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	signer := client.GenerateKey().Public()
	old, err := takeLanes(t.Context(), map[client.PublicKey]laneCall{signer: {Chains: []string{"one"}}}, time.Now())
	require.NoError(t, err)
	old[signer].endTurn()
	defer old[signer].lock(t.Context()).Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, broken := takeLanes(ctx, map[client.PublicKey]laneCall{signer: {Chains: []string{"other"}}}, time.Now())
	knownbug.Shows(t, broken)
}
