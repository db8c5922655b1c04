package wire_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Messages may change with each version of the links, so no format and no part of the registry may be made of them.
func TestFormatsAndTheRegistryUseNoMessage(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	set := token.NewFileSet()
	var files []*ast.File
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			file, err := parser.ParseFile(set, path, nil, 0)
			require.NoError(t, err)
			files = append(files, file)
		}
	}
	// Imports are not loaded, and their errors are ignored: only this package's own names matter.
	info := types.Info{Uses: map[*ast.Ident]types.Object{}}
	_, _ = (&types.Config{Error: func(error) {}}).Check("wire", set, files, &info)

	inMessages := func(pos token.Pos) bool { return strings.HasPrefix(set.Position(pos).Filename, "message") }
	uses := 0
	for name, object := range info.Uses {
		if inMessages(object.Pos()) {
			uses++
			if !inMessages(name.Pos()) {
				t.Errorf("%s uses %s, which belongs to the messages", set.Position(name.Pos()), name.Name)
			}
		}
	}
	require.NotZero(t, uses)
}
