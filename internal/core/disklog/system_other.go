//go:build !linux

package disklog

import (
	"errors"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const errBadStructure = syscall.EIO

func freeFiles(vfs.FS, string) uint64       { return math.MaxUint64 }
func uncache(Handle, int64) bool            { return false }
func disableReadAhead(vfs.File)             {}
func suitsDirect(vfs.File) bool             { return false }
func setDirect(vfs.File, bool) error        { return errors.ErrUnsupported }
func allocate(vfs.File, int64, int64) error { return errors.ErrUnsupported }
func useHugePages([]byte)                   {}
