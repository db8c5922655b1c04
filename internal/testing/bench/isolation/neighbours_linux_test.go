package isolation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// neighbour is a heavy user of the first gateway, without the Go client's manners. Its addresses are loopback ones of its
// own, so it is another caller than the bystanders.
type neighbour struct {
	ctx     context.Context
	network *client.Network
	working sync.WaitGroup

	mu      sync.Mutex
	ends    map[string]int
	longest time.Duration // of its submissions that were admitted
}

func (n *neighbour) note(end string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ends[end]++
}

func (n *neighbour) from(address int, http2 bool) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+address))}}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 1000, Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(http2)
	transport.Protocols.SetHTTP1(!http2)
	context.AfterFunc(n.ctx, transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (n *neighbour) service(address int) harborlinev1connect.GatewayServiceClient {
	return harborlinev1connect.NewGatewayServiceClient(n.from(address, true), n.network.Gateway(0).URL)
}

// post makes a call in JSON, and gives its reply to read.
func (n *neighbour) post(c *http.Client, method, kind string, body []byte, read func(io.Reader)) {
	url := n.network.Gateway(0).URL + "/" + harborlinev1connect.GatewayServiceName + "/" + method
	request, _ := http.NewRequestWithContext(n.ctx, http.MethodPost, url, bytes.NewReader(body))
	request.Header.Set("Content-Type", kind)
	reply, err := c.Do(request)
	if err != nil {
		n.note("broken off")
		return
	}
	defer reply.Body.Close()
	n.note(cmp.Or(reply.Header.Get("Harborline-Code"), "answered"))
	read(reply.Body)
}

// repeats keeps so many calls open from each of some addresses.
func repeats(addresses, calls int, method string, body func() []byte) func(*neighbour) {
	return func(n *neighbour) {
		for address := range addresses {
			c := n.from(address, false)
			for range calls {
				n.working.Go(func() {
					for n.ctx.Err() == nil {
						n.post(c, method, "application/json", body(), func(r io.Reader) { _, _ = io.Copy(io.Discard, r) })
					}
				})
			}
		}
	}
}

// largestRead has 1,024 queries of chain "busy". Their arguments count up from a number.
func largestRead(query string, from int) func() []byte {
	var queries []string
	for i := range 1024 {
		if query == app.DescribeQuery {
			queries = append(queries, fmt.Sprintf(`{"chain":"busy","name":%q}`, query))
		} else {
			queries = append(queries, fmt.Sprintf(`{"chain":"busy","name":%q,"args":%d}`, query, from+i))
		}
	}
	return fixed(`{"queries":[` + strings.Join(queries, ",") + `]}`)
}

func fixed(body string) func() []byte {
	data := []byte(body)
	return func() []byte { return data }
}

func unknownID() []byte {
	var id [32]byte
	rand.Read(id[:])
	return fmt.Appendf(nil, `{"chain":"busy","id":"%x"}`, id)
}

// resumes opens a hundred watchers of old slots, which each read 64 KB a second.
func resumes(n *neighbour) {
	c := n.from(0, false)
	for i := range 100 {
		body := fmt.Appendf(nil, `{"chain":"busy","fromSlot":"%d"}`, 1+i)
		n.working.Go(func() {
			n.post(c, "Watch", "application/connect+json", append([]byte{0, 0, 0, 0, byte(len(body))}, body...),
				func(r io.Reader) {
					for err := error(nil); err == nil; time.Sleep(time.Second) {
						_, err = io.CopyN(io.Discard, r, 64<<10)
					}
				})
		})
	}
}

// takesAllStreams returns once the gateway has no more.
func takesAllStreams(n *neighbour) {
	for address := range 5 {
		service := n.service(address)
		for range 250 {
			stream, err := service.Stream(n.ctx)
			if err == nil {
				_ = stream.Send(&pb.StreamRequest{Ping: 1}) // Receive gives the reason
				_, err = stream.Receive()
			}
			n.note(map[bool]string{true: "answered", false: "turned away"}[err == nil])
		}
	}
}

// submits sends at a rate on one stream. change may spoil each submission's bytes.
func submits(rate int, draft client.Draft, change func([]byte)) func(*neighbour) {
	return func(n *neighbour) {
		stream, err := n.service(0).Stream(n.ctx)
		if err != nil {
			return
		}
		began := time.Now()
		const signers = 4
		var sending sync.Mutex
		for range signers {
			n.working.Go(func() {
				for key, sent := client.GenerateKey(), 0; n.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					request, size := new(pb.StreamRequest), 0
					for due := int(time.Since(began).Seconds() * float64(rate) / signers); sent < due && size < 1<<20; sent++ {
						s, _ := client.Build(n.network, draft, key)
						data := slices.Clone(s.Bytes())
						change(data)
						request.Submits, size = append(request.Submits, &pb.StreamRequest_Submit{Submission: data}), size+len(data)
					}
					sending.Lock()
					for _, submit := range request.GetSubmits() {
						submit.Tag = uint64(time.Since(began)) // which is different each time
					}
					_ = stream.Send(request) // the ends show what came of it
					sending.Unlock()
				}
			})
		}
		n.working.Go(func() {
			for reply, err := stream.Receive(); err == nil; reply, err = stream.Receive() {
				for _, final := range reply.GetFinal() {
					n.note("final")
					n.longest = max(n.longest, time.Since(began)-time.Duration(final.GetTag()))
				}
				for _, refused := range reply.GetRefused() {
					n.note(refused.GetRefusal().GetCode())
				}
			}
		})
	}
}

func asSigned([]byte)     {}
func forged(bytes []byte) { bytes[len(bytes)-20] ^= 1 }

func fills(keys int) client.Draft {
	return client.Draft{Legs: []client.Leg{{Chain: "busy", Method: "fill", Args: keys}}}
}

func p99(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[(len(waits)-1)*99/100].Round(time.Millisecond)
}

func TestAHeavyNeighbourGetsNoBystanderRefused(t *testing.T) {
	for _, c := range []struct {
		name  string
		work  func(*neighbour)
		shows string // an end that the neighbour must have had, if any
		// writes says that it overloads chain "busy", whose other users may then wait for up to a second.
		writes bool
		terms  string // of the gateways
	}{
		{name: "one heavy read", work: repeats(1, 1, "Read", largestRead("scan", 12_000))},
		{name: "four heavy readers", work: repeats(4, 1, "Read", largestRead("scan", 12_000))},
		{name: "large answers", work: repeats(1, 16, "Read", largestRead("text", 250_000))},
		{name: "many descriptions", work: repeats(1, 64, "Read", largestRead(app.DescribeQuery, 0))},
		{name: "long arguments", shows: "too_large", work: repeats(1, 32, "Read",
			fixed(`{"queries":[{"chain":"busy","name":"scan","args":[`+strings.Repeat("0,", 1_000_000)+`0]}]}`))},
		{name: "unknown ids", work: repeats(1, 500, "Lookup", unknownID), shows: "not_found"},
		{name: "resuming watchers", work: resumes, shows: "answered"},
		{name: "all streams", work: takesAllStreams, shows: "turned away", terms: "connections = 1024"},
		{name: "forged signatures", work: submits(20_000, calls("busy", "rest", 0), forged), shows: "bad_signature"},
		{name: "large submissions", work: submits(100, calls("busy", "rest", 255<<10), asSigned), shows: "final"},
		{name: "calls that write much", work: submits(400, fills(14_000), asSigned), shows: "final", writes: true},
		{name: "calls that write a little less", work: submits(10_000, fills(40), asSigned), shows: "final", writes: true},
		{name: "slow calls", work: submits(3*capacity, calls("busy", "toil", 0), asSigned), shows: "final", writes: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			net := start(t, c.terms)
			bystanders := func() []*stream {
				legs := append(calls("quiet", "rest", 0).Legs, calls("book", "write", 0).Legs...)
				streams := []*stream{
					{name: "on its chain", rate: 200, senders: 200, draft: calls("busy", "rest", 0)},
					{name: "on others", rate: 200, senders: 200, draft: client.Draft{Legs: legs}},
				}
				for i := 0; *timed && i < len(streams); i++ {
					streams[i].options = noRetries
				}
				return streams
			}
			alone, beside := bystanders(), bystanders()
			if *timed || c.name == "resuming watchers" { // which need a past
				run(t, net, alone...)
			}

			ctx, stop := context.WithCancel(t.Context())
			n := &neighbour{ctx: ctx, network: net.Network, ends: map[string]int{}}
			c.work(n)
			run(t, net, beside...)
			require.Eventually(t, func() bool {
				n.mu.Lock()
				defer n.mu.Unlock()
				return c.shows == "" || n.ends[c.shows] > 0
			}, patience, 10*time.Millisecond)
			stop()
			n.working.Wait()
			t.Logf("the neighbour: %v; its longest wait %v", n.ends, n.longest.Round(time.Millisecond))
			for i, s := range beside {
				s.requireAllCommitted(t)
				if !*timed {
					continue
				}
				bound := 2 * p99(alone[i].allWaits)
				if c.writes && i == 0 {
					bound = time.Second
				}
				t.Logf("%s: p99 %v alone, and %v beside it", s.name, p99(alone[i].allWaits), p99(s.allWaits))
				assert.LessOrEqual(t, p99(s.allWaits), bound, s.name)
			}
			if *timed {
				assert.Less(t, n.longest, time.Second, "what is admitted is final within a second")
			}
		})
	}
}
