//go:build !linux

package layout

// copiesOnWrite takes the file systems of other systems to do so, as those of macOS and FreeBSD do by default.
func copiesOnWrite(string) string { return "a file system that may copy on write" }
