package layout

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A node puts the registry of each new era in its archive. A backup may be older than the era, and a restore could then not
// tell the archive's later files from those that the era has given up.

const erasFolder, eraFiles, reachFiles, entryFiles = "eras/", "eras/registry-", "eras/reached-", "eras/entered-"

// ArchiveEra puts n's registry in an archive, unless that has one of n's era.
func ArchiveEra(archive node.Archive, n *wire.Network) error {
	prefix := eraFiles + n.Era().String()
	files, unlisted := archive.List(prefix)
	if len(files) > 0 {
		return nil
	}
	saved := n.Saved()
	digest := sha256.Sum256(saved) // since a name must always stand for the same bytes
	name := fmt.Sprintf("%s-%x", prefix, digest[:8])
	if unlisted != nil { // or each start would upload it again
		if _, err := archive.Get(name, 0, 1); err == nil {
			return nil
		}
	}
	return archive.Put(name, io.NewSectionReader(bytes.NewReader(saved), 0, int64(len(saved))))
}

// ArchivedEras returns the registries of n's network that an archive proves, from the earliest era to the latest.
func ArchivedEras(archive node.Archive, n *wire.Network) (all []*wire.Network, _ error) {
	const maxBytes = 1 << 30
	files, err := archive.List(eraFiles)
	for _, file := range slices.DeleteFunc(files, isDraft) {
		saved, err := archive.Get(erasFolder+file.Name, 0, int(min(file.Size, maxBytes)))
		if err != nil {
			return nil, err
		}
		if told := n.After(0); told.Restore(saved) == nil {
			all = append(all, told)
		}
	}
	slices.SortStableFunc(all, func(a, b *wire.Network) int { return a.EraRank().Compare(b.EraRank()) })
	return all, err
}

// CountArchivedEras counts the files that ArchivedEras would read.
func CountArchivedEras(archive node.Archive) (int, error) {
	files, err := archive.List(eraFiles)
	return len(slices.DeleteFunc(files, isDraft)), err
}

// isDraft reports whether a file is that of an unfinished upload.
func isDraft(file node.ArchivedFile) bool { return strings.Contains(file.Name, ".") }

// NoteEntry writes in an archive that the node in a place has entered an era, and so has not gone on in an earlier one.
func NoteEntry(archive node.Archive, era, place sig.Hash) error {
	const text = "The node in one folder of one machine has entered this era. Harborline's restores look for this file.\n"
	if noted, err := NotedEntry(archive, era, place); noted || err != nil || place == (sig.Hash{}) {
		return err
	}
	return archive.Put(entryFile(era, place), io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

// NotedEntry reports whether NoteEntry has written this.
func NotedEntry(archive node.Archive, era, place sig.Hash) (bool, error) {
	files, err := archive.List(entryFile(era, place))
	return len(slices.DeleteFunc(files, isDraft)) > 0, err
}

func entryFile(era, place sig.Hash) string {
	return fmt.Sprintf("%s%s-%x", entryFiles, era, place[:16])
}

// NoteReach writes in an archive that an era's log has had a slot with this time. The file's name says it all.
func NoteReach(archive node.Archive, era sig.Hash, t wire.Time) error {
	const text = "This era's log went on after a later one had begun. Harborline's restores look for this file.\n"
	return archive.Put(fmt.Sprintf("%s%s-%d", reachFiles, era, uint64(t)), io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

// NotedReach returns the latest time that NoteReach has written for an era, or zero.
func NotedReach(archive node.Archive, era sig.Hash) (latest wire.Time, _ error) {
	files, err := archive.List(reachFiles + era.String())
	for _, file := range files {
		if t, err := strconv.ParseUint(file.Name[strings.LastIndex(file.Name, "-")+1:], 10, 64); err == nil {
			latest = max(latest, wire.Time(t))
		}
	}
	return latest, err
}

// Learn teaches n a saved registry that anyone may have written. It passes over one that is older, or does not hold.
func Learn(n *wire.Network, saved []byte) {
	if told := n.After(0); told.Restore(saved) == nil && told.Newer(n) {
		_ = n.Learn(told.Prove(0))
	}
}
