// Package scaffold makes the Go module of a new chain, and updates one.
//
// The module builds wherever Go and Harborline's dependencies can be had. It takes Harborline itself from a copy
// inside it, or from a checkout, by a replace directive.
package scaffold

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"harborline.example/harborline/app"
)

// GenesisFile is the application's genesis data, in the module's folder.
const GenesisFile = "genesis.json"

const copyDir = "third_party/harborline"

//go:embed template
var templates embed.FS

// Module describes what to make.
type Module struct {
	Name string
	// Payments is the chain whose money the application accepts.
	Payments app.ChainID
	// Source is Harborline's module.
	Source fs.FS
	// Checkout, if set, is the absolute path at which Source stays, so that no copy is needed.
	Checkout string
}

var moduleLine = regexp.MustCompile(`(?m)^module .*\n`)

// Create makes the module in dir, which must be missing or empty.
func (m Module) Create(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: choose another name, or remove it", dir)
	}
	files, err := m.files()
	if err != nil {
		return err
	}
	return writeFiles(dir, files)
}

func writeFiles(dir string, files map[string][]byte) error {
	for name, content := range files {
		target := filepath.Join(dir, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(target, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (m Module) files() (map[string][]byte, error) {
	files := map[string][]byte{}
	// Go wants every indirect dependency listed, so the module starts with Harborline's own list and sums.
	requirements, err := fs.ReadFile(m.Source, "go.mod")
	if err == nil {
		files["go.sum"], err = fs.ReadFile(m.Source, "go.sum")
	}
	if err != nil {
		return nil, fmt.Errorf("reading Harborline's source: %w", err)
	}
	values := map[string]any{
		"Name": m.Name, "Payments": m.Payments, "Harborline": m.Checkout,
		"Requirements": strings.TrimSpace(string(moduleLine.ReplaceAll(requirements, nil))),
	}
	if m.Checkout == "" {
		values["Harborline"] = "./" + copyDir
		if err := copySource(m.Source, copyDir, files); err != nil {
			return nil, err
		}
	}
	for _, t := range template.Must(template.ParseFS(templates, "template/*")).Templates() {
		var content bytes.Buffer
		if err := t.Execute(&content, values); err != nil {
			return nil, err
		}
		files[strings.TrimSuffix(t.Name(), ".tmpl")] = content.Bytes()
	}
	return files, nil
}

// copySource takes the public packages, and the internal ones that they need.
func copySource(source fs.FS, into string, files map[string][]byte) error {
	var dirs []string
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "internal" {
			return fs.SkipDir
		} else if err == nil && entry.IsDir() {
			dirs = append(dirs, name)
		}
		return err
	})
	for i := 0; i < len(dirs) && err == nil; i++ {
		var imported []string
		imported, err = copyPackage(source, dirs[i], into, files)
		if static := path.Join(dirs[i], "static"); exists(source, static) { // which the package embeds
			imported = append(imported, static)
		}
		for _, dir := range imported {
			if !slices.Contains(dirs, dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	return err
}

func exists(source fs.FS, name string) bool {
	_, err := fs.Stat(source, name)
	return err == nil
}

// copyPackage returns the folders of Harborline that the package imports.
func copyPackage(source fs.FS, dir, into string, files map[string][]byte) (imported []string, _ error) {
	entries, err := fs.ReadDir(source, dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
		name := path.Join(dir, entry.Name())
		text, err := fs.ReadFile(source, name)
		if err != nil {
			return nil, err
		}
		files[path.Join(into, name)] = text
		for _, match := range importLine.FindAllSubmatch(text, -1) {
			imported = append(imported, string(match[1]))
		}
	}
	return imported, nil
}

var importLine = regexp.MustCompile(`(?m)^(?:import |\t)(?:\w+ )?"` + regexp.QuoteMeta(modulePath) + `/(.+)"`)
