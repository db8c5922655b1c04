package layout

import (
	"errors"
	"path/filepath"

	"harborline.example/harborline/internal/base/sig"
)

// CheckpointDir is where the executor with this folder keeps the states that a replay may not give again.
func CheckpointDir(dir string) string { return filepath.Join(dir, "checkpoints") }

// NodeKey reads the key in a node's folder.
func NodeKey(dir string) (*sig.Key, error) { return ReadKey(filepath.Join(dir, keyFile)) }

// GiveToNode lets the node with this folder use files that another user has made for it.
func GiveToNode(dir string, paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, ownLike(path, filepath.Join(dir, keyFile)))
	}
	return err
}
