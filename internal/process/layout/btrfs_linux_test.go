package layout

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// It runs itself again beside a mount that only that process has.
func TestAnErasedKeyIsInNoBlockOfBtrfs(t *testing.T) {
	key := sig.NewKey(sig.Seed(sig.DigestBytes("test", nil)))
	if dir := os.Getenv("TEST_BTRFS"); dir != "" {
		require.NoError(t, WriteKey(filepath.Join(dir, keyFile), key))
		read, err := NodeKey(dir)
		require.NoError(t, err)
		require.Equal(t, key, read)
		require.ErrorIs(t, EraseKey(dir), ErrKeyMayRemain, "in a snapshot")
		_, err = NodeKey(dir)
		require.ErrorIs(t, err, wire.ErrRetired)
		return
	}
	dir, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	run := exec.Command("unshare", "-m", "sh", "-c", `truncate -s 120M "$1" && mkfs.btrfs -q "$1" && mount -o loop "$1" "$TEST_BTRFS" &&
		echo MOUNTED && "$0" -test.run "$2" && umount "$TEST_BTRFS"`, os.Args[0], image, t.Name())
	run.Env = append(os.Environ(), "TEST_BTRFS="+dir)
	said, err := run.CombinedOutput()
	if !bytes.Contains(said, []byte("MOUNTED")) {
		t.Skipf("this user cannot mount btrfs: %v: %s", err, said)
	}
	require.NoError(t, err, "%s", said)
	disk, err := os.ReadFile(image)
	require.NoError(t, err)
	secret, _ := key.Seed().MarshalText()
	require.Zero(t, bytes.Count(disk, secret))
}
