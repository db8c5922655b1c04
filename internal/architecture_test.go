// Package internal_test holds the house rules that no compiler does.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "harborline.example/harborline/"

// layers go from the bottom up. A package may import only its own layer and those below.
var layers = [][]string{
	{
		"internal/base/codec", "internal/base/sig", "internal/base/merkle", "internal/base/unzstd", "internal/base/kv", "internal/base/tomlfile", "internal/base/metric", "internal/base/timing", "internal/base/socket",
		"internal/base/cputime", "internal/base/hugepage", "internal/base/durable", "internal/base/textfile", "internal/base/slab", "internal/base/spans", "internal/base/parallel", "internal/testing/knownbug",
		"internal/testing/pinned", "internal/base/release",
		"internal/base/display", "internal/base/system", "internal/base/steps", "internal/base/loan",
	},
	{"internal/protocol/wire", "internal/protocol/proof", "internal/protocol/refusal", "internal/protocol/authority", "internal/protocol/errand"},
	{"internal/core/node", "internal/protocol/quirk", "internal/executor/speculate", "app"},
	{
		"internal/sequencer/consensus", "internal/protocol/ledger", "internal/protocol/dispersal", "internal/core/retrieval",
		"internal/executor/resolve", "internal/protocol/pass", "internal/executor/state",
		"internal/core/disklog", "internal/core/follower", "internal/gateway/quorum", "internal/core/fitness", "internal/executor/dryrun", "internal/tools/recovery",
		"internal/protocol/inherit", "internal/protocol/order", "internal/protocol/pack",
	},
	{"app/apptest", "apps"},
	{"internal/sequencer", "internal/storage", "internal/executor", "internal/gateway"},
	{
		"proto", "internal/process/api", "internal/process/explorer", "internal/tools/health", "client", "internal/process/transport", "internal/process/host", "internal/process/cohost",
		"internal/tools/agent", "internal/process/archive", "internal/tools/audit", "internal/tools/indexer", "internal/testing/sim", "internal/sequencer/pool/pooltest",
		"internal/process/stall", "internal/tools/courier", "internal/tools/turns",
	},
	{
		"internal/process/layout", "internal/process/daemon", "internal/process/roles", "internal/tools/localnet", "internal/tools/scaffold", "internal/tools/backup", "executor",
		"internal/tools/observer", "observer", "internal/tools/kubernetes",
	},
	{
		"internal/testing/bench", "internal/testing/simulate", "internal/tools/cli", "internal/testing/tutorial", "internal/testing/fixture", "cmd", "examples",
		"scripts",
	},
}

// coreLayers have the packages that a seeded simulation runs.
var coreLayers = []int{3, 5}

func within(dir string, roots []string) (longest int) {
	for _, root := range roots {
		if dir == root || strings.HasPrefix(dir, root+"/") {
			longest = max(longest, len(root))
		}
	}
	return longest
}

func layerOf(t *testing.T, dir string) int {
	layer, longest := -1, 0
	for i, roots := range layers {
		if n := within(dir, roots); n > longest {
			layer, longest = i, n
		}
	}
	require.NotEqual(t, -1, layer, "%s is in no layer", dir)
	return layer
}

// eachSource visits every Go file of the module but the tests.
func eachSource(t *testing.T, visit func(path, dir string, file *ast.File)) {
	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (path == "../tools" || slices.Contains([]string{"testdata", "node_modules", "dist", "bin", "evm", ".harborline"}, entry.Name())) {
			return filepath.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err == nil {
			visit(path, strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), "../"), file)
		}
		return err
	}))
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		path, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, path)
	}
	return paths
}

func TestImportsPointOneWay(t *testing.T) {
	eachSource(t, func(path, dir string, file *ast.File) {
		for _, imported := range imports(file) {
			target, ours := strings.CutPrefix(imported, module)
			if !ours {
				continue
			}
			require.LessOrEqual(t, layerOf(t, target), layerOf(t, dir), "%s imports %s", path, target)
			if within(dir, []string{"apps"}) > 0 {
				require.Positive(t, within(target, []string{"app", "apps", "internal/protocol/quirk"}), "%s imports %s", path, target)
			}
		}
	})
}

func TestTheDocsListTheLayers(t *testing.T) {
	page, err := os.ReadFile("../docs/internals/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "| layer | packages")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := strings.Split(table, "\n")[2:]
	require.Len(t, rows, len(layers))
	slices.Reverse(rows)
	for i, row := range rows {
		row = strings.ReplaceAll(regexp.MustCompile("`(.+?)`").ReplaceAllString(row, "internal/$1"), "*", "")
		require.ElementsMatch(t, layers[i], strings.Split(strings.TrimSpace(strings.Split(row, "|")[2]), ", "))
	}
}

func TestCoresHaveNoClockSocketOrGoroutine(t *testing.T) {
	clock := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
	eachSource(t, func(path, dir string, file *ast.File) {
		if dir == ".." || !slices.Contains(coreLayers, layerOf(t, dir)) { // the root only embeds the source
			return
		}
		for _, banned := range []string{"net", "net/http", "crypto/rand"} {
			require.NotContains(t, imports(file), banned, path)
		}
		for n := range ast.Preorder(file) {
			switch n := n.(type) {
			case *ast.GoStmt, *ast.SelectStmt:
				t.Errorf("%s uses goroutines", path)
			case *ast.SelectorExpr:
				if x, ok := n.X.(*ast.Ident); ok && x.Name == "time" {
					require.NotContains(t, clock, n.Sel.Name, "%s reads the clock", path)
				}
			}
		}
	})
}
