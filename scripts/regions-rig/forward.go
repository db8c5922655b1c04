//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

const (
	regions = 4
	mtu     = 1500
	// routerQueue is the longest that a packet waits for a region's limited line. Later ones are dropped.
	routerQueue = 20 * time.Millisecond
)

type packet struct {
	bytes []byte
	due   time.Time
}

// forward carries IPv4 packets between the devices region0, region1 and so on, until one fails. Region R has the
// address 10.77.0.R+1. It does the job of tc's netem, which many kernels lack.
func forward(delay time.Duration, loss, bytesPerSecond float64) error {
	var devices [regions]int
	var lines [regions]chan packet
	for r := range regions {
		var err error
		if devices[r], err = openTUN(fmt.Sprint("region", r)); err != nil {
			return err
		}
		lines[r] = make(chan packet, 1<<16)
	}
	failed := make(chan error)
	for r, device := range devices {
		go deliver(lines[r], device, bytesPerSecond)
		go func() {
			for {
				bytes := make([]byte, mtu)
				n, err := unix.Read(device, bytes)
				if err != nil && err != unix.EINTR {
					failed <- err
				}
				if to := int(bytes[19]) - 1; n >= 20 && bytes[0]>>4 == 4 && to >= 0 && to < regions && rand.Float64() >= loss {
					lines[to] <- packet{bytes[:n], time.Now().Add(delay)}
				}
			}
		}()
	}
	return <-failed
}

func deliver(line <-chan packet, device int, bytesPerSecond float64) {
	var free time.Time // when the line has carried all earlier packets
	for p := range line {
		if bytesPerSecond > 0 {
			if free.Sub(p.due) > routerQueue {
				continue
			} else if free.After(p.due) {
				p.due = free
			}
			free = p.due.Add(time.Duration(float64(len(p.bytes)) / bytesPerSecond * float64(time.Second)))
		}
		time.Sleep(time.Until(p.due))
		_, _ = unix.Write(device, p.bytes) // a device that is down loses the packet
	}
}

func openTUN(name string) (int, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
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
