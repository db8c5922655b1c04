package executor_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewChainIsRefusedATableWithTheNameOfOneOfItsBanks(t *testing.T) {
	for _, program := range []string{"bazaar", "helped"} {
		out, err := exec.Command("go", "run", "./testdata/"+program, "check", "1").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), `apps/bank has a table "escrow"`, program)
	}
}

func TestALaterVersionMayGainABankIfItMigratesWhatTheBankWouldTake(t *testing.T) {
	out, err := exec.Command("go", "run", "./testdata/grower", "check", "1").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), `apps/bank has a table "escrow"`)
	t.Setenv("MIGRATES", "1")
	out, err = exec.Command("go", "run", "./testdata/grower", "check", "1").CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestAPackageThatIsImportedForItsTypesTakesNoName(t *testing.T) {
	out, err := exec.Command("go", "run", "./testdata/shop", "check", "1").CombinedOutput()
	require.NoError(t, err, "%s", out)
}
