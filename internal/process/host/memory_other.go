//go:build !linux

package host

import "errors"

func dataLimit() (uint64, error) { return 0, errors.ErrUnsupported }
