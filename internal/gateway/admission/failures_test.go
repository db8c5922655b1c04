package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestCommitsMakeUpForFailuresButCannotBeSavedUp(t *testing.T) {
	var f Failures
	now := time.Unix(1e9, 0)
	note := func(cause wire.Cause, count int) {
		for range count {
			f.Note(cause, wire.EVMGasPerLeg, failuresPerSecond, now)
		}
	}
	for range 10_000 {
		note(wire.Failed, 1)
		note(wire.Conflict, 1)
		note(wire.Committed, 2*commitsPerFailure)
	}
	note(wire.Failed, 500)
	require.False(t, f.TooMany(now))
	note(wire.Failed, 1)
	require.True(t, f.TooMany(now))
	note(wire.Committed, commitsPerFailure)
	require.False(t, f.TooMany(now))
}

func TestAFailureCountsByItsGas(t *testing.T) {
	var f Failures
	now, failed := time.Unix(1e9, 0), 0
	for ; !f.TooMany(now); failed++ {
		f.Note(wire.Failed, wire.MaxEVMLegGas, failuresPerSecond, now)
	}
	require.Equal(t, 51, failed)
}
