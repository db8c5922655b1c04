package plant

import (
	"context"
	_ "embed" // for the edits
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"harborline.example/harborline/internal/base/tomlfile"
)

//go:embed fast.toml
var fastFile []byte

// Edit replaces one piece of text in one file.
type Edit struct {
	File string `toml:"file"`
	Old  string `toml:"old"`
	New  string `toml:"new"`
}

// Apply returns the edited files by name. root is the module's folder.
func Apply(root string, edits []Edit) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		if files[e.File] == "" {
			source, err := os.ReadFile(filepath.Join(root, e.File))
			if err != nil {
				return nil, fmt.Errorf("this must run in the root of Harborline's source: %w", err)
			}
			files[e.File] = string(source)
		}
		if count := strings.Count(files[e.File], e.Old); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, and not once: update the edit that names it",
				e.File, e.Old, count)
		}
		files[e.File] = strings.Replace(files[e.File], e.Old, e.New, 1)
	}
	return files, nil
}

// FastEdits put hashes in place of signatures.
func FastEdits() ([]Edit, error) {
	var file struct {
		Edits []Edit `toml:"edit"`
	}
	err := tomlfile.Decode("fast.toml", fastFile, &file)
	return file.Edits, err
}

// BuildFast writes a simulator with FastEdits to program. Only simulators are ever built with them.
func BuildFast(ctx context.Context, root, program string) error {
	edits, err := FastEdits()
	if err != nil {
		return err
	}
	return Build(ctx, root, edits, "harborline-sim", program)
}

// Build writes an edited command to program.
func Build(ctx context.Context, root string, edits []Edit, command, program string) error {
	if out, err := goWith(ctx, root, edits, "build", "-o", program, "./cmd/"+command); err != nil {
		return fmt.Errorf("building %s: %w\n%s", command, err, out)
	}
	return nil
}

// goWith runs a command of the Go tool on the edited source, and returns its output.
func goWith(ctx context.Context, root string, edits []Edit, verb string, args ...string) ([]byte, error) {
	files, err := Apply(root, edits)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "harborline-overlay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	replace := map[string]string{}
	for file, source := range files {
		replace[file] = filepath.Join(dir, fmt.Sprintf("%d.go", len(replace)))
		if err := os.WriteFile(replace[file], []byte(source), 0o600); err != nil {
			return nil, err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, os.WriteFile(overlay, list, 0o600)); err != nil {
		return nil, err
	}
	return exec.CommandContext(ctx, "go", append([]string{verb, "-C", root, "-overlay", overlay}, args...)...).CombinedOutput()
}
