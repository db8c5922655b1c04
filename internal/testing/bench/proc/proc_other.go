//go:build !linux

package proc

import (
	"errors"
	"os"
	"time"
)

// CPU needs Linux.
func CPU(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

// RSS needs Linux.
func RSS(int) (int64, error) { return 0, errors.ErrUnsupported }

// Stopped needs Linux.
func Stopped(int) (bool, error) { return false, errors.ErrUnsupported }

// Writing needs Linux.
func Writing(int) ([]os.FileInfo, error) { return nil, errors.ErrUnsupported }

func kernelCounts(int) (Counts, error) { return Counts{}, errors.ErrUnsupported }

// PSS needs Linux.
func PSS(int) (int64, error) { return 0, errors.ErrUnsupported }
