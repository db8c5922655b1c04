package executor_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoResultDependsOnTheHostsTimeZone(t *testing.T) {
	for _, zone := range []string{"Europe/Berlin", "America/New_York", "UTC"} {
		check := exec.CommandContext(t.Context(), "go", "run", "./testdata/lease", "check", "1")
		check.Env, check.Stdin = append(os.Environ(), "TZ="+zone), strings.NewReader(`"2030-01-15T12:00:00+01:00"`)
		out, _ := check.CombinedOutput()
		require.Contains(t, string(out), "due 2030-07-15 11:00:00 +0000 UTC, launch 2030-07-15 12:00:00 +0000 UTC", zone)
	}
}
