package cli

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/base/durable"
)

// writeOut writes the file that --out names. It replaces only one that is empty or of the same Kind, so that a wrong name
// costs no key, and it does so in one step, so that a full disk costs no signature.
func writeOut[Kind any](in *Invocation, path string, text []byte, mode os.FileMode) error {
	if path == "-" {
		return badInput("give --out with the name of a file")
	}
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return durable.CreateFile(path, text, mode)
	case err != nil:
		return err
	case !info.Mode().IsRegular(): // such as a pipe
		return os.WriteFile(path, text, mode)
	}
	old, err := in.readText(path)
	if err != nil || (len(bytes.TrimSpace(old)) > 0 && decodeJSON(path, old, new(Kind)) != nil) {
		return badInput("%s holds something else, and is not replaced: give --out another name, or remove it", path)
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return durable.WriteFile(path, text, mode)
}
