package tutorial

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// patience is for one block, which may have to download and build every dependency.
const patience = 5 * time.Minute

var (
	fenced    = regexp.MustCompile("(?ms)^([^\n]*)\n\n```([a-z]+) ?([a-z]*) ?([a-z]*)\n(.*?)^```")
	saysReady = regexp.MustCompile(`(is|are) ready|Listening on`)
	root, _   = filepath.Abs("../../..")
	fileName  = regexp.MustCompile("`([^`]+)`:$")
)

// readPage returns a page of the docs, or skips the test if this machine lacks a tool that the page needs.
func readPage(t *testing.T, name string, tools ...string) string {
	if testing.Short() {
		t.Skipf("%s builds Harborline and runs a network, which -short leaves out", name)
	}
	for _, tool := range append(tools, "bash") {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s needs %s, which is not installed", name, tool)
		}
	}
	page, err := os.ReadFile(filepath.Join(root, "docs", name))
	require.NoError(t, err)
	dependOnSources(t)
	return string(page)
}

// dependOnSources looks at each file, since go test reuses a result until a file that the test looked at changes.
func dependOnSources(t *testing.T) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // other tests make and remove files meanwhile
		}
		if name := entry.Name(); path != root && entry.IsDir() && (name[0] == '.' || name == "node_modules") {
			return fs.SkipDir
		}
		_, _ = os.Stat(path)
		return nil
	}))
}

// reader has an empty folder, and a shelf for what is not part of the tutorial.
type reader struct {
	t             *testing.T
	folder, shelf string
	env           []string
	output        string
	terminals     map[string]func() // by name, the Ctrl-C of what runs in each
}

func newReader(t *testing.T) *reader {
	r := &reader{t: t, folder: t.TempDir(), shelf: t.TempDir(), terminals: map[string]func(){}}
	r.env = []string{"ROOT=" + root, "SHELF=" + r.shelf, fmt.Sprint("HARBORLINE_PORT=", localnettest.Ports(t))}
	r.env = append(r.env, "npm_config_audit=false", "npm_config_prefer_offline=true") // so it asks no registry for what it has
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "HARBORLINE_") && !strings.HasPrefix(variable, "GIT_") {
			r.env = append(r.env, variable)
		}
	}
	return r
}

// elsewhere is another reader, who starts with what this one has exported.
func (r *reader) elsewhere() *reader {
	other := newReader(r.t)
	other.run(fmt.Sprintf("eval \"$(grep -E ' (ARCHIVE|REPOSITORY)=' %q)\"",
		filepath.Join(r.shelf, "exported")))
	return other
}

func (r *reader) follow(page, way string) {
	blocks := 0
	for rest := page; ; blocks++ {
		at := fenced.FindStringSubmatchIndex(rest)
		if at == nil {
			break
		}
		part := func(i int) string { return rest[at[2*i]:at[2*i+1]] }
		switch before, language, mode, terminal, body := part(1), part(2), part(3), part(4), part(5); {
		case language == "text":
			require.Regexp(r.t, "(?s)"+strings.ReplaceAll(regexp.QuoteMeta(body), "…", ".*"), r.output)
		case language != "sh":
			name := fileName.FindStringSubmatch(before)
			require.NotNil(r.t, name, "no file is named in %q", before)
			require.NoError(r.t, os.WriteFile(filepath.Join(r.folder, name[1]), []byte(body), 0o644))
		case mode == "background":
			r.terminals[terminal] = r.start(body)
		case mode == "unready":
			r.terminals[terminal] = r.startUntil(body, regexp.MustCompile("Not ready yet"))
		case mode == "stop":
			r.terminals[terminal]()
			r.run(body)
		case mode == "" || mode == way:
			r.run(body)
		case mode == "grpcurl":
			if _, err := exec.LookPath(mode); err == nil {
				r.run(body)
			} else {
				r.t.Log("grpcurl is not installed, so its example is left out")
			}
		default:
			require.Contains(r.t, []string{"archive", "clone", "server"}, mode)
		}
		rest = rest[at[1]:]
	}
	require.Equal(r.t, strings.Count(page, "```")/2, blocks, "a block was not understood")
}

// shell is a terminal with all that earlier blocks exported. Ending its context is a Ctrl-C.
func (r *reader) shell(ctx context.Context, script string) *exec.Cmd {
	const exported = `"$SHELF/exported"`
	cmd := exec.CommandContext(ctx, "bash", "-e", "-o", "pipefail", "-c", "touch "+exported+"; . "+exported+"\n"+script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = r.folder, r.env, time.Minute
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	return cmd
}

func (r *reader) run(script string) {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	began := time.Now()
	output, err := r.shell(ctx, script+"\n"+`export -p > "$SHELF/exported"`).CombinedOutput()
	r.output = string(output)
	require.NoError(r.t, err, "%s\n%s", script, output)
	r.t.Logf("%5.1f s  %.70q", time.Since(began).Seconds(), script)
}

// start returns once the command says that it is ready.
func (r *reader) start(command string) (stop func()) { return r.startUntil(command, saysReady) }

func (r *reader) startUntil(command string, says *regexp.Regexp) (stop func()) {
	log, err := os.CreateTemp(r.shelf, "terminal")
	require.NoError(r.t, err)
	defer log.Close()
	ctx, interrupt := context.WithCancel(context.Background())
	cmd, ended, began := r.shell(ctx, "exec "+command), make(chan struct{}), time.Now()
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(r.t, cmd.Start())
	go func() {
		_ = cmd.Wait() // its state is checked below
		close(ended)
	}()
	stop = func() {
		interrupt()
		<-ended
		output, _ := os.ReadFile(log.Name())
		require.True(r.t, cmd.ProcessState.Success(), "%s did not stop cleanly\n%s", command, output)
	}
	r.t.Cleanup(stop)
	for output := []byte(nil); !says.Match(output); r.output = string(output) {
		select {
		case <-ended:
			output, _ = os.ReadFile(log.Name())
			require.FailNow(r.t, "it ended", "%s\n%s", command, output)
		case <-time.After(50 * time.Millisecond):
			output, _ = os.ReadFile(log.Name())
			require.Less(r.t, time.Since(began), patience, "%s\n%s", command, output)
		}
	}
	r.t.Logf("%5.1f s  %.70q", time.Since(began).Seconds(), command)
	return stop
}
