package observer_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// A frozen indexer keeps its connections, as one on a dead machine does.
func TestAStandbyIndexerHoldsNothingAndTakesOverFromASilentOne(t *testing.T) {
	w := newWorld(t)
	d, o := newDatabase(t), w.observe("")
	edit := func(text string) {
		w.callMany(names, "put", func(i int) note { return note{fmt.Sprint(i), text} })
		w.requireExact(d)
	}
	line := "index --observer " + o.url + " --database " + d.url
	first := w.start(line)
	edit("one")
	second := w.start(line)
	w.await(second, "waits to take over")
	d.url += "?statement_timeout=60000"
	d.must("CREATE INDEX CONCURRENTLY ON notes.outcomes (id)") // waits for every older transaction

	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	edit("two")
	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	w.await(first, "waits to take over")
	edit("three")
	second.kill()
	edit("four")
}

// pooled returns the URL of a PgBouncer that gives all transactions one session.
func (d *database) pooled() string {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		d.Skip("it needs Debian's package pgbouncer")
	}
	port, settings := localnettest.Ports(d.T), filepath.Join(d.dir, "pooler.ini")
	text := fmt.Sprintf("[databases]\npostgres = host=127.0.0.1 port=%s user=tester\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\n"+
		"unix_socket_dir =\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n", d.port, port)
	if d.owner != nil {
		text += "user = nobody\n"
	}
	require.NoError(d, os.WriteFile(settings, []byte(text), 0o600))
	pooler := exec.CommandContext(d.Context(), program, settings)
	require.NoError(d, pooler.Start())
	d.Cleanup(func() { _ = pooler.Wait() })
	through := database{T: d.T, url: fmt.Sprintf("postgres://tester@127.0.0.1:%d/postgres", port)}
	plain := through.url
	through.url += "?default_query_exec_mode=exec"
	through.await("SELECT 'up'", "up")
	return plain
}

func TestIndexersShareAPoolersSession(t *testing.T) {
	w := newWorld(t)
	d := newDatabase(t)
	line := "index --database " + d.pooled() + " --observer " + w.observe("").url
	w.call("put", note{"0", "in the copy"})
	w.call("keep", "MWU5OTk5OTk=") // 1e999999, which PostgreSQL refuses
	w.start(line)
	w.start(line + " --schema other")
	for _, text := range []string{"one", "two"} {
		w.callMany(names, "put", func(i int) note { return note{fmt.Sprint(i), text} })
		w.requireExact(d)
	}
	const everything = "SELECT md5(string_agg(e::text, '' ORDER BY raw_key)) || (SELECT count(*) FROM %[1]s.outcomes) FROM %[1]s.entries e"
	d.await(fmt.Sprintf(everything, "other"), d.must(fmt.Sprintf(everything, "notes"))[0])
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
	d.await("SELECT EXISTS ("+stalled+")::text", "true")
	w.start(line + d.url)
	time.Sleep(8 * time.Second) // a takeover takes 3 s, and a pause after it has ended the session
	require.Empty(t, d.must(fmt.Sprint("SELECT feed FROM notes.positions WHERE slot < ", uint64(slot))), "the standby has not taken over")
	w.requireExact(d)
}

func TestAnIndexerStartsBesideOneThatIsFrozenWhileItCreatesTheTables(t *testing.T) {
	w := newWorld(t)
	d := newDatabase(t)
	line := "index --observer " + w.observe("").url + " --database "
	w.start(line + d.stallingAt("pg_namespace") + " --schema other")
	w.start(line + d.stallingAt("pg_namespace"))
	d.await("SELECT count(*)::text FROM ("+stalled+") s", "2")
	w.start(line + d.url)
	w.call("put", note{"0", "one"})
	w.requireExact(d)
	require.Len(t, d.must(stalled+" AND query ~ 'pg_namespace'"), 1, "the other schema's session must stay")
}

const stalled = "SELECT pid::text FROM pg_stat_activity WHERE state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '3s'"
