package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/tools/localnet"
)

// This file measures what a run's bytes cost: those that are kept for good, and those that cross between zones.

// packPatience is how long storage may take to pack the load's whole ranges, once the load has ended.
const packPatience = 2 * time.Minute

// archivedLogs are the folders of a node's data whose segments all go to its archive in time.
var archivedLogs = []string{"slots", "history"}

func (l *localRun) archiveOf(node *localnet.Node) string {
	return filepath.Join(l.dir, "archives", filepath.Base(node.Dir))
}

// configure gives the nodes their archives, from which they keep nothing back.
func (l *localRun) configure() error {
	for _, node := range l.net.Nodes {
		if node.ID.Role == wire.RoleGateway || !l.workload.Archive {
			continue
		}
		node.Settings.Archive = &archive.Settings{Folder: l.archiveOf(node), Keep: "0"}
		if err := os.MkdirAll(l.archiveOf(node), 0o755); err != nil {
			return err
		}
		text, err := toml.Marshal(node.Settings)
		if err == nil {
			err = os.WriteFile(layout.SettingsPath(node.Dir), text, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureBytes follows the load, and comes before saved data is read back.
func (l *localRun) measureBytes(ctx context.Context) {
	if l.workload.Archive {
		l.log("waiting for the last packs")
		var err error
		l.bytes.Packed, err = l.awaitPacks(ctx)
		l.fail(err)
	}
	l.addBytes(ctx, +1)
}

// awaitPacks returns the last packed slot. It leaves out the range that the load ended in, which an idle log takes minutes to fill.
func (l *localRun) awaitPacks(ctx context.Context) (wire.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, packPatience)
	defer cancel()
	admin := l.net.Nodes[slices.IndexFunc(l.net.Nodes, func(n *localnet.Node) bool { return n.ID.Role == wire.RoleStorage })].AdminURL()
	for ; ; time.Sleep(sampleInterval) {
		head, err := proc.Gauge(ctx, admin, "harborline_storage_slot")
		if err != nil {
			return 0, fmt.Errorf("waiting for the last packs: %w", err)
		}
		if packed, err := proc.Gauge(ctx, admin, "harborline_packs_slot"); err == nil && head-packed < node.RangeSlots {
			return wire.Slot(packed), nil
		}
	}
}

// addBytes counts what is there now, or takes it off.
func (l *localRun) addBytes(ctx context.Context, sign int64) {
	if l.bytes.Kept == nil {
		l.bytes = result.Bytes{Kept: map[string]int64{}, Crossed: map[string]int64{}}
	}
	byPID := map[int]*localnet.Node{}
	for _, node := range l.net.Nodes {
		if byPID[node.PID()] = node; l.workload.Archive {
			l.bytes.Kept[record.RoleOf(node.ID)] += sign * l.keptBy(node)
		}
	}
	if l.workload.Zones == 0 || len(l.workload.Faults) > 0 { // a link that ends takes its count with it
		return
	}
	sent, err := proc.SentBetween(ctx)
	if err != nil && sign > 0 {
		l.notes = append(l.notes, fmt.Sprintf("the bytes between zones were not measured: %v", err))
	}
	for pair, bytes := range sent {
		if from, to := byPID[pair.From], byPID[pair.To]; from != nil && to != nil && int(from.ID.Index)%l.workload.Zones != int(to.ID.Index)%l.workload.Zones {
			l.bytes.Crossed[record.RoleOf(from.ID)] += sign * bytes
		}
	}
}

// keptBy is the bytes in a node's archive, and those on its disk that will follow. Shards that wait for a pack will not.
func (l *localRun) keptBy(node *localnet.Node) (total int64) {
	add := func(dir string, counts func(path string) bool) {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && counts(path) {
				if info, err := entry.Info(); err == nil { // or else it has just gone
					total += info.Size()
				}
			}
			return nil
		})
	}
	archived := map[string]bool{} // a segment is in both places for a moment
	add(l.archiveOf(node), func(path string) bool {
		archived[filepath.Base(path)] = true
		return true
	})
	if node.ID.Role != wire.RoleStorage {
		add(node.DataDir(), func(path string) bool {
			name := filepath.Base(path)
			return disklog.IsSegment(name) && !archived[name] && slices.Contains(archivedLogs, filepath.Base(filepath.Dir(path)))
		})
	}
	return total
}
