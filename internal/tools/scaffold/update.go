package scaffold

import (
	"errors"
	"fmt"
	"go/version"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/semver"

	"harborline.example/harborline/internal/base/durable"
)

const modulePath = "harborline.example/harborline"

// Update brings the module in dir up to source. It replaces the copy of Harborline, and raises what go.mod and go.sum
// list to what that needs. A module that builds against a checkout keeps it, and Update returns its path.
//
// No other file is touched, and each step can be repeated, so running it again finishes an interrupted run.
func Update(dir string, source fs.FS) (checkout string, _ error) {
	module, err := readGoMod(os.DirFS(dir))
	if err != nil {
		return "", fmt.Errorf("%s is not a chain's module: %w", dir, err)
	}
	at := slices.IndexFunc(module.Replace, func(r *modfile.Replace) bool {
		return r.Old.Path == modulePath && r.New.Version == ""
	})
	if at < 0 {
		return "", fmt.Errorf(`%s was not made by "chain new": its go.mod does not replace %s by a folder`, dir, modulePath)
	}
	if target := module.Replace[at].New.Path; filepath.Clean(target) != copyDir {
		if checkout = target; !filepath.IsAbs(checkout) {
			checkout = filepath.Join(dir, checkout)
		}
		source = os.DirFS(checkout)
	}
	needed, err := readGoMod(source)
	if err != nil {
		return "", fmt.Errorf("reading Harborline's source: %w", err)
	}
	goMod, err := raise(module, needed)
	if err == nil {
		err = addSums(dir, source)
	}
	if err == nil && checkout == "" {
		err = replaceCopy(dir, source)
	}
	if err != nil {
		return "", err
	}
	return checkout, durable.WriteFile(filepath.Join(dir, "go.mod"), goMod, 0o644)
}

func readGoMod(module fs.FS) (*modfile.File, error) {
	text, err := fs.ReadFile(module, "go.mod")
	if err != nil {
		return nil, err
	}
	return modfile.Parse("go.mod", text, nil)
}

// raise returns the module's go.mod with at least the versions that are needed. It lowers and removes nothing.
func raise(module, needed *modfile.File) ([]byte, error) {
	var err error
	if needed.Go != nil && (module.Go == nil || version.Compare("go"+module.Go.Version, "go"+needed.Go.Version) < 0) {
		err = module.AddGoStmt(needed.Go.Version)
	}
	for _, setting := range needed.Godebug {
		if !slices.ContainsFunc(module.Godebug, func(g *modfile.Godebug) bool { return g.Key == setting.Key }) {
			err = errors.Join(err, module.AddGodebug(setting.Key, setting.Value))
		}
	}
	for _, need := range needed.Require {
		at := slices.IndexFunc(module.Require, func(r *modfile.Require) bool { return r.Mod.Path == need.Mod.Path })
		if at < 0 {
			module.AddNewRequire(need.Mod.Path, need.Mod.Version, true)
		} else if semver.Compare(module.Require[at].Mod.Version, need.Mod.Version) < 0 {
			err = errors.Join(err, module.AddRequire(need.Mod.Path, need.Mod.Version))
		}
	}
	module.SortBlocks()
	module.Cleanup()
	return modfile.Format(module.Syntax), err
}

func addSums(dir string, source fs.FS) error {
	needed, err := fs.ReadFile(source, "go.sum")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, "go.sum")
	own, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines := strings.FieldsFunc(string(own)+"\n"+string(needed), func(r rune) bool { return r == '\n' || r == '\r' })
	slices.Sort(lines)
	return durable.WriteFile(path, []byte(strings.Join(slices.Compact(lines), "\n")+"\n"), 0o644)
}

// replaceCopy writes the new copy aside, so that a build never sees a mix of two versions.
func replaceCopy(dir string, source fs.FS) error {
	present := filepath.Join(dir, filepath.FromSlash(copyDir))
	draft, old := present+".draft", present+".old"
	files := map[string][]byte{}
	if err := errors.Join(copySource(source, ".", files), os.RemoveAll(draft), os.RemoveAll(old)); err != nil {
		return err
	}
	if err := writeFiles(draft, files); err != nil {
		return err
	}
	if err := os.Rename(present, old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(draft, present); err != nil {
		return err
	}
	return os.RemoveAll(old)
}
