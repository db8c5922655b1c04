package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/storage"
)

// It runs itself again, since the limit is that of a whole process.
func TestABackupCopiesMoreStripesThanItMayHaveFilesOpen(t *testing.T) {
	const limit, stripes = 64, 100
	if os.Getenv("TEST_FEW_FILES") == "" {
		run := exec.Command(os.Args[0], "-test.run", t.Name())
		run.Env = append(os.Environ(), "TEST_FEW_FILES=1")
		said, err := run.CombinedOutput()
		require.NoError(t, err, "%s", said)
		return
	}
	f, folder := newFolders(t), filepath.Join("storage-0", "data", storage.StripesDir, "00000000")
	require.NoError(t, os.MkdirAll(f.node(folder), 0o700))
	for i := range stripes {
		f.write(f.node(folder, fmt.Sprint(i, ".stripe")), fmt.Sprint(i))
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}))
	f.take()
	require.NoError(t, os.RemoveAll(f.net))
	_, err := f.restore(f.backup, f.net)
	require.NoError(t, err)
	for i := range stripes {
		require.Equal(t, fmt.Sprint(i), f.text(f.node(folder, fmt.Sprint(i, ".stripe"))))
	}
}
