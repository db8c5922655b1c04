//go:build !linux

package host

import "github.com/cockroachdb/pebble/v2/vfs"

// disks is the file system of every node in the process.
var disks = vfs.Default
