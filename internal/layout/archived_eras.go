package layout

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// A node puts the registry of each new era in its archive. A backup may be older than the era, and a restore could then not
// tell the archive's later files from those that the era has given up.

const erasFolder, eraFiles = "eras/", "eras/registry-"

// ArchiveEra puts n's registry in an archive, unless that has one of n's era.
func ArchiveEra(archive node.Archive, n *wire.Network) error {
	prefix := eraFiles + n.Era().String()
	if files, _ := archive.List(prefix); len(files) > 0 {
		return nil
	}
	saved := n.Saved()
	digest := sha256.Sum256(saved) // since a name must always stand for the same bytes
	return archive.Put(fmt.Sprintf("%s-%x", prefix, digest[:8]), io.NewSectionReader(bytes.NewReader(saved), 0, int64(len(saved))))
}

// ArchivedEras returns the registries of n's network that an archive proves, from the earliest era to the latest.
func ArchivedEras(archive node.Archive, n *wire.Network) (all []*wire.Network, _ error) {
	const maxBytes = 1 << 30
	files, err := archive.List(eraFiles)
	for _, file := range files {
		if strings.Contains(file.Name, ".") { // an upload's drafts
			continue
		}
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

// Learn teaches n a saved registry that anyone may have written. It passes over one that is older, or does not hold.
func Learn(n *wire.Network, saved []byte) {
	if told := n.After(0); told.Restore(saved) == nil && told.Newer(n) {
		_ = n.Learn(told.Prove(0))
	}
}
