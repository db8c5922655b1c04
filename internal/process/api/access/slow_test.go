package access

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// eager is a listener whose connections always have more to read.
type eager struct{ net.Listener }

type eagerConn struct{ net.Conn }

func (eager) Accept() (net.Conn, error)      { return eagerConn{}, nil }
func (eagerConn) Read(p []byte) (int, error) { return len(p), nil }
func (eagerConn) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 1} }

func TestRefusalsDelayTheNextReadOfAConnectionThatIsNoProxys(t *testing.T) {
	for proxies, want := range map[string][]time.Duration{
		"10.1.0.0/16": {10 * delayPerRefusal, 0, mostDelay, 0},
		"10.0.0.0/16": {0, 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, err := newGuard(Settings{TrustedProxies: []netip.Prefix{netip.MustParsePrefix(proxies)}}).Listen(eager{}).Accept()
			require.NoError(t, err)
			ctx := ConnContext(t.Context(), conn)
			for i, refusals := range []int{10, 0, 1000, 0} {
				for range refusals {
					SlowDown(ctx)
				}
				began := time.Now()
				_, err := conn.Read(make([]byte, 1))
				require.NoError(t, err)
				require.Equal(t, want[i], time.Since(began), proxies)
			}
		})
	}
}

func TestOnlyAFloodPastAQuotaIsSlowed(t *testing.T) {
	for _, c := range []struct{ served, refused, free int }{{0, 1, 1}, {1, 2, 2}, {20, 60, 60}, {0, 40, 1}, {1, 40, 5}} { // in a millisecond
		synctest.Test(t, func(t *testing.T) {
			caller, excess := newGuard(Settings{}).Internal("caller"), 0
			for range 10_000 {
				excess = caller.Excess(c.served, c.refused)
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, c.refused-c.free, excess, "%+v", c)
		})
	}
}
