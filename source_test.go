package harborline

import (
	"io/fs"
	"os/exec"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceHasAllThatAuthorsBuildAndNoTests(t *testing.T) {
	const files = `{{if and .Module .Module.Main}}{{$p := .ImportPath}}` +
		`{{range .GoFiles}}{{$p}}/{{.}} {{end}}{{range .IgnoredGoFiles}}{{$p}}/{{.}} {{end}}` +
		`{{range .EmbedFiles}}{{$p}}/{{.}} {{end}}{{end}}`
	list, err := exec.Command("go", "list", "-deps", "-f", files, "./app/...", "./apps/...", "./client", "./executor", "./observer").Output()
	require.NoError(t, err)
	require.Contains(t, string(list), "internal/executor/resolve/chain.go")
	for name := range strings.FieldsSeq(string(list)) {
		if name = strings.TrimPrefix(name, "harborline.example/harborline/"); !strings.HasSuffix(name, "_test.go") {
			_, err := fs.Stat(Source, name)
			require.NoError(t, err, "go run ./scripts/source-list")
		}
	}
	require.NotContains(t, string(list), "internal/testing/")
	_, err = fs.Stat(Source, "internal/testing")
	require.ErrorIs(t, err, fs.ErrNotExist, "no author needs the benchmark or the simulator")
	require.NoError(t, fs.WalkDir(Source, ".", func(name string, _ fs.DirEntry, err error) error {
		require.False(t, strings.HasSuffix(name, "_test.go") || path.Base(name) == "testdata", name)
		return err
	}))
}
