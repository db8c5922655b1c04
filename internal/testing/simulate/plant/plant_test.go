package plant_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/simulate/plant"
)

// Building and catching the bugs takes minutes, and is the job of "harborline-sim plant".
func TestEveryBugStillFitsItsFile(t *testing.T) {
	bugs, err := plant.Bugs()
	require.NoError(t, err)
	require.NotEmpty(t, bugs)
	for _, bug := range bugs {
		_, err := plant.Apply("../../../..", append(bug.Edits(), bug.Lies...))
		require.NoError(t, err, bug.Name)
		require.NotEqual(t, bug.Workload == "", bug.WhyNoWorkload == "", bug.Name)
	}
}

func TestTheFastEditsStillFitTheirFiles(t *testing.T) {
	edits, err := plant.FastEdits()
	require.NoError(t, err)
	files, err := plant.Apply("../../../..", edits)
	require.NoError(t, err)
	require.Contains(t, files["internal/base/sig/key.go"], "stamp(p, digest) == signature")
}

func TestEveryBugCompiles(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs the compiler once for each bug")
	}
	bugs, err := plant.Bugs()
	require.NoError(t, err)
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, bug.Compile(t.Context(), "../../../.."))
		})
	}
	broken := bugs[0]
	broken.New += "\nnoSuchName()\n"
	require.Error(t, broken.Compile(t.Context(), "../../../.."))
}
