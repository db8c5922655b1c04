package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/testing/bench/load"
)

const (
	// meetPatience covers starting the parts by hand.
	meetPatience  = 10 * time.Minute
	helloPatience = 5 * time.Second
	redialPause   = 200 * time.Millisecond
	// startDelay lets the word reach every part, and each part's clients connect.
	startDelay = 2 * time.Second
)

var errHungUp = errors.New("the first part has hung up: see what it says")

// meeting joins the generators of one run, so that they start together and are checked together. The first part
// listens. The others send it a hello, get the time to wait, and then exchange what they have through it.
// Parts trust each other.
type meeting struct {
	own   int
	parts int
	peers []*peer // the first part has all others, and they have the first
}

type peer struct {
	net.Conn
	in  *gob.Decoder
	out *gob.Encoder
}

type hello struct {
	Part    load.Part
	Network sig.Hash
	Rows    int // of the whole workload
}

func newPeer(ctx context.Context, conn net.Conn) *peer {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &peer{Conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn)}
}

// meet returns once every part is ready, and sets StartAt. The connections end with ctx.
func (b *run) meet(ctx context.Context) (*meeting, error) {
	b.log("waiting for the other parts at %s", b.Meet)
	own, deadline := hello{b.Part, b.network.ID, b.workload.Schedule().Count()}, time.Now().Add(meetPatience)
	m, wait := &meeting{own: b.Part.Index, parts: b.Part.Of}, max(startDelay, time.Until(b.StartAt))
	if b.Part.Index > 0 {
		err := m.visit(ctx, b.Meet, own, deadline, &wait)
		b.StartAt = time.Now().Add(wait)
		return m, err
	}
	if err := m.host(ctx, b.Meet, own, deadline); err != nil {
		return nil, err
	}
	wait = max(startDelay, time.Until(b.StartAt))
	b.StartAt = time.Now().Add(wait)
	for _, p := range m.peers {
		if err := p.out.Encode(wait); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (m *meeting) visit(ctx context.Context, address string, own hello, deadline time.Time, wait *time.Duration) error {
	for {
		conn, err := (&net.Dialer{Timeout: helloPatience}).DialContext(ctx, "tcp", address)
		if err == nil {
			p := newPeer(ctx, conn)
			if m.peers = []*peer{p}; errors.Join(p.out.Encode(own), p.in.Decode(wait)) != nil {
				return errHungUp
			}
			return nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(redialPause)
	}
}

func (m *meeting) host(ctx context.Context, address string, own hello, deadline time.Time) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	context.AfterFunc(waiting, func() { listener.Close() })
	m.peers = make([]*peer, own.Part.Of-1)
	for missing := len(m.peers); missing > 0; {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d parts have not come: %w", missing, errors.Join(waiting.Err(), err))
		}
		p, h := newPeer(ctx, conn), hello{}
		if errors.Join(p.SetDeadline(time.Now().Add(helloPatience)), p.in.Decode(&h),
			p.SetDeadline(time.Time{})) != nil {
			conn.Close() // it is no generator
			continue
		}
		at := h.Part.Index - 1
		if h.Part.Index = 0; h != own || at < 0 || at >= len(m.peers) || m.peers[at] != nil {
			return fmt.Errorf("%s came as part %d/%d, twice or with another network or workload",
				conn.RemoteAddr(), at+2, h.Part.Of)
		}
		m.peers[at], missing = p, missing-1
	}
	return nil
}

// exchange gives each part its value of out, and returns what each has given to this one. All parts must call it
// equally often. With a short out, the later parts get a zero value.
func exchange[T any](m *meeting, out ...T) ([]T, error) {
	in, bodies := make([]T, m.parts), make([][]byte, m.parts)
	for to, value := range out {
		var body bytes.Buffer
		if to == m.own {
			in[to] = value
		} else if err := gob.NewEncoder(&body).Encode(value); err != nil {
			return nil, err
		}
		bodies[to] = body.Bytes()
	}
	bodies, err := m.swap(bodies)
	for from, body := range bodies {
		if len(body) > 0 {
			err = errors.Join(err, gob.NewDecoder(bytes.NewReader(body)).Decode(&in[from]))
		}
	}
	return in, err
}

// swap is exchange for bytes. The first part passes them on unread.
func (m *meeting) swap(out [][]byte) (in [][]byte, err error) {
	if m.own > 0 {
		if errors.Join(m.peers[0].out.Encode(out), m.peers[0].in.Decode(&in)) != nil {
			return nil, errHungUp
		}
		return in, nil
	}
	given := append([][][]byte{out}, make([][][]byte, len(m.peers))...)
	forPart := func(to int) (bodies [][]byte) {
		for _, row := range given {
			bodies = append(bodies, row[to])
		}
		return bodies
	}
	if err := m.withEach(func(part int, p *peer) error { return p.in.Decode(&given[part]) }); err != nil {
		return nil, err
	}
	return forPart(0), m.withEach(func(part int, p *peer) error { return p.out.Encode(forPart(part)) })
}

func (m *meeting) withEach(do func(part int, p *peer) error) error {
	var group errgroup.Group
	for i, p := range m.peers {
		group.Go(func() error {
			if err := do(i+1, p); err != nil {
				return fmt.Errorf("part %d: %w", i+2, err)
			}
			return nil
		})
	}
	return group.Wait()
}
