//go:build !linux

package layout

import "os"

// copiesOnWrite takes the file systems of other systems to do so, as those of macOS and FreeBSD do by default.
func copiesOnWrite(string) string { return "a file system that may copy on write" }

func keepInPlace(*os.File) int { return 0 }
