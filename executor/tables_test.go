package executor_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewChainIsRefusedATableWithTheNameOfOneOfItsBanks(t *testing.T) {
	out, err := exec.Command("go", "run", "./testdata/bazaar", "check", "1").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), `apps/bank has a table "escrow"`)
}

func TestAPackageThatIsImportedForItsTypesTakesNoName(t *testing.T) {
	out, err := exec.Command("go", "run", "./testdata/shop", "check", "1").CombinedOutput()
	require.NoError(t, err, "%s", out)
}
