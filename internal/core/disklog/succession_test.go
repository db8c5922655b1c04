package disklog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

// recopied is an archive whose files were copied newest first.
type recopied struct{ *sim.Archive }

func (a recopied) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Stored = sim.Epoch.Add(-files[i].Stored.Sub(sim.Epoch))
	}
	return files, err
}

func TestTheLastDisksFilesAreTakenThoughTheArchiveWasCopied(t *testing.T) {
	k := newKeeper(t, 1)
	for _, letters := range []string{"abcdefg", "hijklmn", "opqrstu"} { // each disk numbers its files from 1
		k.node.Wipe()
		k.start()
		k.write(letters)
	}
	k.node.Archiving.Archive = recopied{k.archive}
	k.startEmptied()
	k.Run(time.Second)
	require.Equal(t, "opqrst", k.all())

	disk := sim.NewDisk()
	cfg := node.Config{Network: network, Archiving: k.node.Archiving}
	cfg.FS, cfg.Dir = disk.FS, sim.Dir
	require.NoError(t, disklog.ReadLastArchived(cfg, "log", func(last *disklog.Log) error {
		require.Contains(t, outline(t, last.Reader), "rst")
		return nil
	}))
	_, err := disklog.Extend(cfg, "log", disklog.Extension{Fetch: true})
	require.NoError(t, err)
	restored, err := disklog.Open(disk.FS, dir, disklog.Options{})
	require.NoError(t, err)
	require.Equal(t, "opqrst", outline(t, restored.Reader))
}
