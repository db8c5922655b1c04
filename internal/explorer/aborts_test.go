package explorer

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// forgetful is a gateway that keeps its last 4,096 submissions.
type forgetful struct {
	Source
	finished []gateway.Finished
}

func (g *forgetful) Recent(_ int, matches func(*gateway.Finished) bool) []gateway.Finished {
	kept := slices.Clone(g.finished[max(len(g.finished)-4096, 0):])
	return slices.DeleteFunc(kept, func(f gateway.Finished) bool { return !matches(&f) })
}

func TestAnAbortIsListedThoughManyCommitsFollowBeforeAPageIsOpened(t *testing.T) {
	listedBehind := func(commits int) bool {
		finished := append([]gateway.Finished{{Cause: wire.Failed}}, slices.Repeat([]gateway.Finished{{Cause: wire.Committed}}, commits)...)
		return len(new(aborts).collect(&forgetful{finished: finished})) == 1
	}
	require.True(t, listedBehind(4000))
	var broken error
	if !listedBehind(5000) {
		broken = errors.New("the abort is missing")
	}
	knownbug.Shows(t, broken)
}
