//go:build !linux

package disklog

import "github.com/cockroachdb/pebble/v2/vfs"

func uncache(vfs.File, int64) {}
