//go:build !linux

package disklog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func uncache(vfs.File, int64) bool          { return false }
func disableReadAhead(vfs.File)             {}
func suitsDirect(vfs.File) bool             { return false }
func setDirect(vfs.File, bool) error        { return errors.ErrUnsupported }
func allocate(vfs.File, int64, int64) error { return errors.ErrUnsupported }
func useHugePages([]byte)                   {}
