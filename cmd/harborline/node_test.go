package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeIsNotKilledByALogThatNobodyReads(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer writer.Close()
	cmd := program(t, "node", filepath.Join(t.TempDir(), "missing"))
	cmd.Stderr = writer
	require.Error(t, cmd.Run())
	require.True(t, cmd.ProcessState.Exited(), "it has written its error, and %v", cmd.ProcessState)
}
