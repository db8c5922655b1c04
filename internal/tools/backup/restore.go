package backup

import (
	"bytes"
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
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
)

// ErrDamaged says that a backup is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// Restored is what a restore has done for one node.
type Restored struct {
	Node   string        `json:"node"`
	Folder string        `json:"folder"`
	Key    sig.PublicKey `json:"key,omitzero"`
	Era    sig.Hash      `json:"era,omitzero"`
	// Survived says that the folder had data or a running gateway, and was left as it was.
	Survived bool      `json:"survived"`
	Taken    time.Time `json:"taken,omitzero"` // of the backup
	// FromArchive is the number of later segments that the node's archive had.
	FromArchive int `json:"segments_from_archive"`
	// Holes names the segments that the archive has lost, whole or in part.
	Holes []string `json:"holes,omitempty"`
}

// Options are the choices of a restore.
type Options struct {
	// NoArchive leaves out what was archived after the backup.
	NoArchive bool
	// Era, unless it is empty, is the start of the name of the era to restore into. Otherwise that is the archive's latest.
	Era string
	// Drill makes a copy, whose recovery counts for no real node or client.
	Drill bool
	// Real says that the restored nodes take the place of the real ones.
	Real bool
	// Patience is how long to wait for a sign that one of the backup's nodes is still running.
	Patience time.Duration
	// Done hears of each node.
	Done func(Restored)
}

// Check reads all of a backup, and returns what it holds if that is as it was written.
func Check(ctx context.Context, from string) (copied []Copied, _ error) {
	err := eachPart(from, func(part string, m *manifest) error {
		for _, name := range slices.Sorted(maps.Keys(m.Files)) {
			err := m.read(filepath.Join(from, part), name, func(content io.Reader, check func(file) error) error {
				f, err := digest(ctx, content, io.Discard, func() error { return nil })
				if err != nil {
					return err
				}
				return check(f)
			})
			if err != nil {
				return err
			}
		}
		if m.Node != "" {
			copied = append(copied, m.copied())
		}
		return nil
	})
	return copied, err
}

// eachPart visits the manifest of a backup, and then those of its nodes.
func eachPart(from string, visit func(part string, m *manifest) error) error {
	top, err := readManifest(from)
	if err == nil {
		err = visit(".", top)
	}
	for i := 0; err == nil && i < len(top.Parts); i++ {
		var m *manifest
		if m, err = readManifest(filepath.Join(from, top.Parts[i])); err == nil {
			err = visit(top.Parts[i], m)
		}
	}
	return err
}

// read opens a file of a backup, and gives use the check that its content must pass.
func (m *manifest) read(dir, name string, use func(content io.Reader, check func(file) error) error) error {
	path := filepath.Join(dir, filepath.FromSlash(name))
	content, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, path)
	} else if err != nil {
		return err
	}
	defer content.Close()
	return use(content, func(f file) error {
		if f.SHA256 != m.Files[name].SHA256 {
			return fmt.Errorf("%w: %s has changed since it was written", ErrDamaged, path)
		}
		return nil
	})
}

// Restore puts a backup back in dir, for each node that has no data there. It replaces no file that has survived.
// Sequencers and storage nodes also get what they archived after the backup.
//
// A node does not start from a restore that was cut short, and the same call finishes that. One node's failure does not hold up the others.
func Restore(ctx context.Context, from, dir string, o Options) error {
	if _, _, err := absolute(dir, from); err != nil {
		return err
	}
	var restores []*restore
	unread := eachPart(from, func(part string, m *manifest) error {
		w := writer{ctx: ctx, dir: filepath.Join(dir, part), owner: m.Owner, forNode: true}
		restores = append(restores, &restore{Options: o, manifest: m, writer: w, from: filepath.Join(from, part)})
		return nil
	})
	if err := refuseRunning(ctx, restores); err != nil {
		return err
	}
	for _, r := range restores {
		if err := errors.Join(r.refuseNoPurpose(), r.refuseDrillAsReal()); err != nil {
			return err
		}
	}
	var failures []error
	for i, r := range restores {
		err := r.run()
		failures = append(failures, err)
		if err != nil && (i == 0 || ctx.Err() != nil || errors.Is(err, ErrTwoLogs)) { // which the next node may be unable to see
			break
		}
	}
	return errors.Join(append(failures, unread)...)
}

// RestoreFromArchive is Restore without a backup, for a node's folder whose settings name the archive of a seat.
func RestoreFromArchive(ctx context.Context, seat, dir string, o Options) error {
	f, err := layout.ReadAs(dir, seat)
	if err != nil {
		return err
	}
	if f.Settings.Archive == nil || extenders[f.Self.Role] == nil {
		return fmt.Errorf("%s is not the folder of a sequencer or storage node with an archive", dir)
	}
	r := restore{Options: o, manifest: &manifest{Network: f.Network.ID, Node: f.Network.Name(f.Self)}}
	r.writer = writer{ctx: ctx, dir: dir}
	if err := r.refuseNoPurpose(); err != nil {
		return err
	}
	return r.run()
}

// extenders give a role's data the later segments of its archive. An executor computes its own again.
var extenders = map[wire.Role]func(cfg node.Config, hole func(segment string)) (int, error){
	wire.RoleSequencer: sequencer.ExtendNoting,
	wire.RoleStorage:   func(cfg node.Config, _ func(string)) (int, error) { return storage.Extend(cfg) },
}

// restore is that of one folder.
type restore struct {
	Options
	*manifest
	writer
	from  string
	holes []string
}

func (r *restore) run() error {
	if err := r.refuseOthers(); err != nil {
		return err
	}
	if info, err := os.Stat(r.dir); err == nil && ownerOf(info) != "root" {
		r.owner = ownerOf(info)
	}
	if r.Node == "" {
		return r.copyMissing()
	}
	result := Restored{Node: r.Node, Folder: r.dir, Taken: r.Taken, Survived: layout.HasData(r.dir) || r.runsAsGateway()}
	if !result.Survived {
		var err error
		if result.FromArchive, err = r.fill(); err != nil {
			return fmt.Errorf("restoring %s: %w", r.Node, err)
		}
		result.Holes = r.holes
	}
	if f, err := layout.ReadAs(r.dir, r.Node); err == nil {
		result.Key, result.Era = f.Key.Public(), f.Network.Era()
	}
	r.Done(result)
	return nil
}

// runsAsGateway reports whether the folder's node runs, and is of the one role that has no data to lose.
func (r *restore) runsAsGateway() bool {
	f, err := layout.Read(r.dir)
	return err == nil && f.Self.Role == wire.RoleGateway && layout.InUse(r.dir)
}

// refuseOthers keeps a backup out of the folder of another network or node.
func (r *restore) refuseOthers() error {
	network, err := layout.LoadNetwork(r.dir)
	switch f, _ := layout.Read(r.dir); {
	case err != nil:
		return nil
	case network.ID != r.Network:
		return fmt.Errorf("%s belongs to another network than the backup %s", r.dir, r.from)
	case r.makesDrill(network) && !network.Genesis.Drill:
		return fmt.Errorf("%s belongs to the real network: give a drill a new folder", r.dir)
	case !r.makesDrill(network) && network.Genesis.Drill:
		return fmt.Errorf("%s belongs to a drill: give the real network a new folder, or add --drill", r.dir)
	case r.Node == "" && layout.IsNodeDir(r.dir):
		return fmt.Errorf("%s is one node's folder, so name that node's folder in %s", r.dir, r.from)
	case r.Node != "" && !layout.IsNodeDir(r.dir) && len(nodeDirs(r.dir, nodeDepth)) > 0:
		return fmt.Errorf("%s is a network's folder, and %s the backup of one node: name that node's folder", r.dir, r.from)
	case f != nil && f.Self != wire.NodeID{} && f.Name() != r.Node:
		return fmt.Errorf("%s is the folder of %s, and %s the backup of %s", r.dir, f.Name(), r.from, r.Node)
	}
	return nil
}

// makesDrill reports whether the restored node is to be a drill's. Without a backup, it stays what its folder is.
func (r *restore) makesDrill(folder *wire.Network) bool {
	if r.from == "" {
		return folder.Genesis.Drill
	}
	return r.Drill || r.ofDrill()
}

// ofDrill reports whether the backup was taken in a drill.
func (r *restore) ofDrill() bool {
	n, err := layout.ReadNetwork(filepath.Join(r.from, layout.GenesisFile))
	return err == nil && n.Genesis.Drill
}

func (r *restore) fill() (fromArchive int, err error) {
	if _, partial := r.Files[path.Join(layout.DataDir(""), layout.RestoringFile)]; partial {
		return 0, fmt.Errorf("%s is the backup of a restore that had not ended: use an earlier one", r.from)
	}
	data := layout.DataDir(r.dir)
	if err := r.makeFolder(data); err != nil {
		return 0, err
	}
	lock, err := layout.Lock(r.dir)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if layout.HasData(r.dir) {
		return 0, fmt.Errorf("%s has just got data: keep its node from starting", r.dir)
	}
	since := r.inPlaceSince()
	if err := errors.Join(r.own(lock.Path()), r.begin()); err != nil {
		return 0, err
	}
	if err := r.copyMissing(); err != nil {
		return 0, err
	}
	if fromArchive, err = r.extend(since); err != nil {
		return 0, err
	}
	untrue := node.NewDiskMark // it has dated the disk for each try
	if r.awaited() {
		untrue = node.BackupMark
	}
	for _, mark := range []string{untrue, layout.RestoringFile} {
		if err := errors.Join(ignoreMissing(os.Remove(filepath.Join(data, mark))), durable.SyncDir(durable.OS, data)); err != nil {
			return 0, err
		}
	}
	return fromArchive, nil
}

// inPlaceSince dates the disk, for its mark. A folder that has never run, and whose key has yet to get a seat, has missed none
// of that key's votes since it was made. Any other may have, until now.
func (r *restore) inPlaceSince() time.Time {
	now := time.Now()
	made, err := os.Stat(filepath.Join(layout.DataDir(r.dir), node.NewDiskMark))
	if err != nil || made.ModTime().After(now) {
		return now
	}
	key, err := layout.NodeKey(r.dir)
	if err != nil {
		return now
	}
	for _, dir := range []string{r.dir, cmp.Or(r.from, r.dir)} {
		if n, err := layout.LoadNetwork(dir); err == nil {
			if _, seated := n.Seat(key.Public()); seated {
				return now
			}
		}
	}
	return made.ModTime()
}

// begin marks the data as unfinished and as old, and removes what an earlier restore has left there.
func (r *restore) begin() error {
	marks := []string{layout.RestoringFile, node.BackupMark}
	data := layout.DataDir(r.dir)
	if err := os.WriteFile(filepath.Join(data, layout.RestoringFile), nil, 0o644); err != nil { // with no draft, which would look like data
		return err
	}
	copied := ignoreMissing(os.Remove(filepath.Join(r.dir, manifestFile))) // the folder may have begun as a plain copy of a backup
	if err := errors.Join(copied, layout.MarkWhole(r.dir, false), r.sync()); err != nil {
		return err
	}
	entries, err := os.ReadDir(data)
	for i := 0; err == nil && i < len(entries); i++ {
		name := entries[i].Name()
		if !slices.Contains(marks, name) && !layout.Disposable(filepath.Join(layout.DataDir(""), name)) {
			err = os.RemoveAll(filepath.Join(data, name))
		}
	}
	if err == nil {
		_, err = r.writer.write(markPath, 0o644, strings.NewReader(""))
	}
	return err
}

// markDrill writes a drill's genesis file, so that the backup's is never copied.
func (r *restore) markDrill() error {
	if _, has := r.Files[layout.GenesisFile]; !has || !r.Drill {
		return nil
	}
	n, err := layout.ReadNetwork(filepath.Join(r.from, layout.GenesisFile))
	if err != nil {
		return err
	}
	marked, err := layout.DrillGenesis(n)
	if err == nil && n.ID != r.Network {
		err = fmt.Errorf("%w: its genesis is another network's", ErrDamaged)
	} else if err == nil {
		_, err = r.writer.write(layout.GenesisFile, 0o644, bytes.NewReader(marked))
	}
	return err
}

func (r *restore) copyMissing() error {
	if err := r.markDrill(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.Files)) {
		if _, err := os.Lstat(filepath.Join(r.dir, name)); err == nil {
			continue
		}
		if err := r.read(r.from, name, func(content io.Reader, check func(file) error) error {
			_, err := r.writeIf(name, r.Files[name].Mode, content, check)
			return err
		}); err != nil {
			return err
		}
	}
	return r.sync()
}

func (r *restore) extend(since time.Time) (count int, err error) {
	f, err := layout.ReadAs(r.dir, r.Node)
	if err != nil {
		return 0, err
	}
	if extend := extenders[f.Self.Role]; extend != nil && f.Settings.Archive != nil && !r.NoArchive {
		cfg, err := configOf(r.ctx, f)
		if err != nil {
			return 0, err
		}
		if cfg.Archiving.Archive, err = r.chooseEra(cfg); err != nil {
			return 0, err
		}
		if err := r.refuseOtherEra(f.Network); err != nil {
			return 0, err
		}
		if err := layout.SaveRegistry(r.dir, f.Network); err != nil {
			return 0, err
		}
		if count, err = extend(cfg, func(segment string) { r.holes = append(r.holes, segment) }); err != nil {
			return 0, err
		}
	}
	if err := f.ClaimData(); err != nil {
		return 0, err
	}
	at := max(wire.TimeOf(since), f.Network.EraRank().Time) // whatever the clock says, a known era is in the past
	if err := durable.WriteFile(filepath.Join(r.dir, markPath), []byte(node.RestoredAt(at)), 0o644); err != nil {
		return 0, err
	}
	own := func(path string, _ os.DirEntry, _ error) error { return ignoreMissing(r.own(path)) }
	return count, errors.Join(own(filepath.Join(r.dir, wire.RegistryFile), nil, nil), filepath.WalkDir(layout.DataDir(r.dir)+"/", own),
		filepath.WalkDir(layout.DrillArchiveDir(r.dir), own))
}
