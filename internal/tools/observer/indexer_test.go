package observer_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// database is a PostgreSQL of the test's own.
type database struct {
	*testing.T
	url, bin, dir, port string
	owner               *syscall.Credential // nil unless the test runs as root, which the server refuses to
	server              *exec.Cmd
}

func newDatabase(t *testing.T) *database {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(found) == 0 {
		t.Skip("it needs Debian's package postgresql")
	}
	dir, err := os.MkdirTemp("", "postgres") //nolint:usetesting // another user must be able to enter it
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	d := &database{T: t, bin: filepath.Dir(found[0]), dir: dir, port: fmt.Sprint(localnettest.Ports(t))}
	d.url = "postgres://tester@127.0.0.1:" + d.port + "/postgres"
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		require.NoError(t, err)
		id, _ := strconv.Atoi(nobody.Uid)
		d.owner = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		require.NoError(t, os.Chown(dir, id, id))
	}
	out, err := d.command("initdb", "--no-sync", "--auth=trust", "--username=tester", "--encoding=UTF8", "--locale=C").CombinedOutput()
	require.NoError(t, err, "%s", out)
	d.start()
	t.Cleanup(d.crash)
	return d
}

func (d *database) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(context.WithoutCancel(d.Context()), filepath.Join(d.bin, program), append(args, "-D", d.dir)...)
	cmd.Dir, cmd.SysProcAttr = d.dir, &syscall.SysProcAttr{Credential: d.owner}
	return cmd
}

func (d *database) start() {
	d.server = d.command("postgres", "-h", "127.0.0.1", "-p", d.port, "-k", "")
	require.NoError(d, d.server.Start())
	d.await("SELECT 'up'", "up")
}

// crash ends the server without a checkpoint.
func (d *database) crash() {
	_ = d.server.Process.Signal(syscall.SIGQUIT)
	_ = d.server.Wait()
}

func (d *database) column(query string) ([]string, error) {
	conn, err := pgx.Connect(d.Context(), d.url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(d.Context())
	rows, _ := conn.Query(d.Context(), query) // the rows have its error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (d *database) must(query string) []string {
	found, err := d.column(query)
	require.NoError(d, err)
	return found
}

func (d *database) await(query, want string) {
	d.Helper()
	require.Eventually(d, func() bool {
		found, _ := d.column(query)
		return len(found) == 1 && found[0] == want
	}, patience, tick, query)
}

// names is how many notes the test edits.
const names = 50

// requireExact compares the tables with what the executors sign, for the notes that the test uses.
func (w *world) requireExact(d *database) {
	w.Helper()
	queries := make([]client.Query, names)
	for i := range queries {
		queries[i] = client.Query{Chain: "notes", Name: "get", Args: fmt.Sprint(i)}
	}
	signed, err := w.client.Read(w.Context(), client.ReadOptions{}, queries...)
	require.NoError(w, err)
	var texts, ids []string
	for i, reading := range signed.Readings {
		if string(reading.Result) != `""` {
			texts = append(texts, fmt.Sprintf(`"%d"%s`, i, reading.Result))
		}
	}
	for _, outcome := range w.outcomesUpTo(w.client.Follow(w.Context(), "notes", "1"), signed.Slot) {
		ids = append(ids, outcome.ID.String()+outcome.Reason.Cause.String())
	}
	d.await(fmt.Sprintf("SELECT count(*)::text FROM notes.positions WHERE slot >= %d", signed.Slot), "2")
	require.ElementsMatch(w, texts, d.must(`SELECT key::text || (value->'text')::text FROM notes.entries WHERE key::text ~ '^"[0-9]+"$'`))
	require.Equal(w, ids, d.must("SELECT id || cause FROM notes.outcomes ORDER BY slot, ordinal"))
}

func TestTheIndexerStaysExactThroughCrashesAndANewEra(t *testing.T) {
	w := newWorld(t)
	d := newDatabase(t)
	edit := func(round int) {
		w.callMany(200, "put", func(i int) note {
			if (i+round)%7 == 0 {
				return note{Name: fmt.Sprint(i % names)}
			}
			return note{fmt.Sprint(i % names), fmt.Sprint("'); DROP TABLE entries; -- ", round, i)}
		})
	}
	edit(0)
	w.call("put", json.RawMessage(`{"name": "odd", "text": "a\u0000b\\u0000"}`))
	o := w.observe("")
	line := "index --observer " + o.url + " --database " + d.url
	index := w.start(line)
	w.requireExact(d)
	require.Equal(t, []string{"a\ufffdb\\u0000"}, d.must(`SELECT value->>'text' FROM notes.entries WHERE key = '"odd"'`))

	for round, fault := range []func(){
		func() { index.kill(); index = w.start(line) },
		func() { o.kill(); o.process = w.start(o.line) },
		func() { d.crash(); d.start() },
		func() { first := index; index = w.start(line); w.await(index, "waits to take over"); first.kill() },
	} {
		done := make(chan struct{})
		time.AfterFunc(50*time.Millisecond, func() {
			defer close(done)
			fault()
		})
		edit(1 + round)
		<-done
		w.requireExact(d)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	w.run(0, "backup "+w.dir+" "+backup)
	const everything = "SELECT md5(string_agg(e::text, '' ORDER BY raw_key)) || (SELECT count(*) FROM notes.outcomes) FROM notes.entries e"
	kept := d.must(everything)[0]
	edit(9)
	w.call("put", note{"lost", "soon"})
	w.requireExact(d)
	require.NotEqual(t, kept, d.must(everything)[0])
	w.net.Kill()
	for _, node := range w.net.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		w.run(0, "restore "+filepath.Join(backup, "nodes", filepath.Base(node.Dir))+" "+node.Dir)
	}
	require.NoError(t, w.net.Start())
	w.run(0, "recover --key operator "+regexp.MustCompile(`--lose-after \d+`).FindString(w.run(0, "recover")))
	d.await(`SELECT (SELECT count(*) FROM notes.entries WHERE key = '"lost"') || ' ' || count(*) FROM notes.outcomes`, "0 "+kept[32:])
	require.Equal(t, []string{"0"}, d.must("SELECT slot::text FROM notes.positions WHERE feed = 'entries'"), "lost rows stayed until the log ran")
	d.await(everything, kept)
	w.requireExact(d)
	require.Empty(t, w.read(o, client.ReadOptions{}, "lost"))
}

func TestNoValueStopsTheFeedOrTheIndexer(t *testing.T) {
	w := newWorld(t)
	d, o := newDatabase(t), w.observe("")
	w.start("index --observer " + o.url + " --database " + d.url)
	odd := []string{"\"\xff\"", "\xff", "\x00", `"\ud800"`, `{"\u0000":1}`, "1e999999", "{", strings.Repeat("[", 9000) + strings.Repeat("]", 9000)}
	for _, data := range odd {
		require.True(t, w.call("keep", base64.StdEncoding.EncodeToString([]byte(data))).Committed())
	}
	require.True(t, w.call("list", 600_000).Committed())
	d.await("SELECT count(*)::text FROM notes.entries WHERE table_name = 'blobs'", fmt.Sprint(len(odd)))
	d.await("SELECT (length(raw_value) > 600000 AND value IS NULL)::text FROM notes.entries WHERE table_name = 'lists'", "true")
}

func TestObserversAndTheIndexerGoOnFromANamedCheckpoint(t *testing.T) {
	w := newWorld(t)
	d, old, o := newDatabase(t), newDatabase(t), w.observe("")
	w.start("index --observer " + o.url + " --database " + d.url)
	stopped := w.start("index --observer " + o.url + " --database " + old.url)
	before := w.call("put", note{"1", "before"}).Slot
	require.Eventually(t, func() bool { // the other two may have signed it
		roots, err := w.client.Roots(t.Context(), "notes", 0, before, 1)
		return err == nil && roots.Head >= before
	}, patience, tick)
	saver := w.net.Node("executor:notes:0")
	require.NoError(t, saver.Stop())
	w.call("put", note{"2", "between"})
	w.requireExact(d)
	w.requireExact(old)
	stopped.kill()
	// An earlier release could leave a bare cursor, which no observer rolls back for a takeback.
	old.must("UPDATE notes.positions SET cursor = (slot + 1)::text WHERE feed = 'outcomes' RETURNING cursor")
	w.run(0, "chain checkpoint --new-results "+saver.Dir)
	require.NoError(t, saver.Start())
	last := w.call("put", note{"1", "after"})
	d.await("SELECT (cursor ~ '(-[0-9a-f]+){5}$')::text FROM notes.positions WHERE feed = 'outcomes'", "true")
	w.requireExact(d)
	w.start("index --observer " + o.url + " --database " + old.url)
	old.await("SELECT (redone > 0)::text FROM notes.positions WHERE feed = 'outcomes'", "true")
	w.requireExact(old)
	require.Equal(t, "after", w.read(w.observe("--folder "+t.TempDir()), client.ReadOptions{AtLeast: last.Slot}, "1"))
	require.Contains(t, w.run(0, "replay "+last.ID.String()), `"before"} -> {"name":"1","text":"after"}`)
}
