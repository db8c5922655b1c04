package layout

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/sig"
)

// WriteKey stores a key where only its owner can read it.
func WriteKey(path string, key *sig.Key) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := key.Seed().MarshalText()
	return writeFile(path, append(text, '\n'), 0o600)
}

// ReadKey reads what WriteKey stored. It refuses a file that others can get at.
func ReadKey(path string) (*sig.Key, error) {
	if err := checkPrivate(path, 0o600); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var seed sig.Seed
	if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return nil, fmt.Errorf("%s is not a key: %w", path, err)
	}
	return sig.NewKey(seed), nil
}

// checkPrivate refuses a file that gives its group or others more than widest does.
func checkPrivate(path string, widest fs.FileMode) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o077&^widest != 0 {
		return fmt.Errorf("%s is a private key that other users can get at: run chmod %o on it", path, widest)
	}
	return err
}
