package internal_test

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/tools/cli"
)

// requireCurrent compares a page with what the code gives, or with -rewrite replaces it.
func requireCurrent(t *testing.T, path, have, want string) {
	if *rewrite && have != want {
		require.NoError(t, os.WriteFile(path, []byte(want), 0o644))
		return
	}
	require.Equal(t, want, have, "%s is out of date: run go test ./internal -run Manual -rewrite", path)
}

func TestTheManualListsEveryCommand(t *testing.T) {
	const path, header = "../docs/reference/commands.md", "| command | what it does | flags |\n|---|---|---|\n"
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	introduction, _, _ := strings.Cut(string(page), header)

	root := &cobra.Command{}
	root.AddCommand(append(cli.Commands(), daemon.Command(roles.All))...)
	requireCurrent(t, path, string(page), introduction+header+strings.ReplaceAll(commandRows(root, ""), "\x00", `\|`))
}

func commandRows(parent *cobra.Command, prefix string) (rows string) {
	common := []string{"dir", "genesis", "json", "timeout"}
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		var flags []string
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !f.Hidden && !slices.Contains(common, f.Name) {
				flags = append(flags, "`--"+f.Name+"`")
			}
		})
		if cmd.Runnable() {
			rows += fmt.Sprintf("| `%s%s` | %s | %s |\n", prefix, strings.ReplaceAll(cmd.Use, "|", "\x00"), cmd.Short, strings.Join(flags, " "))
		}
		rows += commandRows(cmd, prefix+cmd.Name()+" ")
	}
	return rows
}

// constantLink is how the manual states a limit: as a link to a package, whose title names a constant there.
var constantLink = regexp.MustCompile(`\[([^\[\]]*)\]\(([^()\s]+) "(\w+)"\)`)

func TestTheManualsLimitsAreThoseOfTheCode(t *testing.T) {
	pages, err := filepath.Glob("../docs/*/*.md")
	require.NoError(t, err)
	code, stated := constants{}, 0
	for _, path := range pages {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		requireCurrent(t, path, string(page), constantLink.ReplaceAllStringFunc(string(page), func(link string) string {
			parts := constantLink.FindStringSubmatch(link)
			text, folder, name := parts[1], parts[2], parts[3]
			pkg, err := code.load(filepath.Join(filepath.Dir(path), folder))
			require.NoError(t, err, "%s: %s", path, link)
			c, _ := pkg.Scope().Lookup(name).(*types.Const)
			require.NotNil(t, c, "%s: %s names no constant. If it has moved, mend the link", path, link)
			value, exact := constant.Int64Val(constant.ToInt(c.Val()))
			require.True(t, exact, "%s: %s is no integer", path, link)
			stated++
			return fmt.Sprintf("[%s](%s %q)", inWords(value, c.Type().String() == "time.Duration", strings.HasSuffix(text, "iB")), folder, name)
		}))
	}
	require.Positive(t, stated)
}

func inWords(value int64, isDuration, isSize bool) string {
	type unit struct {
		size int64
		name string
	}
	var units []unit
	if isDuration {
		units = []unit{{int64(time.Second), " s"}, {int64(time.Millisecond), " ms"}}
	} else if isSize {
		units = []unit{{1 << 30, " GiB"}, {1 << 20, " MiB"}, {1 << 10, " KiB"}}
	}
	for _, u := range units {
		if value%u.size == 0 {
			return inWords(value/u.size, false, false) + u.name
		}
	}
	digits := strconv.FormatInt(value, 10)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

// constants has packages by folder, checked only as far as their constants need. Unlike an import, that also shows the private ones.
type constants map[string]*types.Package

func (c constants) Import(path string) (*types.Package, error) {
	if folder, own := strings.CutPrefix(path, module); own {
		return c.load(filepath.Join("..", folder))
	} else if path == "time" || path == "math" {
		return c.load(filepath.Join(build.Default.GOROOT, "src", path))
	}
	return nil, fmt.Errorf("no limit depends on %s", path)
}

func (c constants) load(folder string) (*types.Package, error) {
	if c[folder] != nil {
		return c[folder], nil
	}
	found, err := build.ImportDir(folder, 0)
	if err != nil {
		return nil, err
	}
	positions, files := token.NewFileSet(), make([]*ast.File, len(found.GoFiles))
	for i, name := range found.GoFiles {
		if files[i], err = parser.ParseFile(positions, filepath.Join(folder, name), nil, parser.SkipObjectResolution); err != nil {
			return nil, err
		}
	}
	// Whatever needs a missing import is an error, and stays unknown.
	config := types.Config{Importer: c, IgnoreFuncBodies: true, Error: func(error) {}}
	c[folder], _ = config.Check(found.Name, positions, files, nil)
	return c[folder], nil
}
