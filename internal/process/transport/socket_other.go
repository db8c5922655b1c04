//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func tuneDialler(string, string, syscall.RawConn) error { return nil }

func watchHandshake(net.Conn) {}

func tune(int) {}

func inspect(int) socketState { return socketState{} }

func tuneListener(syscall.RawConn) {}
