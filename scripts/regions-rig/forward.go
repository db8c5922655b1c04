//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	regions = 4
	mtu     = 1500
	// tick is how often packets are moved. Waking for each would cost more than the nodes do.
	tick = time.Millisecond
	// routerQueue is the longest that a packet waits for a region's limited line. Later ones are dropped.
	routerQueue = 20 * time.Millisecond
)

type packet struct {
	bytes []byte
	due   time.Time
}

// region is a device, and the packets on their way to it.
type region struct {
	device int
	line   chan packet
	next   packet    // taken from the line, and not yet due
	free   time.Time // when the line has carried all earlier packets
}

// forward carries IPv4 packets between the devices region0, region1 and so on, until one fails. Region R has the
// address 192.0.2.R+1. It does the job of tc's netem, which many kernels lack.
func forward(delay time.Duration, loss, bytesPerSecond float64) error {
	var all [regions]region
	for r := range all {
		device, err := openTUN(fmt.Sprint("region", r))
		if err != nil {
			return err
		}
		all[r] = region{device: device, line: make(chan packet, 1<<16)}
	}
	failed := make(chan error)
	for r := range all {
		go func() {
			for ; ; time.Sleep(tick) {
				all[r].deliver(bytesPerSecond)
				if err := collect(all[r].device, &all, time.Now().Add(delay-tick), loss); err != nil {
					failed <- err
				}
			}
		}()
	}
	return <-failed
}

// collect puts what a device has sent on the lines.
func collect(device int, all *[regions]region, due time.Time, loss float64) error {
	for bytes := make([]byte, mtu); ; {
		n, err := unix.Read(device, bytes)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		if to := int(bytes[19]) - 1; n >= 20 && bytes[0]>>4 == 4 && to >= 0 && to < regions && rand.Float64() >= loss {
			select {
			case all[to].line <- packet{slices.Clone(bytes[:n]), due}:
			default:
			}
		}
	}
}

// deliver writes the packets that are due.
func (r *region) deliver(bytesPerSecond float64) {
	for now := time.Now(); !r.next.due.After(now); {
		if r.next.bytes != nil {
			_, _ = unix.Write(r.device, r.next.bytes) // a device that is down loses the packet
		}
		if r.next = (packet{}); len(r.line) == 0 {
			return
		}
		p := <-r.line
		if bytesPerSecond > 0 {
			if r.free.Sub(p.due) > routerQueue {
				continue
			} else if r.free.After(p.due) {
				p.due = r.free
			}
			r.free = p.due.Add(time.Duration(float64(len(p.bytes)) / bytesPerSecond * float64(time.Second)))
		}
		r.next = p
	}
}

func openTUN(name string) (int, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return device, unix.IoctlIfreq(device, unix.TUNSETIFF, request)
}
