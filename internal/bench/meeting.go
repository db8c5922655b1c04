package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/bench/load"
	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/sig"
)

const (
	// meetPatience covers starting the parts by hand, and the slowest one's drain.
	meetPatience  = 10 * time.Minute
	helloPatience = 5 * time.Second
	redialPause   = 200 * time.Millisecond
	// startDelay lets the word reach every part, and each part's clients connect.
	startDelay = 2 * time.Second
)

// meeting joins the generators of one run, so that they start together and are checked together. The first part
// listens. The others send it a hello, get the time to wait, and after the load send their rows. Parts trust each
// other.
type meeting struct {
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
	m, wait := new(meeting), max(startDelay, time.Until(b.StartAt))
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
				return errors.New("the first part has hung up: see what it says")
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

// handIn gives a part's rows to the first part.
func (m *meeting) handIn(rec *record.Record) error {
	var taken bool
	if err := m.peers[0].out.Encode(rec.Share()); err != nil {
		return err
	}
	return m.peers[0].in.Decode(&taken)
}

// collect adds every other part's rows to the first part's record.
func (m *meeting) collect(rec *record.Record) error {
	shares := make([]*record.Share, len(m.peers))
	var group errgroup.Group
	for i, p := range m.peers {
		group.Go(func() error {
			if err := errors.Join(p.SetDeadline(time.Now().Add(meetPatience)), p.in.Decode(&shares[i])); err != nil {
				return fmt.Errorf("part %d: %w", i+2, err)
			}
			return p.out.Encode(true)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	rec.Merge(shares)
	return nil
}
