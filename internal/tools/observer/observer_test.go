package observer_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// outcomesUpTo collects a chain's whole history from a Follow.
func (w *world) outcomesUpTo(spans func(func(*client.Span, error) bool), slot client.Slot) (all []client.ChainOutcome) {
	for span, err := range spans {
		require.NoError(w, err)
		if all = append(all, span.Outcomes...); span.Until >= slot {
			break
		}
	}
	return all
}

func TestAnObserverServesItsChainThroughRestartsAndAMigration(t *testing.T) {
	w := newWorld(t)
	first := w.call("put", note{"a", "one"})
	o, m := w.observe(""), new(mirror)
	second := w.call("put", note{"a", "two"})
	require.Equal(t, "two", w.read(o, client.ReadOptions{AtLeast: second.Slot}, "a"))
	require.Equal(t, "one", w.read(o, client.ReadOptions{Exactly: first.Slot}, "a"))
	require.Equal(t, "two", w.read(o, client.ReadOptions{Provisional: true}, "a"))
	require.Equal(t, map[string]string{`notes "a"`: `{"name":"a","text":"two"}`, "edits {}": "2"}, w.follow(o, m, second.Slot))

	o.kill()
	w.call("put", note{"a", ""})
	last := w.call("put", note{"b", "three"})
	o.process = w.start(o.line)
	require.Equal(t, map[string]string{`notes "b"`: `{"name":"b","text":"three"}`, "edits {}": "4"}, w.follow(o, m, last.Slot))
	require.Contains(t, w.run(1, o.line), "in use by another process")
	require.Contains(t, w.run(1, o.line+" --keep-changes 1MiB"), "at least 256MiB")

	require.NoError(t, o.Process.Signal(os.Interrupt))
	require.NoError(t, o.Wait())
	o.process = w.start(o.line)
	w.run(0, "chain upgrade notes 2")
	require.Eventually(t, func() bool { return w.read(o, client.ReadOptions{}, "b") == "THREE" }, patience, tick)
	last = w.call("spend", 4)
	require.Equal(t, map[string]string{`notes "b"`: `{"name":"b","text":"THREE"}`}, w.follow(o, m, last.Slot))
	require.Equal(t, 1, m.restarts)
	require.Eventually(t, func() bool {
		at, err := o.Position(t.Context())
		return err == nil && at.Agreed >= last.Slot
	}, patience, tick)

	signed, err := w.client.History(t.Context(), "notes", client.HistoryOptions{Limit: 3})
	require.NoError(t, err)
	all := w.outcomesUpTo(w.client.Follow(t.Context(), "notes", "1"), last.Slot)
	for seat := range 3 {
		w.net.Node(fmt.Sprint("executor:notes:", seat)).Kill()
	}
	page, err := o.History(t.Context(), "notes", client.HistoryOptions{Limit: 3})
	require.NoError(t, err)
	require.Equal(t, signed.Outcomes, page.Outcomes)
	page, err = o.History(t.Context(), "notes", client.HistoryOptions{Cursor: page.Next})
	require.NoError(t, err)
	require.Len(t, page.Outcomes, 2)
	require.Contains(t, w.run(0, `read notes get "b" --observer `+o.url), "on the observer's word.\n  notes      \"THREE\"")
	require.Contains(t, w.run(0, "history notes --observer "+o.url), first.ID.String())
	require.Contains(t, w.run(0, "changes notes --once --table notes --observer "+o.url), `"b": {"name":"b","text":"THREE"}`)
	require.Contains(t, w.run(7, "changes notes --table nodes --observer "+o.url), `no table "nodes"`)
	require.Contains(t, w.run(2, "changes notes --cursor 12 --observer "+o.url), "not a cursor")

	require.Equal(t, all, w.outcomesUpTo(o.Follow(t.Context(), "notes", "1"), last.Slot))
	at, err := o.Position(t.Context())
	require.NoError(t, err)
	require.Equal(t, "THREE", w.read(o, client.ReadOptions{Exactly: at.Slot}, "b"))
}

func TestAnObserverWithOtherResultsStops(t *testing.T) {
	w := newWorld(t)
	o, m := w.observe("", "MISCOUNT=1"), new(mirror)
	require.Empty(t, w.follow(o, m, 1))
	alive, died := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	asking.Go(func() {
		for part, err := range o.Changes(alive, "notes", m.cursor) {
			assert.False(t, err == nil && len(part.Entries) > 0, "it has fed a change")
		}
	})
	asking.Go(func() {
		for span, err := range o.Follow(alive, "notes", "1") {
			assert.False(t, err == nil && len(span.Outcomes) > 0, "it has told an outcome")
		}
	})
	outcome := w.call("put", note{"a", "one"})
	asking.Go(func() {
		_, err := o.Read(alive, client.ReadOptions{AtLeast: outcome.Slot}, client.Query{Chain: "notes", Name: "get", Args: "a"})
		assert.Error(t, err, "it has answered a read")
	})
	require.EqualError(t, o.Wait(), "exit status 3")
	died()
	asking.Wait()
	require.Contains(t, w.run(3, "observe notes --listen 127.0.0.1:0", "MISCOUNT=1"), "results differ from those that the chain's executors")
	require.Contains(t, w.run(1, "replay "+outcome.ID.String(), "MISCOUNT=1"), "does not run the chain as its executors did")
}

func TestAReplayShowsWhatACallDid(t *testing.T) {
	w := newWorld(t)
	w.call("put", note{"a", "one"})
	changed, short, fell := w.call("put", note{"a", "\x1b[2J"}), w.call("spend", 5), w.call("fall", nil)
	w.call("put", note{"a", "later"})
	require.Contains(t, w.run(0, "replay "+changed.ID.String()), `
  read   notes "a": {"name":"a","text":"one"}
  write  notes "a": {"name":"a","text":"one"} -> {"name":"a","text":"\u001b[2J"}
  add    edits {}: 1 -> 2
`)
	require.Contains(t, w.run(0, "replay notes "+short.ID.String()), "take   edits {}: 5, but it has 2: insufficient")
	require.Regexp(t, `(?s)It panicked: out of ink.*harness_test.go`, w.run(0, "replay "+fell.ID.String()))
	require.Contains(t, w.run(1, "replay "+client.ID{1}.String()), "has no outcome")
}

// forger is a gateway that spoils a byte near the end of each reply but the registry's.
func (w *world) forger(honest string) string {
	proxy := w.proxy(honest)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if len(body) > 40 && strings.Contains(r.Request.URL.Path, "Relay") {
			body[len(body)-20]++
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	return w.serve(proxy)
}

func (w *world) proxy(gateway string) *httputil.ReverseProxy {
	target, err := url.Parse(gateway)
	require.NoError(w, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	return proxy
}

func (w *world) serve(handler http.Handler) string {
	server := httptest.NewServer(handler)
	w.Cleanup(server.Close)
	return server.URL
}

// loads is how much a gateway has asked of other nodes for observers.
func (w *world) loads(kind string) (count int) {
	reply, err := http.Get(w.net.Node("gateway:0").AdminURL() + "/metrics") //nolint:noctx // the test's own node
	require.NoError(w, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	require.NoError(w, err)
	if found := regexp.MustCompile(`relay_loads\w*{kind="` + kind + `"} (\d+)`).FindSubmatch(text); found != nil {
		count, _ = strconv.Atoi(string(found[1]))
	}
	return count
}

func TestObserversStartFromASnapshotAmongLiarsAndShareTheirLoads(t *testing.T) {
	w := newWorld(t)
	honest := " --gateway " + w.net.Network.Gateway(0).URL
	early := w.observe(honest)
	w.callMany(4000, "fill", func(i int) note { return note{fmt.Sprint(i%50, "-"), fmt.Sprint(i)} })
	last := w.call("put", note{"a", "one"})
	for seat := range 3 { // each saves its state as it stops
		node := w.net.Node(fmt.Sprint("executor:notes:", seat))
		require.NoError(t, node.Stop())
		require.NoError(t, node.Start())
	}
	require.NoError(t, w.net.WaitReady(t.Context()))
	want := w.follow(early, new(mirror), last.Slot)
	time.Sleep(time.Until(last.Legs[0].Time.Add(6 * time.Second))) // only a replica that is that far behind takes a snapshot
	require.Len(t, want, 10_002)

	silent := w.serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	quick := w.observe("--folder " + t.TempDir() + honest)
	require.Contains(t, quick.String(), "continuing from a peer's snapshot")
	misled := w.observe("--folder " + t.TempDir() + " --gateway " + silent + " --gateway " + w.forger(w.net.Network.Gateway(1).URL) + honest)
	for _, o := range []*watcher{quick, misled} {
		require.Equal(t, want, w.follow(o, new(mirror), last.Slot))
		require.Len(t, w.outcomesUpTo(o.Follow(t.Context(), "notes", "1"), last.Slot), 4001)
	}

	before := w.loads("section")
	for i := range 10 {
		outcome := w.call("put", note{"a", fmt.Sprint(i)})
		for _, o := range []*watcher{early, quick, misled} {
			require.Equal(t, fmt.Sprint(i), w.read(o, client.ReadOptions{AtLeast: outcome.Slot}, "a"))
		}
	}
	require.GreaterOrEqual(t, w.loads("section")-before, 10)
	require.Less(t, w.loads("section")-before, 20, "a call may be ordered twice, but not once for each observer")
}

func TestAnObserverLeavesAGatewayThatIsSteadilySlow(t *testing.T) {
	w := newWorld(t)
	var opened atomic.Bool
	lead := map[string]*atomic.Int64{"RelayLog": {}, "RelaySections": {}, "RelayQuestion": {}} // of the quick one, in calls
	gateway := func(index uint8, delay time.Duration, weight int64) string {
		proxy := w.proxy(w.net.Network.Gateway(index).URL)
		return " --gateway " + w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if delay == 0 && !opened.Load() {
				out.WriteHeader(http.StatusServiceUnavailable)
				return
			} else if count := lead[path.Base(r.URL.Path)]; count != nil {
				count.Add(weight)
			}
			time.Sleep(delay)
			proxy.ServeHTTP(out, r)
		}))
	}
	o := w.observe(gateway(0, 60*time.Millisecond, -1) + gateway(1, 0, 1))
	for i := 0; min(lead["RelayLog"].Load(), lead["RelaySections"].Load(), lead["RelayQuestion"].Load()) <= 0; i++ {
		require.Less(t, i, 200, "it still prefers the slow one")
		w.read(o, client.ReadOptions{AtLeast: w.call("put", note{"a", fmt.Sprint(i)}).Slot}, "a")
		opened.Store(i >= 5)
	}
}

func TestAStateOnDiskIsSentWholeAndReplayed(t *testing.T) {
	w := newWorld(t)
	const littleMemory = "GOMEMLIMIT=700MiB"
	o, text := w.observe("", littleMemory), strings.Repeat("x", 2000)
	for i := range 200 { // 80 MB
		require.True(t, w.call("fill", note{fmt.Sprint(i, "-"), text}).Committed())
	}
	require.Eventually(t, func() bool {
		pages, _ := filepath.Glob(filepath.Join(w.dir, "observers/notes/data/chain/pages/*"))
		return len(pages) > 0
	}, patience, tick)
	w.call("put", note{"0-0", ""})
	w.read(o, client.ReadOptions{AtLeast: w.call("put", note{"0-1", "short"}).Slot}, "0-1")
	require.NoError(t, o.Process.Signal(os.Interrupt))
	require.NoError(t, o.Wait())
	require.NoError(t, os.RemoveAll(filepath.Join(w.dir, "observers/notes/states")))
	o.process = w.start(o.line, littleMemory)
	require.Eventually(t, func() bool {
		kept, _ := filepath.Glob(filepath.Join(w.dir, "observers/notes/states/*-*/pages"))
		return len(kept) > 0
	}, patience, tick)

	last := w.call("put", note{"0-2", "later"})
	entries := w.follow(o, new(mirror), last.Slot)
	require.Equal(t, 200*200, len(entries)) //nolint:testifylint // a failure must not print them
	require.Empty(t, entries[`notes "0-0"`])
	require.Contains(t, entries[`notes "0-1"`], "short")
	require.Contains(t, entries[`notes "0-2"`], "later")
	require.Contains(t, entries[`notes "199-199"`], text)
	require.Contains(t, w.run(0, "replay "+last.ID.String(), littleMemory), text+`"} -> {"name":"0-2","text":"later"}`)
}

func TestAGatewayRefusesWhatNoObserverAsksAndKeepsRoomForOthers(t *testing.T) {
	w := newWorld(t)
	slot, ctx := uint64(w.call("put", note{"a", "one"}).Slot), t.Context()
	caller := func(address string) harborlinev1connect.RelayServiceClient {
		transport := &http.Transport{DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext}
		t.Cleanup(transport.CloseIdleConnections)
		return harborlinev1connect.NewRelayServiceClient(&http.Client{Transport: transport}, w.net.Network.Gateway(0).URL)
	}
	ask := func(by harborlinev1connect.RelayServiceClient, executor uint32, m wire.Message) error {
		_, err := by.RelayQuestion(ctx, &pb.RelayQuestionRequest{Chain: "notes", Executor: executor, Question: wire.AppendMessage(nil, m)})
		return err
	}
	greedy := caller("127.0.0.1")
	require.ErrorContains(t, ask(greedy, 3, new(wire.AskSnapshot)), "malformed")
	require.ErrorContains(t, ask(greedy, 0, new(wire.TakeOver)), "malformed")
	require.ErrorContains(t, ask(greedy, 0, &wire.AskSnapshotPart{Slot: 1}), "not_found")
	require.ErrorContains(t, ask(greedy, 0, &wire.AskSignedRoot{Slot: 1 << 40}), "not_found")
	for places, code := range map[int]string{0: "malformed", 1: "not_found", 1025: "malformed"} {
		_, err := greedy.RelaySections(ctx, &pb.RelaySectionsRequest{Chain: "notes", Places: slices.Repeat([]*pb.Place{{Slot: slot, Batch: 99}}, places)})
		require.ErrorContains(t, err, code)
	}
	_, err := greedy.RelayLog(ctx, &pb.RelayLogRequest{Chain: "notes", AfterSlot: math.MaxUint64, UntilSlot: math.MaxUint64})
	require.ErrorContains(t, err, "not_found")

	answers := make(chan error, 100)
	for i := range cap(answers) { // no executor answers these, so each holds its place
		go func() { answers <- ask(greedy, 0, &wire.AskRecords{Until: 1<<40 + wire.Slot(i)}) }()
	}
	for range cap(answers) - 32 {
		require.ErrorContains(t, <-answers, "overloaded")
	}
	if runtime.GOOS == "linux" { // where all of 127/8 is loopback
		require.NoError(t, ask(caller("127.0.0.2"), 0, new(wire.AskGenesisPiece)))
	}
}
