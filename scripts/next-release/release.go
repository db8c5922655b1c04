package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// The made-up release is this one with a further file in some packages. Each lies in testdata, at its package's path. Where it
// declares a function, method or constant that the package has already, the Go tool is shown that one with "Before" added to its
// name. So the release depends only on a few names and signatures, and no released program has a hook for it.
const additions = "scripts/next-release/testdata"

// goOnNext runs a command of the Go tool on the made-up release.
func goOnNext(ctx context.Context, root, verb string, args ...string) error {
	work, err := os.MkdirTemp("", "next-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	files := map[string][]byte{}
	err = fs.WalkDir(os.DirFS(filepath.Join(root, additions)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return add(root, path, files)
	})
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(work, fmt.Sprintf("%d.go", len(replace)))
		err = errors.Join(err, os.WriteFile(replace[path], source, 0o600))
	}
	overlay := filepath.Join(work, "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	if err := errors.Join(err, os.WriteFile(overlay, list, 0o600)); err != nil {
		return err
	}
	return runGo(ctx, append([]string{verb, "-C", root, "-overlay", overlay}, args...)...)
}

func runGo(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", args[0], err, out)
	}
	return nil
}

// add puts one addition among the files, with those of its package in which it renames something.
func add(root, path string, files map[string][]byte) error {
	source, added, err := declarations(filepath.Join(root, additions, path))
	if err != nil {
		return err
	}
	files[path] = source
	others, _ := filepath.Glob(filepath.Join(root, filepath.Dir(path), "*.go")) // the pattern is valid
	for _, other := range others {
		if strings.HasSuffix(other, "_test.go") {
			continue
		}
		source, declared, err := declarations(other)
		if err != nil {
			return err
		}
		for _, d := range slices.Backward(declared) {
			if d.name != "init" && slices.ContainsFunc(added, func(a declaration) bool { return a.name == d.name }) {
				source = slices.Insert(source, d.end, []byte("Before")...)
				files[filepath.Join(filepath.Dir(path), filepath.Base(other))] = source
			}
		}
	}
	return nil
}

// declaration is a name, with a method's receiver before it, and the offset in its file at which it ends.
type declaration struct {
	name string
	end  int
}

func declarations(path string) (source []byte, all []declaration, err error) {
	if source, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, nil, err
	}
	note := func(prefix string, name *ast.Ident) {
		all = append(all, declaration{prefix + name.Name, int(name.End() - file.FileStart)})
	}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
			note(types.ExprString(f.Recv.List[0].Type)+".", f.Name)
		} else if ok {
			note("", f.Name)
		} else if group, ok := decl.(*ast.GenDecl); ok && group.Tok == token.CONST {
			for _, spec := range group.Specs {
				note("", spec.(*ast.ValueSpec).Names[0])
			}
		}
	}
	return source, all, nil
}
