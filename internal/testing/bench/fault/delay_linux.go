package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mostHeld is the most packets that a detour holds. Past it they wait in the device's queue, and then are lost.
	mostHeld = 1 << 16
	// The rule that delivers local packets comes first in a new namespace. It is moved here, behind the detours' rules.
	localRule = 30000
)

var (
	detours atomic.Int32

	makeWayForDetours = sync.OnceValue(func() error {
		if os.Getenv(namespaceMark) == "" {
			return errors.New("it changes routes, so it needs the run's own network namespace")
		}
		for _, setting := range []string{"all/route_localnet=1", "all/accept_local=1", "all/rp_filter=0", "default/rp_filter=0"} {
			name, value, _ := strings.Cut(setting, "=")
			if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
		return ip("rule add pref %d lookup local\nrule del pref 0", localRule)
	})
)

// ip runs commands of iproute2, one on each line.
func ip(format string, args ...any) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(format+"\n", args...))
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, said)
	}
	return nil
}

// detour routes what a host sends through a TUN device, from which this process hands it back late, or loses a share of it. Not
// every kernel has netem.
type detour struct {
	device *os.File
	id     int32 // of its rule and its table
	moving sync.WaitGroup
}

type heldPacket struct {
	data []byte
	due  time.Time
}

// delayPackets begins a detour and confirms it. It returns undo even with an error.
func delayPackets(ctx context.Context, host string, by time.Duration, loss float64) (undo func() error, err error) {
	d := &detour{id: 1000 + detours.Add(1)}
	name := fmt.Sprint("detour", d.id)
	if err = makeWayForDetours(); err == nil {
		d.device, err = openTUN(name)
	}
	if err != nil {
		return func() error { return nil }, err
	}
	held, seen := make(chan heldPacket, mostHeld), make(chan struct{})
	d.moving.Go(func() { d.take(held, sync.OnceFunc(func() { close(seen) }), by, loss) })
	d.moving.Go(func() { d.release(held) })
	undo = func() error {
		err := ip("rule del pref %d", d.id)
		time.Sleep(by) // so that what it holds is not lost
		err = errors.Join(err, d.device.Close())
		d.moving.Wait()
		return err
	}
	// Only what is sent here matches "iif lo", so a packet that comes back from the device is delivered.
	err = ip("link set %[1]s mtu 65535 txqueuelen 10000 up\nroute add default dev %[1]s table %[2]d\n"+
		"rule add pref %[2]d from %[3]s iif lo lookup %[2]d", name, d.id, host)
	if err == nil {
		err = confirmDetour(ctx, host, seen)
	}
	return undo, err
}

func openTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(os.NewSyscallError("TUNSETIFF", err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

func (d *detour) take(held chan<- heldPacket, seen func(), by time.Duration, loss float64) {
	defer close(held)
	for buffer := make([]byte, 1<<16); ; {
		n, err := d.device.Read(buffer)
		if err != nil {
			return
		}
		if buffer[0]>>4 != 4 { // a new device announces itself in IPv6
			continue
		}
		if seen(); rand.Float64() >= loss {
			held <- heldPacket{append([]byte(nil), buffer[:n]...), time.Now().Add(by)}
		}
	}
}

func (d *detour) release(held <-chan heldPacket) {
	for packet := range held {
		time.Sleep(time.Until(packet.due))
		_, _ = d.device.Write(packet.data) // It fails only once the fault is over, and TCP then sends the packet again.
	}
}

// confirmDetour sends a datagram from the host to itself, and waits until the device has had a packet.
func confirmDetour(ctx context.Context, host string, seen <-chan struct{}) error {
	conn, err := net.ListenPacket("udp4", net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := conn.WriteTo([]byte{0}, conn.LocalAddr()); err != nil {
		return err
	}
	select {
	case <-seen:
	case <-ctx.Done():
	case <-time.After(5 * time.Second):
		return errors.New("its packets do not take the detour")
	}
	return nil
}
