package observer_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// watchFromNow returns the refusal of a watch without a cursor, or nil.
func (w *world) watchFromNow(url string) error {
	ctx, hangUp := context.WithCancel(w.Context())
	defer hangUp()
	stream, err := harborlinev1connect.NewGatewayServiceClient(http.DefaultClient, url).Watch(ctx, &pb.WatchRequest{Chain: "notes"})
	if err == nil && !stream.Receive() {
		err = stream.Err()
	}
	return err
}

func TestNobodyWhoIsBehindTakesAWatchFromNow(t *testing.T) {
	w := newWorld(t)
	var cut atomic.Bool
	gateway := w.net.Network.Gateway(0).URL
	proxy := w.proxy(gateway)
	o := w.observe("--gateway " + w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if cut.Load() {
			out.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(out, r)
		}
	})))
	cut.Store(true)
	require.Eventually(t, func() bool {
		at, err := o.Position(t.Context())
		return err == nil && time.Since(at.Time) > 7*time.Second
	}, patience, tick)
	require.ErrorContains(t, w.watchFromNow(o.url), "the observer is behind")
	cut.Store(false)
	require.Eventually(t, func() bool { return w.watchFromNow(o.url) == nil && w.watchFromNow(gateway) == nil }, patience, tick)

	for index := range 4 {
		w.net.Node(fmt.Sprint("sequencer:", index)).Kill()
	}
	require.ErrorContains(t, w.watchFromNow(gateway), "has not caught up")
}

func TestAFeedRestartsOnlyIfTheProgramShowsItsTablesOtherwise(t *testing.T) {
	w := newWorld(t)
	o, m := w.observe(""), new(mirror)
	w.follow(o, m, w.call("put", note{"a", "one"}).Slot)
	for restarts, env := range []string{"RENAME=", "RENAME=1"} {
		o.kill()
		o.process = w.start(o.line, env)
		w.follow(o, m, w.call("put", note{"b", env}).Slot)
		require.Equal(t, 1+restarts, m.restarts)
	}
}

func TestANewObserverGetsPastLostSlots(t *testing.T) {
	w := newWorld(t)
	require.Equal(t, "one", w.read(w.observePastLostSlots(), client.ReadOptions{}, "a"))
}

func TestAnObserverTakesACursorFromSlotsThatAreGivenUp(t *testing.T) {
	w := newWorld(t)
	const seen = 1
	_, err := w.client.Refresh(t.Context())
	require.NoError(t, err)
	w.call("put", note{"a", "one"}) // it is in a later slot, so the observer has no need of that header
	givenUp := connect.NewError(connect.CodeFailedPrecondition, nil)
	detail, err := connect.NewErrorDetail(&pb.Refusal{Code: string(client.CodeSlotTooOld)})
	require.NoError(t, err)
	givenUp.AddDetail(detail)
	var lost atomic.Bool
	proxy := w.proxy(w.net.Network.Gateway(0).URL)
	o := w.observe("--gateway " + w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if asked := new(pb.RelayLogRequest); lost.Load() && path.Base(r.URL.Path) == "RelayLog" &&
			proto.Unmarshal(body, asked) == nil && asked.GetUntilSlot() == seen {
			_ = connect.NewErrorWriter().Write(out, r, givenUp)
		} else {
			proxy.ServeHTTP(out, r)
		}
	})))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	relay, found := harborlinev1connect.NewRelayServiceClient(http.DefaultClient, w.serve(proxy)), new(wire.FoundSlices)
	require.Eventually(t, func() bool {
		reply, err := relay.RelayLog(ctx, &pb.RelayLogRequest{Chain: "notes", UntilSlot: seen})
		return err == nil && wire.DecodeUntrusted(reply.GetProvenSlices(), found) == nil
	}, patience, tick)
	lost.Store(true)
	cursor := proof.TipOf(w.net.Network, &found.Slices[0].Header).CursorAt(wire.Position{Slot: 1})
	for span, err := range o.Follow(ctx, "notes", cursor.String()) {
		if require.NoError(t, err); len(span.Outcomes) > 0 {
			break
		}
	}
}

// observePastLostSlots puts one note, and starts an observer that cannot get the log up to it.
func (w *world) observePastLostSlots() *watcher {
	work := w.call("put", note{"a", "one"}).Slot
	lostUpTo, proxy := uint64(work+2*wire.MaxFoundSlices), w.proxy(w.net.Network.Gateway(0).URL)
	o := w.observe("--gateway " + w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if asked := new(pb.RelayLogRequest); path.Base(r.URL.Path) == "RelayLog" && proto.Unmarshal(body, asked) == nil &&
			(asked.GetUntilSlot() <= lostUpTo || asked.GetAfterSlot() < uint64(work)) {
			out.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(out, r)
		}
	})))
	return o
}

// spoil flips a bit in each of an observer's files that has a text, once one does.
func (w *world) spoil(pattern, text string) {
	require.Eventually(w, func() (spoilt bool) {
		paths, _ := filepath.Glob(filepath.Join(w.dir, "observers/notes", pattern))
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				if at := bytes.Index(data, []byte(text)); at >= 0 {
					_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
					spoilt = spoilt || err == nil
				}
				file.Close()
			}
		}
		return spoilt
	}, patience, tick)
}

func TestDamageStopsNoNewFeed(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"changes": "changes/*", "checkpoint": "data/chain/*"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			o, slot := w.observe(""), w.call("put", note{"a", "a long text"}).Slot
			want := w.follow(o, new(mirror), slot)
			w.spoil(pattern, "a long text")
			require.Equal(t, want, w.follow(o, new(mirror), slot))
		})
	}
}

func TestAnObserverSaysThatARecoveryHasLostItsChain(t *testing.T) {
	w := newWorld(t)
	backup, data := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "empty")
	w.call("put", note{"a", "one"})
	w.run(0, "backup "+w.dir+" "+backup)
	require.NoError(t, os.WriteFile(data, []byte("{}"), 0o600))
	w.run(0, "chain register late --program "+os.Args[0]+" --data "+data)
	o := w.start("observe late --listen 127.0.0.1:0 --data " + data + " --folder " + filepath.Join(filepath.Dir(data), "observer"))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(data), "observer", "changes"))
		return err == nil
	}, patience, tick)
	w.net.Kill()
	for _, node := range w.net.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		w.run(0, "restore "+filepath.Join(backup, "nodes", filepath.Base(node.Dir))+" "+node.Dir)
	}
	require.NoError(t, w.net.Start())
	w.run(0, "recover --key operator "+regexp.MustCompile(`--lose-after \d+`).FindString(w.run(0, "recover")))
	defer time.AfterFunc(patience, func() { _ = o.Process.Kill() }).Stop()
	require.EqualError(t, o.Wait(), "exit status 3")
	require.Contains(t, o.String(), "a recovery has lost the chain's registration")
}

func TestAFollowerFromNowKeepsItsStartThroughAnOutage(t *testing.T) {
	w := newWorld(t)
	o := w.observe("")
	w.read(o, client.ReadOptions{AtLeast: w.call("put", note{"a", "before"}).Slot}, "a")
	o.kill()
	time.Sleep(8 * time.Second) // an observer may be 5 s behind, and its follower then starts as much earlier
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var first client.ID
	var seen []string
	var following sync.WaitGroup
	following.Go(func() {
		for span, err := range o.Follow(ctx, "notes", "") {
			if err == nil && len(span.Outcomes) > 0 {
				first = span.Outcomes[0].ID
				return
			}
		}
	})
	following.Go(func() {
		for part, err := range o.Changes(ctx, "notes", client.FromNow, "notes") {
			for i := 0; err == nil && i < len(part.Entries); i++ {
				seen = append(seen, string(part.Entries[i].KeyJSON))
			}
			if err == nil && part.Cursor != "" && slices.Contains(seen, `"c"`) {
				return
			}
		}
	})
	time.Sleep(2 * time.Second)
	during := w.call("put", note{"b", "during"})
	o.process = w.start(o.line)
	w.await(o.process, "has caught up")
	time.Sleep(3 * time.Second)
	w.call("put", note{"c", "after"})
	following.Wait()
	assert.Equal(t, during.ID, first)
	assert.Contains(t, seen, `"b"`)
}
