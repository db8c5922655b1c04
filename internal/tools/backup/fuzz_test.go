package backup

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAManifestNamesNothingOutsideItsFolder(f *testing.F) {
	f.Add([]byte(`{"version": 1, "parts": ["nodes/a"], "files": {"data/b": {"size": 1}}}`))
	f.Add([]byte(`{"version": 1, "files": {"../b": {}}}`))
	f.Add([]byte(`{"version": 1, "parts": ["/a"]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if m, err := parseManifest(text); err == nil {
			for _, name := range slices.AppendSeq(m.Parts, maps.Keys(m.Files)) {
				require.True(t, filepath.IsLocal(name), name)
			}
		}
	})
}
