//go:build !linux

package daemon

import "net"

func listenOrInherit(_, address string) (net.Listener, error) { return net.Listen("tcp", address) }
