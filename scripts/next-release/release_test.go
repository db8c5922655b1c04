package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheMadeUpReleaseCompiles(t *testing.T) {
	require.NoError(t, goOnNext(t.Context(), "../..", "build", "./internal/sequencer", "./app"))
}
