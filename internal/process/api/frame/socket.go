package frame

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/loan"
	"harborline.example/harborline/internal/base/socket"
)

const (
	// firstStep is the room that is first made for a message.
	firstStep = 32 << 10
	// largestStep is the most room that is made for a message before its bytes have come.
	largestStep = 128 << 10
	// goodbyePatience is how long a peer has to close its side.
	goodbyePatience = 5 * time.Second
)

// ErrTooLarge says that a message is past the receiver's limit.
var ErrTooLarge = errors.New("the message is too large")

// buffers holds the messages that are being read or encoded, so that an idle socket has none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Socket carries frames over a WebSocket. One goroutine may send while another receives.
type Socket struct {
	// Chatter, if it is set, is called for each of the WebSocket's own pings and pongs, and each short fragment in the middle of a message.
	Chatter func()

	side    ws.State
	stall   time.Duration // how long a message has before any more of it has come; zero for no deadlines
	counted *countedConn  // a client's
	in      reader

	writing sync.Mutex
	closing atomic.Bool
	ping    atomic.Pointer[[]byte] // the last, until it is answered
	unpark  atomic.Pointer[func()]
}

// Send writes one message.
func (s *Socket) Send(message codec.Value) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = codec.Append(withHeadroom(*buffer), message)
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(ws.OpBinary, *buffer)
}

func withHeadroom(buffer []byte) []byte { return append(buffer[:0], make([]byte, ws.MaxHeaderSize)...) }

// write takes a payload behind its headroom, so that the two take one system call.
func (s *Socket) write(kind ws.OpCode, buffer []byte) error {
	payload := buffer[ws.MaxHeaderSize:]
	header := ws.Header{Fin: true, OpCode: kind, Length: int64(len(payload)), Masked: s.side.ClientSide()}
	if header.Masked {
		header.Mask = ws.NewMask()
		ws.Cipher(payload, header.Mask, 0)
	}
	buffer = buffer[ws.MaxHeaderSize-ws.HeaderSize(header):]
	if err := ws.WriteHeader(bytes.NewBuffer(buffer[:0]), header); err != nil {
		return err
	} else if s.stall > 0 {
		return writeInTime(s.in.conn, buffer)
	}
	_, err := s.in.conn.Write(buffer)
	return err
}

// Receive reads one message of at most limit bytes, and lends it to use. It calls grow, if that is not nil, before it
// makes room for so many more bytes.
func (s *Socket) Receive(limit int, grow func(bytes int) error, use func(message []byte) error) error {
	for {
		if received, err := s.ReceiveFrame(limit, grow, use); received || err != nil {
			return err
		}
	}
}

// ReceiveFrame is Receive, but also returns after one of the WebSocket's own pings or pongs.
func (s *Socket) ReceiveFrame(limit int, grow func(bytes int) error, use func(message []byte) error) (received bool, _ error) {
	if err := s.awaitBytes(time.Time{}); err != nil {
		return false, err
	} else if s.stall > 0 {
		s.in.due = time.Now().Add(s.stall)
	}
	r := wsutil.Reader{Source: &s.in, State: s.side, OnIntermediate: s.control, OnContinuation: s.fragment}
	header, err := r.NextFrame()
	if err != nil {
		return false, err
	} else if header.OpCode.IsControl() {
		return false, s.control(header, &r)
	}
	buffer := buffers.Get().(*[]byte)
	defer func() {
		loan.End(*buffer)
		buffers.Put(buffer)
	}()
	for *buffer = (*buffer)[:0]; err == nil; {
		size := len(*buffer)
		step := min(max(size, firstStep), largestStep, limit+1-size)
		if grow != nil {
			if err := grow(step); err != nil {
				return false, err
			}
		}
		*buffer = slices.Grow(*buffer, step)
		var n int
		for n < step && err == nil {
			var more int
			more, err = r.Read((*buffer)[size+n : size+step])
			n += more
		}
		if *buffer = (*buffer)[:size+n]; size+n > limit {
			return false, ErrTooLarge
		}
	}
	if s.closing.Load() { // Close may have taken a part of it
		return false, net.ErrClosed
	} else if !errors.Is(err, io.EOF) || r.State.Fragmented() {
		return false, err
	}
	return true, use(*buffer)
}

// awaitBytes has no deadline if until is zero.
func (s *Socket) awaitBytes(until time.Time) error {
	if s.in.due = (time.Time{}); s.stall > 0 && len(s.in.unread) == 0 {
		_ = s.in.conn.SetReadDeadline(until) // a broken connection fails the read
	}
	return s.in.fill()
}

func (s *Socket) fragment(header ws.Header, _ io.Reader) error {
	if s.Chatter != nil && !header.Fin && header.Length < smallRead {
		s.Chatter()
	}
	return nil
}

// control answers a ping or a goodbye. It does not wait for a slow message to be sent.
func (s *Socket) control(header ws.Header, r io.Reader) error {
	answer := make([]byte, ws.MaxHeaderSize+header.Length)
	if _, err := io.ReadFull(r, answer[ws.MaxHeaderSize:]); err != nil {
		return io.ErrUnexpectedEOF
	}
	if header.OpCode == ws.OpClose {
		if s.writing.TryLock() {
			defer s.writing.Unlock()
			s.sayGoodbye()
		}
		return net.ErrClosed
	}
	if header.OpCode == ws.OpPing && s.ping.Swap(&answer) == nil {
		go func() {
			s.writing.Lock()
			defer s.writing.Unlock()
			_ = s.write(ws.OpPong, *s.ping.Swap(nil)) // the next message fails too
		}()
	}
	if s.Chatter != nil {
		s.Chatter()
	}
	return nil
}

// ParkIfIdle waits for the next bytes of a socket from Accept. If none come for so long, it reports true, and has resume
// called when they do, or when the connection ends, unless by Break. Meanwhile the socket needs no goroutine and no buffer.
func (s *Socket) ParkIfIdle(after time.Duration, resume func()) bool {
	// TLS outlasts a read that times out, which shows that it holds no whole record.
	if err := s.awaitBytes(time.Now().Add(after)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	raw := socket.RawOf(s.in.conn)
	if s.in.buffer, s.in.unread = nil, nil; raw == nil {
		return false
	}
	var noting sync.Mutex // so that the next time's unpark comes later
	noting.Lock()
	defer noting.Unlock()
	unpark, err := socket.WhenReadable(raw, func() {
		noting.Lock()
		noting.Unlock() //nolint:staticcheck // it only waits
		resume()
	})
	if err != nil {
		return false
	} else if s.unpark.Store(&unpark); s.closing.Load() {
		unpark()
	}
	return true
}

// Received counts the bytes that have arrived at a socket from Dial, also those of a message that is not whole yet.
func (s *Socket) Received() uint64 { return s.counted.received.Load() }

// Close says goodbye, and waits some seconds for the peer to close its side, so that no reset overtakes the last message.
func (s *Socket) Close() {
	defer s.Break()
	defer time.AfterFunc(goodbyePatience, s.Break).Stop()
	s.writing.Lock()
	s.sayGoodbye()
	if half, ok := s.in.conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // the socket is closed in any case
	}
	s.writing.Unlock()
	for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); { // the receiver's deadlines do not count
		_ = s.in.conn.SetReadDeadline(time.Time{})
		_, err = io.Copy(io.Discard, s.in.conn)
	}
}

// sayGoodbye is called with writing held.
func (s *Socket) sayGoodbye() {
	if !s.closing.Swap(true) {
		_ = s.write(ws.OpClose, append(withHeadroom(nil), ws.NewCloseFrameBody(ws.StatusNormalClosure, "")...)) // the peer may have gone
	}
}

// Break closes the socket at once.
func (s *Socket) Break() {
	s.closing.Store(true)
	if unpark := s.unpark.Load(); unpark != nil {
		(*unpark)()
	}
	if s.counted != nil {
		s.counted.Close() // TLS would first wait to send an alert
	} else {
		s.in.conn.Close()
	}
}
