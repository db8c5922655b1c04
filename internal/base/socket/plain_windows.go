package socket

import "errors"

// Read serves only nodes, which do not run on Windows. Quiet leaves its connections as they are.
func Read(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

// Write is like Read.
func Write(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
