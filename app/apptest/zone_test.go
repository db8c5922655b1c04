package apptest_test

import (
	"os"
	"os/exec"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestCallsRunInUTCWhateverTheHostsZone(t *testing.T) {
	const zone = "Asia/Tokyo"
	if os.Getenv("TZ") != zone {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "TZ="+zone)
		output, err := again.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	a := app.New("clock", 1)
	app.Call(a, "hour", "", func(*app.Context, app.None) (int, error) { return time.Unix(0, 0).Hour(), nil })
	net := apptest.New(t)
	outcome := net.Submit(net.Add("clock", a, nil).Call(apptest.Account("ann"), "hour", nil)).MustCommit()
	require.Equal(t, "0", string(outcome.Legs[0].Result))
}
