package agent

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/system"
)

// Serve is the process that Start starts. The process must exit when it returns.
func Serve() error {
	if err := errors.Join(system.ForbidDumps(), hideMemory()); err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "socket")) // the first of ExtraFiles
	if err != nil {
		return errors.New(`an agent is started by "harborline keys unlock"`)
	}
	var given struct {
		Seed  sig.Seed
		Until int64
	}
	if err := binary.Read(os.Stdin, binary.BigEndian, &given); err != nil {
		return err
	}
	serve(listener, sig.NewKey(given.Seed), time.UnixMilli(given.Until), time.Now)
	return nil
}

// serve goes by the wall clock, so that the time for which a laptop sleeps counts. The monotonic one bounds it too, in
// case the wall clock is set back.
func serve(listener net.Listener, key *sig.Key, until time.Time, now func() time.Time) {
	ended, lock := time.After(until.Sub(now())), make(chan net.Conn)
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // out of files
				time.Sleep(patience / 100)
				continue
			}
			go func() {
				if now().Before(until) && answer(conn, key, until) == requestLock {
					lock <- conn
				} else {
					conn.Close()
				}
			}()
		}
	}()
	defer listener.Close()
	for tick := time.Tick(time.Second); now().Before(until); {
		select {
		case conn := <-lock:
			listener.Close()
			conn.Close()
			return
		case <-ended:
			return
		case <-tick:
		}
	}
}

// answer returns the kind of the request, or 0. Its errors only end the conversation.
func answer(conn net.Conn, key *sig.Key, until time.Time) byte {
	var request [1]byte
	var digest sig.Hash
	_ = conn.SetDeadline(time.Now().Add(patience))
	_ = binary.Write(conn, binary.BigEndian, until.UnixMilli())
	if _, _ = io.ReadFull(conn, request[:]); request[0] == requestSign {
		if _, err := io.ReadFull(conn, digest[:]); err == nil {
			signature := key.Sign(digest)
			_, _ = conn.Write(signature[:])
		}
	}
	return request[0]
}
