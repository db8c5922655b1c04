package layout

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/textfile"
	"harborline.example/harborline/internal/protocol/wire"
)

// erasedKey is what a key file holds once its key has retired. It is longer than a key, so that it covers one.
const erasedKey = "This node's key lost its seat in the registry, and has been erased.\n"

// ErrKeyMayRemain says that a retired key lies where the node cannot erase it.
var ErrKeyMayRemain = errors.New("destroy it yourself")

// WriteKey stores a key where only its owner can read it.
func WriteKey(path string, key *sig.Key) error {
	if err := durable.MkdirAll(durable.OS, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := key.Seed().MarshalText()
	return durable.WriteFileWith(path, 0o600, func(file *os.File) error { return FillKeyFile(file, append(text, '\n')) })
}

// IsKeyFile reports whether a path from a node's folder is that of a key.
func IsKeyFile(name string) bool { return name == keyFile || name == nextKeyFile }

// FillKeyFile gives an empty file its text, so that EraseKey can write over those very blocks if the file system allows.
func FillKeyFile(file *os.File, text []byte) error {
	padding := bytes.Repeat([]byte{'\n'}, max(keepInPlace(file)-len(text), 0))
	_, err := file.Write(slices.Concat(text, padding))
	return err
}

// ReadKey reads what WriteKey stored. It refuses a file that others can get at.
func ReadKey(path string) (*sig.Key, error) {
	if err := system.CheckPrivate(path, 0o600); err != nil {
		return nil, err
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte(erasedKey)) {
		return nil, fmt.Errorf("%s: %w", filepath.Dir(path), wire.ErrRetired)
	}
	var seed sig.Seed
	if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return nil, fmt.Errorf("%s is not a key: %w", path, err)
	}
	return sig.NewKey(seed), nil
}

// EraseKey destroys the key in the folder of a node that has retired. Clients start from the genesis, so enough old
// keys could show them a false history. It writes over the file, since removing it would only free its blocks.
// Where that leaves the old blocks too, or the file is mounted read-only, the error is an ErrKeyMayRemain.
func EraseKey(dir string) error {
	path := filepath.Join(dir, keyFile)
	_ = os.Chmod(path, 0o600) // it may be read-only; if this fails, so does what follows
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteString(erasedKey)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("the retired key in %s is mounted read-only, so %w: delete its source, such as a Secret", path, ErrKeyMayRemain)
	} else if err != nil {
		return fmt.Errorf("cannot erase the retired key, so destroy it yourself: %w", err)
	}
	if name := copiesOnWrite(path); name != "" {
		return fmt.Errorf("%s is on %s: the retired key is out of its file, but this file system keeps old blocks, so %w: "+
			"wipe the disk's free space and its snapshots", dir, name, ErrKeyMayRemain)
	}
	return nil
}
