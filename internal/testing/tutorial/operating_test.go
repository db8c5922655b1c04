package tutorial

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/testing/bench/proc"
)

// The guide's own commands are run untouched. Between its sections the test sends traffic, and checks that what the
// guide says has happened did.
func TestTheOperatorsGuideWorksAsWritten(t *testing.T) {
	t.Parallel()
	page, r := readPage(t, "operate/operating.md", "openssl", "curl"), newReader(t)
	followUpTo := func(heading string) {
		at := strings.Index(page, "\n## "+heading+"\n")
		require.Positive(t, at, heading)
		r.follow(page[:at], "")
		page = page[at:]
	}
	r.run(
		`cd "$ROOT"; CGO_ENABLED=0 go build -o "$SHELF/bin/" ./cmd/harborline; cd "$OLDPWD"
		export PATH=$SHELF/bin:$PATH`)

	followUpTo("Watch it")
	traffic := r.startTraffic()
	// The new nodes are to have archived history to catch up on.
	r.awaitMetric("net/nodes/sequencer-0", "harborline_archive_moved_segments_total")
	packing := []string{"net/nodes/storage-0", "net/nodes/storage-2", "net/nodes/storage-3"}
	for _, node := range packing {
		r.awaitMetric(node, "harborline_storage_released_batches_total")
	}
	followUpTo("Replace nodes")
	r.requireQuietLogs()

	before := traffic.committed.Load()
	followUpTo("Rebuild an executor")
	r.awaitMetric("sequencer-new", "harborline_sequencer_signing")
	r.awaitMetric("storage-new", "harborline_packs_repaired_total")
	r.awaitMetric("storage-new", "harborline_storage_receipts_total")
	require.NoError(t, traffic.stop())
	require.Greater(t, traffic.committed.Load(), before)
	t.Logf("%d bundles committed, and none failed", traffic.committed.Load())

	readFromPacks := func() (sections float64) {
		for _, node := range append(packing, "storage-new") {
			sections += r.metric(node, "harborline_packs_read_sections_total")
		}
		return sections
	}
	readBefore := readFromPacks()
	followUpTo("Audit")
	require.Greater(t, readFromPacks(), readBefore, "the rebuild reads the oldest batches from packs")
	require.Zero(t, r.metric("points-0", "harborline_executor_snapshots_total"))
	traffic.requireArrived(t)
	r.follow(page, "")

	// The host starts again, with the folders of the replaced nodes still in it.
	r.terminals["net"]()
	r.start("harborline start net --host $HOST")
	r.run("until harborline status | grep healthy; do sleep 1; done")
	traffic.requireArrived(t)
}

func (r *reader) metric(node, name string) float64 {
	settings, err := layout.ReadSettings(filepath.Join(r.folder, node))
	require.NoError(r.t, err)
	value, err := proc.Gauge(r.t.Context(), "http://"+settings.Admin, name)
	require.NoError(r.t, err)
	return value
}

func (r *reader) awaitMetric(node, name string) {
	for began := time.Now(); r.metric(node, name) == 0; time.Sleep(100 * time.Millisecond) {
		require.Less(r.t, time.Since(began), patience, "%s of %s stays 0", name, node)
	}
}

func (r *reader) requireQuietLogs() {
	logs, _ := filepath.Glob(filepath.Join(r.folder, "net", "nodes", "*", "node.log"))
	require.NotEmpty(r.t, logs)
	for _, path := range logs {
		log, err := os.ReadFile(path)
		require.NoError(r.t, err)
		for line := range strings.Lines(string(log)) {
			// The disk is this machine's, and may well be filling up.
			require.Regexp(r.t, `level=INFO|the disk is filling up`, line, path)
		}
		require.Less(r.t, strings.Count(string(log), "\n"), 10, "%s", log)
	}
}

const senders, memoBytes = 8, 1000

// traffic is bundles that each pay one account 1 on both chains.
type traffic struct {
	client    *client.Client
	payee     client.PublicKey
	committed atomic.Int64
	stop      func() error // returns what went wrong
}

func (r *reader) startTraffic() *traffic {
	r.run(`harborline keys export treasury; echo "$HARBORLINE_API_KEY"; cat "$HARBORLINE_CA"`)
	printed := strings.SplitN(r.output, "\n", 3)
	var seed sig.Seed
	require.NoError(r.t, seed.UnmarshalText([]byte(printed[0])))
	options := client.Options{APIKey: printed[1], TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	require.True(r.t, options.TLS.RootCAs.AppendCertsFromPEM([]byte(printed[2])))
	c, err := client.Open(filepath.Join(r.folder, "net", layout.GenesisFile), options)
	require.NoError(r.t, err)

	tr, key := &traffic{client: c, payee: client.GenerateKey().Public()}, sig.NewKey(seed)
	ctx, cancel := context.WithCancel(r.t.Context())
	var sending sync.WaitGroup
	errs := make([]error, senders)
	for i := range errs {
		sending.Go(func() {
			for errs[i] == nil && ctx.Err() == nil {
				errs[i] = tr.pay(r.t.Context(), key)
			}
		})
	}
	tr.stop = func() error {
		cancel()
		sending.Wait()
		return errors.Join(errs...)
	}
	r.t.Cleanup(func() { _, _ = tr.stop(), c.Close() })
	return tr
}

var chains = []string{"payments", "points"}

func (tr *traffic) pay(ctx context.Context, key *client.Key) error {
	var draft client.Draft
	for _, chain := range chains {
		draft.Legs = append(draft.Legs, client.Leg{
			Chain: chain, Method: bank.CallTransfer, Args: bank.Payment{To: tr.payee, Amount: 1},
			Memo: make([]byte, memoBytes),
		})
	}
	s, err := client.Build(tr.client.Network(), draft, key)
	if err != nil {
		return err
	}
	outcome, err := tr.client.Submit(ctx, s)
	if err != nil {
		return err
	} else if !outcome.Committed() {
		return fmt.Errorf("a bundle aborted: %v", outcome.Reason)
	}
	tr.committed.Add(1)
	return nil
}

func (tr *traffic) requireArrived(t *testing.T) {
	for _, chain := range chains {
		read, err := tr.client.Read(t.Context(), client.ReadOptions{},
			client.Query{Chain: chain, Name: bank.QueryBalance, Args: bank.Holder{Account: tr.payee}})
		require.NoError(t, err)
		require.JSONEq(t, fmt.Sprintf(`{"balance": %d}`, tr.committed.Load()), string(read.Readings[0].Result), chain)
	}
}
