// Package backup copies nodes' folders while the nodes run, and puts them back.
//
// The copy of a folder is what a crash at one moment could have left, so its node starts from it as from any old disk.
// The node takes no part, and never waits. The folders of one backup are copied executors first and storage nodes last,
// so the backup has every slot that its executors have run, and the shards of every slot that it has.
//
// Each copy is marked as old (node.BackupMark). So a network of restored nodes orders nothing until its admins begin a
// new era, however the folders were put back.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage"
)

// unfinishedSuffix ends a backup's name until all of it is durable.
const unfinishedSuffix = ".unfinished"

// nodeDepth is how deep a network's folder has those of its nodes: in chains/NAME/NODE.
const nodeDepth = 3

// markPatience lets running nodes that have just got ready mark their data as whole.
const markPatience = 3 * time.Second

// markPath leads from a node's folder to its node.BackupMark.
var markPath = path.Join(layout.DataDir(""), node.BackupMark)

var roleOrder = []wire.Role{wire.RoleExecutor, wire.RoleGateway, wire.RoleSequencer, wire.RoleStorage}

// Copied is one node's part of a backup.
type Copied struct {
	Node  string `json:"node"`
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
	// Gap says that the node lacked a part of its past, or had not shown that it has all of it.
	Gap bool `json:"gap,omitempty"`
}

// Take copies the folder of a node, or of a network with all its nodes' folders, to a new folder.
func Take(ctx context.Context, dir, to string) (copied []Copied, err error) {
	network, err := layout.LoadNetwork(dir)
	if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a node or a network: %w", dir, err)
	}
	if dir, to, err = absolute(dir, to); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(to); err == nil {
		return nil, fmt.Errorf("%s exists already: give each backup a new name", to)
	}
	nodes, apart, err := findNodes(dir)
	if err != nil {
		return nil, err
	}
	draft := to + unfinishedSuffix
	if err := durable.MkdirAll(durable.OS, filepath.Dir(to), 0o700); err != nil {
		return nil, err
	}
	if err := os.Mkdir(draft, 0o700); err != nil {
		return nil, fmt.Errorf("%w; if that is left from a backup that was cut short, remove it", err)
	}
	defer os.RemoveAll(draft)
	copyPart := func(from, name string) (*manifest, error) {
		m := &manifest{Version: manifestVersion, Network: network.ID, Node: name, Taken: time.Now().UTC()}
		return m, m.copyInParts(ctx, from, filepath.Join(draft, below(dir, from)), func(path string) bool {
			return layout.Disposable(below(from, path)) || below(from, path) == manifestFile || slices.Contains(apart, path)
		})
	}
	var top *manifest
	if !layout.IsNodeDir(dir) { // first, so that its registry is no newer than the sequencers' slots
		if top, err = copyPart(dir, ""); err != nil {
			return nil, err
		}
	}
	patientUntil := time.Now().Add(markPatience)
	for _, f := range nodes {
		stores := f.Self.Role != wire.RoleGateway
		wasWhole := stores && awaitWhole(ctx, f.Dir, patientUntil)
		m, err := copyPart(f.Dir, f.Name())
		if err == nil {
			if layout.InUse(f.Dir) {
				m.Place, m.PlaceForm = layout.PlaceOf(f.Dir), layout.PlaceForm
			}
			m.Unproven = stores && (!wasWhole || !layout.IsWhole(f.Dir))
			err = m.write(filepath.Join(draft, below(dir, f.Dir)))
		}
		if err != nil {
			return nil, err
		}
		if copied = append(copied, m.copied()); top != nil {
			top.Parts = append(top.Parts, filepath.ToSlash(below(dir, f.Dir)))
		}
	}
	if top != nil {
		if err := top.write(draft); err != nil {
			return nil, err
		}
	}
	return copied, durable.Rename(durable.OS, draft, to)
}

// awaitWhole reports whether a node has marked its data as whole.
func awaitWhole(ctx context.Context, dir string, until time.Time) bool {
	if !layout.IsWhole(dir) && layout.InUse(dir) {
		for !layout.IsWhole(dir) && time.Now().Before(until) && ctx.Err() == nil {
			time.Sleep(markPatience / 100)
		}
	}
	return layout.IsWhole(dir)
}

// absolute also refuses two folders of which one lies in the other.
func absolute(dir, backup string) (absDir, absBackup string, err error) {
	if absDir, err = filepath.Abs(dir); err == nil {
		absBackup, err = filepath.Abs(backup)
	}
	if err == nil && (filepath.IsLocal(below(absDir, absBackup)) || filepath.IsLocal(below(absBackup, absDir))) {
		err = fmt.Errorf("one of %s and %s lies in the other: keep a backup apart, on another disk", dir, backup)
	}
	return absDir, absBackup, err
}

// below is the way from one absolute path to another.
func below(dir, path string) string {
	way, _ := filepath.Rel(dir, path)
	return way
}

// findNodes returns the nodes in dir that have a seat, in the order of copying. It also returns the folders that belong
// to no other folder's copy: those of nodes, archives and observers.
func findNodes(dir string) (nodes []*layout.Folder, apart []string, _ error) {
	apart = []string{layout.ObserversDir(dir)}
	for _, nodeDir := range nodeDirs(dir, nodeDepth) {
		apart = append(apart, nodeDir)
		f, err := layout.Read(nodeDir)
		if nodeDir != dir && (errors.Is(err, wire.ErrRetired) || errors.Is(err, layout.ErrUnseated)) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if nodes = append(nodes, f); f.Settings.Archive != nil {
			apart = append(apart, filepath.Clean(f.Settings.Archive.Folder))
		}
	}
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("%s has no folder of a node: run this on each machine that has one", dir)
	}
	slices.SortStableFunc(nodes, func(a, b *layout.Folder) int {
		return cmp.Compare(slices.Index(roleOrder, a.Self.Role), slices.Index(roleOrder, b.Self.Role))
	})
	return nodes, apart, nil
}

func nodeDirs(dir string, depth int) (found []string) {
	if layout.IsNodeDir(dir) {
		return []string{dir}
	}
	entries, _ := os.ReadDir(dir) // the copy of the folder above reports what cannot be read
	for i := 0; depth > 0 && i < len(entries); i++ {
		found = append(found, nodeDirs(filepath.Join(dir, entries[i].Name()), depth-1)...)
	}
	return found
}

// copyInParts takes each chain of a shared executor at a moment of its own, since together their files never stop changing. The
// rest comes last, so that its registry is no older than any chain's data.
func (m *manifest) copyInParts(ctx context.Context, from, to string, skip func(path string) bool) error {
	m.Files = map[string]file{}
	var copied []string
	for _, part := range layout.SeatFolders(from) {
		copied = append(copied, part...)
		err := m.copyFolder(ctx, from, to, func(path string) bool {
			return skip(path) || !slices.ContainsFunc(part, func(folder string) bool {
				return filepath.IsLocal(below(folder, path)) || filepath.IsLocal(below(path, folder))
			})
		})
		if err != nil {
			return err
		}
	}
	return m.copyFolder(ctx, from, to, func(path string) bool { return skip(path) || slices.Contains(copied, path) })
}

// copyFolder copies a folder as it is at one moment, and enters its files in the manifest.
func (m *manifest) copyFolder(ctx context.Context, from, to string, skip func(path string) bool) error {
	stripes := filepath.Join(layout.DataDir(from), storage.StripesDir)
	s, err := takeSnapshot(ctx, from, func(path string) bool { return path == stripes || skip(path) })
	if err != nil {
		return err
	}
	defer s.close()
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	m.Owner = ownerOf(info)
	w := &writer{ctx: ctx, dir: to, owner: m.Owner}
	s.release(markPath) // it dates the restore of that disk, not of this copy
	if m.Node != "" && m.Files[markPath] == (file{}) {
		if m.Files[markPath], err = w.write(markPath, 0o644, strings.NewReader("")); err != nil {
			return err
		}
	}
	copyHeld := func(name string) (err error) {
		defer s.release(name) // so that the node's disk gets back the room of a file that it has deleted
		held := s.files[name]
		size := held.info.Size()
		if disklog.IsSegment(path.Base(name)) {
			size, err = disklog.Written(held, size)
		}
		if err == nil {
			m.Files[name], err = w.write(name, held.info.Mode().Perm(), io.NewSectionReader(held, 0, size))
		}
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		if err := copyHeld(name); err != nil {
			return err
		}
	}
	// Stripes may be more than can be open at once. They need no snapshot: one never changes, it is there before the index counts
	// on it, and it leaves only for the archive.
	if !skip(stripes) {
		if err := s.holdInTurn(filepath.ToSlash(below(from, stripes)), copyHeld); err != nil {
			return err
		}
	}
	return w.sync()
}
