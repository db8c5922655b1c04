package checkpoint

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
)

func FuzzImport(f *testing.F) {
	series, err := New(vfs.NewMem(), "/chain", sig.Hash{}, history.Mark{})
	require.NoError(f, err)
	series, _, err = series.Save(&Checkpoint{Walk: state.Changes{}.Add([]byte("key"), []byte("value")), Replaces: true}, false)
	require.NoError(f, err)
	var whole bytes.Buffer
	require.NoError(f, series.Export(&whole, sig.Hash{}))
	_, err = NewImport(bytes.NewReader(whole.Bytes()), sig.Hash{1})
	require.ErrorContains(f, err, "another chain")

	f.Add(whole.Bytes())
	f.Add(whole.Bytes()[:whole.Len()-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var image *Image
		export, err := NewImport(bytes.NewReader(data), sig.Hash{})
		if err == nil {
			image, err = load(int(export.Parts), func(int) ([]byte, error) { return export.Next() })
		}
		if bytes.Equal(data, whole.Bytes()) {
			require.NoError(t, err)
			require.Equal(t, "value", string(image.State.Get([]byte("key"))))
		} else if bytes.HasPrefix(whole.Bytes(), data) {
			require.Error(t, err)
		}
	})
}
