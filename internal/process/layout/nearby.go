package layout

import (
	"cmp"
	"os"
	"path/filepath"
)

// LocalDir is where a local network lives, unless a flag says otherwise.
const LocalDir = ".harborline"

// These environment variables name a local network's folder, and any network's genesis file.
const (
	EnvDir     = "HARBORLINE_DIR"
	EnvGenesis = "HARBORLINE_GENESIS"
)

// ObserversDir is where the observers beside a network's genesis file have their folders, unless they are given others.
func ObserversDir(dir string) string { return filepath.Join(dir, "observers") }

// DefaultDir is the local network's folder where no flag names one.
func DefaultDir() string { return cmp.Or(os.Getenv(EnvDir), NearestDir()) }

// NearestDir is the LocalDir that holds a network, in the working directory or above it. Without one it is LocalDir.
func NearestDir() string {
	here, _ := os.Getwd()
	for up := "."; ; up, here = filepath.Join(up, ".."), filepath.Dir(here) {
		if _, err := os.Stat(filepath.Join(up, LocalDir, GenesisFile)); err == nil {
			return filepath.Join(up, LocalDir)
		}
		if here == filepath.Dir(here) {
			return LocalDir
		}
	}
}
