package roles

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
)

func TestSettingsThatAreHalfWrittenRevokeNoKey(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte("listen = '127.0.0.1:7400'\nadmin = '127.0.0.1:7401'\n"), 0o600))
	_, err := readKeys(dir, true)
	require.ErrorContains(t, err, "require_key")

	keys, err := readKeys(dir, false)
	require.NoError(t, err, "the last key has been removed")
	require.Empty(t, keys)
}

func TestAKeyIsRevokedByAnEditThatAlsoTurnsRequireKeyOff(t *testing.T) {
	dir := t.TempDir()
	text := "listen = '127.0.0.1:7400'\nadmin = '127.0.0.1:7401'\napi = '127.0.0.1:7402'\n" +
		"[[clients.key]]\nname = 'stays'\nsha256 = '" + strings.Repeat("ab", 32) + "'\n"
	require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(text), 0o600))
	keys, err := readKeys(dir, true)
	require.NoError(t, err)
	require.Len(t, keys, 1)
}
