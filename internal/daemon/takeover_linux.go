package daemon

import (
	"fmt"
	"net"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
)

// A trial: at SIGUSR2 the process becomes its program again, and keeps its listening sockets.

var kept sync.Map // the descriptors of the listeners, by the key of their setting

func init() {
	staged := make(chan os.Signal, 1)
	signal.Notify(staged, syscall.SIGUSR2)
	go func() {
		<-staged
		for key, fd := range kept.Range {
			os.Setenv(fmt.Sprint("HARBORLINE_FD_", key), fmt.Sprint(fd))
		}
		program, _ := os.Executable()
		panic(syscall.Exec(program, os.Args, os.Environ()))
	}()
}

func listenOrInherit(key, address string) (net.Listener, error) {
	if fd, err := strconv.Atoi(os.Getenv("HARBORLINE_FD_" + key)); err == nil {
		file := os.NewFile(uintptr(fd), key)
		defer file.Close()
		return net.FileListener(file)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	raw, _ := listener.(*net.TCPListener).SyscallConn()
	return listener, raw.Control(func(fd uintptr) {
		inherited, _ := syscall.Dup(int(fd)) // which exec leaves open
		kept.Store(key, inherited)
	})
}
