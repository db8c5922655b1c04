package observer_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/localnet/localnettest"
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
