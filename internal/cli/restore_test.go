package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/backup"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
)

func TestAForgottenFlagDoesNotMakeADrillReal(t *testing.T) {
	u := newUser(t)
	topology, err := localnet.Shape{Sequencers: 1, Storage: 1, Gateways: 1}.Scratch("copied", nil)
	require.NoError(t, err)
	_, err = layout.Create("net", topology)
	require.NoError(t, err)
	_, err = backup.Take(t.Context(), "net", "backup")
	require.NoError(t, err)
	u.run(0, "restore --drill backup drill")
	var broken error
	if code, _, _ := u.try("restore backup copy"); code == 0 {
		broken = errors.New("a copy is real, though nobody has said so")
	}
	knownbug.Shows(t, broken)
}
