package scaffold

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func release(requirements, sums, file string) fstest.MapFS {
	return fstest.MapFS{
		"go.mod": {Data: []byte("module " + modulePath + "\n\n" + requirements)},
		"go.sum": {Data: []byte(sums)},
		file:     {Data: []byte("package app")},
	}
}

var (
	older = release("go 1.25.0\nrequire a.example/a v1.2.0\nrequire b.example/b v1.9.0\n", "a old\n", "app/old.go")
	newer = release("go 1.26.0\nrequire a.example/a v1.10.0\nrequire b.example/b v1.1.0\nrequire c.example/c v1.0.0\n",
		"a new\n", "app/new.go")
)

func TestUpdateKeepsTheAuthorsFilesAndFinishesAnInterruptedRun(t *testing.T) {
	for name, interrupt := range map[string]func(present string) error{
		"not interrupted": func(string) error { return nil },
		"while writing":   func(present string) error { return os.CopyFS(present+".draft", older) },
		"while swapping":  func(present string) error { return os.Rename(present, present+".old") },
	} {
		dir := t.TempDir()
		read := func(name string) string {
			text, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			return string(text)
		}
		require.NoError(t, Module{Name: "shop", Source: older}.Create(dir))
		require.NoError(t, writeFiles(dir, map[string][]byte{"app.go": []byte("mine"), "third_party/other/x": nil}))
		require.NoError(t, interrupt(filepath.Join(dir, copyDir)))

		checkout, err := Update(dir, newer)
		require.NoError(t, err, name)
		require.Empty(t, checkout)
		require.Equal(t, "mine", read("app.go"))
		require.Equal(t, "a new\na old\n", read("go.sum"))
		for _, line := range []string{"example.com/shop", "go 1.26.0", "a v1.10.0", "b v1.9.0", "c v1.0.0", copyDir} {
			require.Contains(t, read("go.mod"), line)
		}
		require.FileExists(t, filepath.Join(dir, copyDir, "app/new.go"))
		require.NoFileExists(t, filepath.Join(dir, copyDir, "app/old.go"))
		beside, err := os.ReadDir(filepath.Join(dir, "third_party"))
		require.NoError(t, err)
		require.Len(t, beside, 2, name)
	}
}

func TestUpdateFollowsACheckoutAndRefusesOtherModules(t *testing.T) {
	dir, checkout := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(checkout, newer))
	require.NoError(t, Module{Name: "shop", Source: older, Checkout: checkout}.Create(dir))
	found, err := Update(dir, older)
	require.NoError(t, err)
	require.Equal(t, checkout, found)
	require.NoDirExists(t, filepath.Join(dir, copyDir))
	goMod, err := os.ReadFile(filepath.Join(dir, "go.mod"))
	require.NoError(t, err)
	require.Contains(t, string(goMod), "a v1.10.0")

	_, err = Update(checkout, newer)
	require.ErrorContains(t, err, "chain new")
}
