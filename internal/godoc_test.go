package internal_test

import (
	"bytes"
	"flag"
	"fmt"
	"go/ast"
	"go/doc"
	"go/format"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var rewrite = flag.Bool("rewrite", false, "write the definitions in the comments of public aliases anew")

// A public alias keeps a type the same in all packages, but go doc shows none of its fields. So its comment ends with
// its definition, after this line.
const definitionHeading = "Its definition:"

// networkMethods are those of wire.Network that are meant for clients. Of other types, all that a client can call are shown.
var networkMethods = []string{"Admins", "Chain", "ChainCount", "ChainNamed", "HasChain", "Revision", "Suspended"}

// internalType is a declaration in one of the packages whose types have public aliases.
type internalType struct {
	*doc.Type
	pkg   string
	files *token.FileSet
}

func internalTypes(t *testing.T) map[string]internalType {
	all := map[string]internalType{}
	for _, dir := range []string{"base/sig", "protocol/wire", "executor/resolve"} {
		pkg := filepath.Base(dir)
		paths, err := filepath.Glob(dir + "/*.go")
		require.NoError(t, err)
		files := token.NewFileSet()
		var parsed []*ast.File
		for _, path := range paths {
			file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
			require.NoError(t, err)
			parsed = append(parsed, file)
		}
		docs, err := doc.NewFromFiles(files, parsed, pkg)
		require.NoError(t, err)
		for _, typ := range docs.Types {
			all[pkg+"."+typ.Name] = internalType{typ, pkg, files}
		}
	}
	return all
}

// describer writes the definition of one alias, and of each type within it that has no public name.
type describer struct {
	t      *testing.T
	types  map[string]internalType
	public map[string]string // by the internal type's full name
	others []string
	lines  []string
}

var typeName = regexp.MustCompile(`\b(?:([a-z]\w*)\.)?([A-Z]\w*)`)

// arraySizes spares the reader a look at other packages.
var arraySizes = strings.NewReplacer("ed25519.PrivateKeySize", "64", "ed25519.SignatureSize", "64",
	"ed25519.PublicKeySize", "32", "ed25519.SeedSize", "32", "sha256.Size", "32")

// text writes a type as a user sees it, and lists the types in it that have no public name.
func (d *describer) text(in internalType, expr ast.Expr) (text string, hidden []string) {
	var out bytes.Buffer
	require.NoError(d.t, format.Node(&out, in.files, expr))
	text = typeName.ReplaceAllStringFunc(arraySizes.Replace(out.String()), func(name string) string {
		full := name
		if !strings.Contains(name, ".") {
			full = in.pkg + "." + name
		}
		switch _, ours := d.types[full]; {
		case d.public[full] != "":
			return d.public[full]
		case ours:
			hidden = append(hidden, full)
			return d.types[full].Name
		case !strings.HasPrefix(name, "time."):
			hidden = append(hidden, name)
		}
		return name
	})
	return text, hidden
}

func (d *describer) field(in internalType, expr ast.Expr) string {
	text, hidden := d.text(in, expr)
	for _, name := range hidden {
		if _, ours := d.types[name]; ours && !slices.Contains(d.others, name) {
			d.others = append(d.others, name)
		}
	}
	return text
}

func (d *describer) comment(text string) {
	for line := range strings.Lines(text) {
		d.lines = append(d.lines, "// "+strings.TrimSpace(line))
	}
}

func (d *describer) declare(name string, in internalType) {
	spec := in.Decl.Specs[0].(*ast.TypeSpec)
	fields, isStruct := spec.Type.(*ast.StructType)
	if !isStruct {
		d.lines = append(d.lines, "type "+name+" "+d.field(in, spec.Type))
		return
	}
	d.lines = append(d.lines, "type "+name+" struct {")
	for _, f := range fields.Fields.List {
		var names []string
		for _, n := range f.Names {
			names = append(names, n.Name)
		}
		d.comment(f.Doc.Text())
		line := strings.Join(names, ", ") + " " + d.field(in, f.Type)
		if f.Comment != nil {
			line += " // " + strings.TrimSpace(f.Comment.Text())
		}
		d.lines = append(d.lines, line)
	}
	d.lines = append(d.lines, "}")
}

func (d *describer) methods(name string, in internalType) {
	for _, m := range in.Methods {
		signature, hidden := d.text(in, m.Decl.Type)
		if len(hidden) > 0 || (in.Name == "Network" && !slices.Contains(networkMethods, m.Name)) {
			continue
		}
		d.lines = append(d.lines, "")
		d.comment(m.Doc)
		receiver := strings.Replace(m.Recv, in.Name, name, 1)
		d.lines = append(d.lines, fmt.Sprintf("func (%s) %s%s", receiver, m.Name, strings.TrimPrefix(signature, "func")))
	}
}

// definition returns the lines that end an alias's comment, without their slashes.
func (d *describer) definition(name, target string) (lines []string) {
	in, known := d.types[target]
	require.True(d.t, known, "%s is an alias of %s, which this test does not read", name, target)
	if spec := in.Decl.Specs[0].(*ast.TypeSpec); spec.Assign.IsValid() { // itself an alias
		target := spec.Type.(*ast.SelectorExpr)
		in = d.types[fmt.Sprintf("%s.%s", target.X, target.Sel)]
	}
	d.others, d.lines = nil, nil
	d.declare(name, in)
	d.methods(name, in)
	for i := 0; i < len(d.others); i++ { // the list grows meanwhile
		other := d.types[d.others[i]]
		d.lines = append(d.lines, "")
		d.comment(new(doc.Package).Synopsis(other.Doc))
		d.declare(other.Name, other)
	}
	source, err := format.Source([]byte(strings.Join(d.lines, "\n")))
	require.NoError(d.t, err)
	lines = []string{"", " " + definitionHeading, ""}
	for line := range strings.Lines(string(source)) {
		lines = append(lines, strings.TrimRight("\t"+line, "\t\n"))
	}
	return lines
}

// alias is a public name for an internal type.
type alias struct {
	name, target string
	line         int // from 0
}

func aliasesIn(t *testing.T, path string) (all []alias) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, 0)
	require.NoError(t, err)
	ast.Inspect(file, func(n ast.Node) bool {
		if spec, ok := n.(*ast.TypeSpec); ok && spec.Assign.IsValid() && spec.Name.IsExported() {
			if s, ok := spec.Type.(*ast.SelectorExpr); ok && slices.ContainsFunc(imports(file), func(path string) bool {
				return strings.Contains("/"+path, "/internal/") && filepath.Base(path) == fmt.Sprint(s.X)
			}) {
				all = append(all, alias{spec.Name.Name, fmt.Sprintf("%s.%s", s.X, s.Sel), files.Position(spec.Pos()).Line - 1})
			}
		}
		return true
	})
	return all
}

// describe returns a source file with each alias's comment up to date.
func (d *describer) describe(source string, aliases []alias) string {
	lines := strings.Split(source, "\n")
	for _, a := range slices.Backward(aliases) {
		from, indent := a.line, strings.Repeat("\t", strings.Count(lines[a.line], "\t"))
		for i := a.line - 1; strings.HasPrefix(lines[i], indent+"//"); i-- {
			if lines[i] == indent+"// "+definitionHeading {
				from = i - 1
			}
		}
		definition := d.definition(a.name, a.target)
		for i := range definition {
			definition[i] = indent + "//" + definition[i]
		}
		lines = slices.Replace(lines, from, a.line, definition...)
	}
	return strings.Join(lines, "\n")
}

func TestPublicAliasesShowTheirFieldsInGoDoc(t *testing.T) {
	types, found := internalTypes(t), 0
	for _, pkg := range []string{"client", "app", "app/apptest", "executor"} {
		paths, err := filepath.Glob("../" + pkg + "/*.go")
		require.NoError(t, err)
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
		d := &describer{t: t, types: types, public: map[string]string{}}
		for _, path := range paths {
			for _, a := range aliasesIn(t, path) {
				d.public[a.target] = a.name
				found++
			}
		}
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			want := d.describe(string(source), aliasesIn(t, path))
			if *rewrite && want != string(source) {
				require.NoError(t, os.WriteFile(path, []byte(want), 0o644))
				continue
			}
			require.Equal(t, want, string(source), "%s: run go test ./internal -run GoDoc -rewrite", path)
		}
	}
	require.Positive(t, found)
}
