package observer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
)

func TestAnObserverOfAChainWithOneExecutorGetsHistoryPastLostSlots(t *testing.T) {
	for executors, wait := range map[int]time.Duration{3: patience, 1: 5 * time.Second} {
		t.Run(fmt.Sprint(executors), func(t *testing.T) {
			o := newWorldOf(t, executors).observePastLostSlots()
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			broken := errors.New("the observer lacks the outcome, which an executor has")
			for ; broken != nil && ctx.Err() == nil; time.Sleep(tick) {
				if page, err := o.History(ctx, "notes", client.HistoryOptions{}); err == nil && len(page.Outcomes) == 1 {
					broken = nil
				}
			}
			if executors == 1 {
				knownbug.Shows(t, broken)
			}
			require.NoError(t, broken)
		})
	}
}

// stallingAt returns a URL whose connections fall silent just before the end of a statement that has some text.
func (d *database) stallingAt(text string) string {
	listener, err := new(net.ListenConfig).Listen(d.Context(), "tcp", "127.0.0.1:0")
	require.NoError(d, err)
	d.Cleanup(func() { listener.Close() })
	relay := func(indexer net.Conn) {
		defer indexer.Close()
		server, err := new(net.Dialer).DialContext(d.Context(), "tcp", "127.0.0.1:"+d.port)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(indexer, server) }()
		for buffer := make([]byte, 1<<20); ; {
			n, err := indexer.Read(buffer)
			if err != nil {
				return
			} else if bytes.Contains(buffer[:n], []byte(text)) {
				const syncMessage = "S\x00\x00\x00\x04"
				_, _ = server.Write(bytes.TrimSuffix(buffer[:n], []byte(syncMessage)))
				<-d.Context().Done()
				return
			}
			_, _ = server.Write(buffer[:n])
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go relay(conn)
		}
	}()
	return fmt.Sprintf("postgres://tester@%s/postgres", listener.Addr())
}

// PostgreSQL calls such a session active, so the indexer's timeout for idle transactions does not end it.
func TestAStandbyIndexerTakesOverFromOneThatIsFrozenWithinAStatement(t *testing.T) {
	w := newWorld(t)
	d := newDatabase(t)
	line := "index --observer " + w.observe("").url + " --database "
	w.start(line + d.stallingAt("last words"))
	w.call("put", note{"0", "one"})
	w.requireExact(d)
	slot := w.call("put", note{"0", "last words"}).Slot
	const frozen = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '3s'"
	d.await("SELECT EXISTS ("+frozen+")::text", "true")
	w.start(line + d.url)
	time.Sleep(8 * time.Second) // a takeover takes 3 s
	var broken error
	if feeds := d.must(fmt.Sprint("SELECT feed FROM notes.positions WHERE slot < ", uint64(slot))); len(feeds) > 0 {
		broken = fmt.Errorf("the standby has not taken over %v", feeds)
	}
	knownbug.Shows(t, broken)
}
