package layout

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/sig"
)

// placeByPath is what release 0.5.0 stored.
func placeByPath(t *testing.T, dir string) sig.Hash {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(t, err)
	network, err := os.Readlink("/proc/self/ns/net")
	require.NoError(t, err)
	host, err := os.Hostname()
	require.NoError(t, err)
	return sig.DigestBytes("harborline/place/1", fmt.Appendf(nil, "%q %q %q %q", boot, network, host, dir))
}

func TestAPlaceFollowsLinksAndOutlastsItsFolder(t *testing.T) {
	top := t.TempDir()
	dir, link := filepath.Join(top, "my net", "node"), filepath.Join(top, "link")
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, os.Symlink(dir, link))
	place := PlaceOf(link)
	require.True(t, IsPlaceOf(place, dir))

	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(t.TempDir(), link))
	require.False(t, IsPlaceOf(place, link))

	require.NoError(t, os.RemoveAll(filepath.Dir(dir)))
	require.True(t, IsPlaceOf(place, dir))
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.True(t, IsPlaceOf(place, dir))
	require.False(t, IsPlaceOf(sig.Hash{}, dir))
}

// It runs itself again with mounts of its own, as a container has.
func TestFoldersThatAreMountedAtOnePathHaveDifferentPlaces(t *testing.T) {
	top := os.Getenv("TEST_MOUNTS")
	if top == "" {
		run := exec.Command("unshare", "-rm", "sh", "-c", `mount -t tmpfs disk "$TEST_MOUNTS" && echo MOUNTED && "$0" -test.run "$1"`,
			os.Args[0], t.Name())
		run.Env = append(os.Environ(), "TEST_MOUNTS="+t.TempDir())
		said, err := run.CombinedOutput()
		if !bytes.Contains(said, []byte("MOUNTED")) {
			t.Skipf("this user cannot mount: %v: %s", err, said)
		}
		require.NoError(t, err, "%s", said)
		return
	}
	first, second, point := filepath.Join(top, "the first"), filepath.Join(top, "second"), filepath.Join(top, "mount point")
	for _, dir := range []string{first, second, point} {
		require.NoError(t, os.Mkdir(dir, 0o700))
	}
	require.True(t, IsPlaceOf(placeByPath(t, first), first), "an earlier release's backup goes back into a plain folder")

	for _, below := range []string{"", "nodes/storage-0"} {
		dir := filepath.Join(point, below)
		require.NoError(t, unix.Mount(first, point, "", unix.MS_BIND, ""))
		place := PlaceOf(dir)
		require.True(t, IsPlaceOf(place, dir))
		require.True(t, IsPlaceOf(place, filepath.Join(first, below)), "the host sees the same folder")

		for _, other := range []struct {
			source, kind string
			flags        uintptr
		}{{second, "", unix.MS_BIND}, {"disk", "tmpfs", 0}} {
			require.NoError(t, unix.Mount(other.source, point, other.kind, other.flags, ""))
			require.False(t, IsPlaceOf(place, dir))
			require.False(t, IsPlaceOf(placeByPath(t, point), point))
		}
	}
}
