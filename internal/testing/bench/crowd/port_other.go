//go:build !linux

package crowd

import "syscall"

func choosePortLate(string, string, syscall.RawConn) error { return nil }
