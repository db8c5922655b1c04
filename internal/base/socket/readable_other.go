//go:build !linux

package socket

import (
	"errors"
	"syscall"
)

// WhenReadable needs Linux.
func WhenReadable(syscall.RawConn, func()) (stop func(), _ error) { return nil, errors.ErrUnsupported }
