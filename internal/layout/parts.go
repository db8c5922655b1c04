package layout

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	// LogFile takes the output of a node that this program has started.
	LogFile = "node.log"
	// RestoringFile is in a node's data from the first write of a restore until its last.
	RestoringFile = "restoring"
	// lostAndFound is at the top of a file system, and only root may read it.
	lostAndFound = "lost+found"
)

// IsNodeDir reports whether dir is a node's folder.
func IsNodeDir(dir string) bool { return has(dir, settingsFile) && has(dir, keyFile) }

// InData reports whether a path from a node's folder, with slashes, lies in its data.
func InData(name string) bool { return strings.HasPrefix(name, dataDir+"/") }

// Disposable reports whether a file or folder of this name belongs to its disk, and not in a copy.
func Disposable(name string) bool {
	return slices.Contains([]string{lockFile, LogFile, lostAndFound, node.NewDiskMark, node.RenouncedFile}, name)
}

// HasData reports whether the node with this folder has stored anything there.
func HasData(dir string) bool {
	entries, _ := os.ReadDir(DataDir(dir))
	return !has(DataDir(dir), RestoringFile) && slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return !Disposable(entry.Name()) && entry.Name() != ownerFile
	})
}

// Lock keeps other processes from using a node's folder.
func Lock(dir string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(dir, lockFile))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("%s is in use by another process: stop that one first", dir)
	}
	return lock, nil
}

// Read is Open for a folder whose node may be running. It changes nothing, and the result needs no Close.
func Read(dir string) (*Folder, error) {
	f, _, err := read(dir)
	return f, err
}

// read also reports whether it is the folder's next key that has the seat.
func read(dir string) (f *Folder, next bool, err error) {
	f = &Folder{Dir: dir}
	if f.Settings, err = ReadSettings(dir); err != nil {
		return nil, false, err
	}
	if f.Network, err = LoadNetwork(dir); err != nil {
		return nil, false, err
	}
	next, err = f.findSeat()
	return f, next, err
}

// Archiving opens the archive of the folder's settings, if they have one. Each seat of each network has a part of its
// own there.
func (f *Folder) Archiving(ctx context.Context) (a node.Archiving, err error) {
	if f.Settings.Archive == nil {
		return a, nil
	}
	if f.Self.Role == wire.RoleGateway {
		return a, fmt.Errorf("%s: archive: a gateway stores nothing; remove the table", SettingsPath(f.Dir))
	}
	seat := fmt.Sprintf("%s-%d", f.Self.Role, f.Self.Index)
	if f.Self.Role == wire.RoleExecutor {
		seat = fmt.Sprintf("chain-%d/%s", f.Self.Chain, seat)
	}
	if a, err = f.Settings.Archive.Open(ctx, f.Dir, fmt.Sprintf("%x/%s", f.Network.ID[:8], seat)); err != nil {
		return a, fmt.Errorf("%s: %w", SettingsPath(f.Dir), err)
	}
	return a, nil
}
