package jsonrpc

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// drowsyConn has room from some time on. Like Linux with a buffer that is still nearly full, it wakes no writer for that.
type drowsyConn struct {
	net.Conn
	roomAt, deadline time.Time
}

func (c *drowsyConn) SetWriteDeadline(at time.Time) error {
	c.deadline = at
	return nil
}

func (c *drowsyConn) Write(p []byte) (int, error) {
	if time.Now().After(c.roomAt) {
		return len(p), nil
	}
	time.Sleep(time.Until(c.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestAWriteFailsOnlyIfItsReaderMakesNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[time.Duration]error{transferTime - 2*time.Second: nil, transferTime + time.Second: os.ErrDeadlineExceeded} {
			_, err := timed{&drowsyConn{roomAt: time.Now().Add(wait)}}.Write([]byte{1})
			require.ErrorIs(t, err, want)
		}
	})
}
