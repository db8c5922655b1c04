// Package system has what differs between Unix and Windows. Nodes run only on Unix. On Windows their code is linked into the
// command line but never reached, so what only they use just fails there.
package system

import (
	"errors"
	"runtime"
)

// IsWindows is true where only clients run.
const IsWindows = runtime.GOOS == "windows"

// CheckNodes fails on a system that cannot run a node, or work on its data.
func CheckNodes() error {
	if IsWindows {
		return errors.New("this runs a node or works on its data, which Windows cannot do: use Linux, macOS or WSL")
	}
	return nil
}

// Program returns the name that an executable file must have.
func Program(name string) string {
	if IsWindows {
		return name + ".exe"
	}
	return name
}
