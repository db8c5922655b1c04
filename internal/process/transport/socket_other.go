//go:build !linux

package transport

import "syscall"

func tuneDialler(string, string, syscall.RawConn) error { return nil }

func tune(int) {}

func inspect(int) socketState { return socketState{} }

func tuneListener(syscall.RawConn) {}
