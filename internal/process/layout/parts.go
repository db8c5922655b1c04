package layout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// LogFile takes the output of a node that this program has started.
	LogFile = "node.log"
	// RestoringFile is in a node's data from the first write of a restore until its last.
	RestoringFile = "restoring"
	// BackupFile lists the content of a backup's folder. A restore does not copy it.
	BackupFile = "backup.json"
	// lostAndFound is at the top of a file system, and only root may read it.
	lostAndFound = "lost+found"
)

// IsNodeDir reports whether dir is a node's folder.
func IsNodeDir(dir string) bool { return has(dir, settingsFile) && has(dir, keyFile) }

// InData reports whether a path from a node's folder, with slashes, lies in its data.
func InData(name string) bool { return strings.HasPrefix(name, dataDir+"/") }

// Disposable reports whether what has this path from a node's folder belongs to its disk, and not in a copy. The last name alone
// cannot tell, since it may be a chain's.
func Disposable(path string) bool {
	switch name := filepath.Base(path); filepath.Dir(path) {
	case ".":
		return slices.Contains([]string{lostAndFound, lockFile, LogFile}, name)
	case dataDir:
		return slices.Contains([]string{lostAndFound, node.NewDiskMark, node.RenouncedFile, node.DraftsDir, wholeMark}, name)
	default:
		return name == lostAndFound
	}
}

// HasData reports whether the node with this folder has stored anything there.
func HasData(dir string) bool {
	entries, _ := os.ReadDir(DataDir(dir))
	return !has(DataDir(dir), RestoringFile) && slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return !Disposable(filepath.Join(dataDir, entry.Name())) && entry.Name() != ownerFile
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

// InUse reports whether a process has a node's folder locked.
func InUse(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY)) // it must not make a file that the node cannot open
	defer lock.Close()
	locked, err := lock.TryLock()
	return err == nil && !locked
}

// Read is Open for a folder whose node may be running. It changes nothing, and the result needs no Close.
func Read(dir string) (*Folder, error) {
	f, _, err := read(dir)
	return f, err
}

// ReadAs is Read for a folder with the data of the named seat, whether or not its key has that seat.
func ReadAs(dir, seat string) (*Folder, error) {
	f, err := Read(dir)
	if f == nil || f.Key == nil {
		return nil, err
	}
	if (err == nil || f.Settings.Shared) && f.Name() != seat {
		return nil, fmt.Errorf("%s is the folder of %s, not of %s", dir, f.Name(), seat)
	} else if f.Settings.Shared {
		return f, nil
	}
	for _, f.Self = range f.Network.Nodes() {
		if f.Network.Name(f.Self) == seat {
			return f, nil
		}
	}
	return nil, fmt.Errorf("the network of %s has no seat %q: if that was added after the genesis, copy the file %q there from another node's folder",
		dir, seat, wire.RegistryFile)
}

// DataSeat names the seat whose data a folder has.
func DataSeat(dir string) (string, error) {
	var found owner
	text, err := os.ReadFile(filepath.Join(DataDir(dir), ownerFile))
	if err != nil || json.Unmarshal(text, &found) != nil || !HasData(dir) {
		return "", errors.New(`it has no node's data: fill it with "harborline restore"`)
	}
	return found.Node, nil
}

// read also reports whether it is the folder's next key that has the seat.
func read(dir string) (f *Folder, next bool, err error) {
	f = &Folder{Dir: dir, Data: DataDir(dir), Home: dir}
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
	packing := node.Packing{Pause: time.Sleep}
	if f.Settings.Archive == nil {
		return node.Archiving{Packing: packing}, nil
	}
	if f.Self.Role == wire.RoleGateway {
		return a, fmt.Errorf("%s: archive: a gateway stores nothing; remove the table", SettingsPath(f.Dir))
	}
	network := f.Network.ID
	prefixOf := func(seat wire.NodeID) string {
		if seat.Role == wire.RoleExecutor {
			return fmt.Sprintf("%x/chain-%d/%s-%d", network[:8], seat.Chain, seat.Role, seat.Index)
		}
		return fmt.Sprintf("%x/%s-%d", network[:8], seat.Role, seat.Index)
	}
	if a, err = f.Settings.Archive.Open(ctx, f.Home, f.Self, prefixOf); err != nil {
		return a, fmt.Errorf("%s: %w", SettingsPath(f.Home), err)
	}
	if a.Packing = packing; f.Network.Genesis.Drill { // whose settings may still name the real network's archive
		a.Archive, a.PartOf = archive.Overlay(ctx, a.Archive, DrillArchiveDir(f.Dir)), nil
	}
	return a, nil
}

// DrillArchiveDir is where a drill's node keeps what it archives.
func DrillArchiveDir(dir string) string { return filepath.Join(dir, "drill-archive") }
