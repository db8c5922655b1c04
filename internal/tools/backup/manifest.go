package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
)

const (
	manifestFile    = layout.BackupFile
	manifestVersion = 1
)

// manifest lists the copy of one folder, so that a restore notices what has been lost or changed since.
type manifest struct {
	Version int       `json:"version"`
	Network sig.Hash  `json:"network"`
	Node    string    `json:"node,omitempty"` // empty for a network's folder
	Taken   time.Time `json:"taken"`
	Owner   string    `json:"owner"` // the user whose folder it was
	// Place is where the node ran. It is zero for a folder that did not run, which may have been a copy itself.
	Place sig.Hash `json:"place,omitzero"`
	// PlaceForm is layout.PlaceForm, unless an earlier release has taken the backup. Its Place may then be that of other folders too.
	PlaceForm int `json:"place_form,omitempty"`
	// Unproven says that the node had not marked its data as whole.
	Unproven bool `json:"unproven,omitempty"`
	// Parts are the nodes' folders in a network's, each of which has a manifest of its own.
	Parts []string        `json:"parts,omitempty"`
	Files map[string]file `json:"files"`
}

type file struct {
	Size   int64       `json:"size"`
	Mode   fs.FileMode `json:"mode"`
	SHA256 sig.Hash    `json:"sha256"`
}

func (m *manifest) copied() Copied {
	c := Copied{Node: m.Node, Files: len(m.Files), Gap: m.Unproven}
	for name, f := range m.Files {
		c.Bytes += f.Size
		c.Gap = c.Gap || (layout.InData(name) && path.Base(name) == node.GapFile)
	}
	return c
}

func (m *manifest) write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, manifestFile), append(text, '\n'), 0o644)
}

func readManifest(dir string) (*manifest, error) {
	path := filepath.Join(dir, manifestFile)
	text, err := os.ReadFile(path)
	if _, statErr := os.Stat(dir); statErr != nil {
		return nil, statErr
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup; if it is a plain copy of a folder, "+
			`make a backup of that with "harborline backup"`, dir, manifestFile)
	} else if err != nil {
		return nil, err
	}
	m, err := parseManifest(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func parseManifest(text []byte) (*manifest, error) {
	m := new(manifest)
	if err := json.Unmarshal(text, m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if m.Version != manifestVersion {
		return nil, fmt.Errorf("the backup has format %d, and this program reads %d", m.Version, manifestVersion)
	}
	for _, name := range slices.AppendSeq(slices.Clone(m.Parts), maps.Keys(m.Files)) {
		if !fs.ValidPath(name) || name == "." {
			return nil, fmt.Errorf("%w: %q does not lie in it", ErrDamaged, name)
		}
	}
	return m, nil
}
