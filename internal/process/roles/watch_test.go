package roles

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(filepath.Join("..", "..", "..", path))
	require.NoError(t, err)
	return string(text)
}

func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// optionalSettings turn on all that has metrics of its own.
func optionalSettings(t *testing.T, dir string, role wire.Role) string {
	if role == wire.RoleExecutor {
		return ""
	} else if role != wire.RoleGateway {
		return fmt.Sprintf("[archive]\nfolder = %q\n", t.TempDir())
	}
	server := httptest.NewTLSServer(nil) // for its certificate
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "api.pem"), both, 0o600))
	return "[clients]\ntls_certificate = 'api.pem'\ntls_key = 'api.pem'\n"
}

// metricNames runs a node of each role in turn. A scrape would miss the metrics whose labels have no value yet.
func metricNames(t *testing.T) map[string]bool {
	// The nodes never meet. What they dial is a port that this test holds.
	held, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer held.Close()
	genesis := wire.Genesis{Version: wire.GenesisVersion, Name: "test", Params: wire.DefaultParams()}
	data, err := apps.Genesis("payments", nil, nil, 0)
	require.NoError(t, err)
	dirs, members := map[wire.Role]string{}, map[wire.Role][]wire.Member{}
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway, wire.RoleExecutor} {
		dirs[role] = t.TempDir()
		member, err := layout.CreateNode(dirs[role], layout.NewNode{Address: held.Addr().String(), ChainGenesis: data})
		require.NoError(t, err)
		members[role] = []wire.Member{member}
	}
	genesis.Sequencers, genesis.Storage = members[wire.RoleSequencer], members[wire.RoleStorage]
	genesis.Gateways = []wire.Gateway{{Member: members[wire.RoleGateway][0], URL: "http://" + held.Addr().String()}}
	genesis.Chains = []wire.Chain{{
		Name: "pay", App: "payments", AppVersion: 1, Genesis: wire.ChainGenesisDigest(data),
		Executors: members[wire.RoleExecutor],
	}}
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)

	names := map[string]bool{}
	for role, dir := range dirs {
		port := localnettest.Ports(t)
		admin := fmt.Sprint("127.0.0.1:", port+1)
		settings := fmt.Sprintf("listen = '127.0.0.1:%d'\nadmin = %q\napi = '127.0.0.1:%d'\n%s",
			port, admin, port+2, optionalSettings(t, dir, role))
		require.NoError(t, os.WriteFile(layout.SettingsPath(dir), []byte(settings), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, layout.GenesisFile), encoded, 0o600))
		for _, name := range describeNode(t, role, dir, admin) {
			names[name] = true
		}
	}
	return names
}

func describeNode(t *testing.T, role wire.Role, dir, admin string) []string {
	ctx, stop := context.WithCancel(t.Context())
	registry, ended := prometheus.NewRegistry(), make(chan error, 1)
	go func() { ended <- daemon.Run(ctx, dir, slog.New(slog.DiscardHandler), registry, All) }()
	require.Eventually(t, func() bool {
		// An executor has some of its metrics only once it has read its disk.
		if role == wire.RoleExecutor && !slices.Contains(described(registry), "harborline_executor_open_legs") {
			return len(ended) > 0
		}
		conn, err := net.Dial("tcp", admin)
		return len(ended) > 0 || (err == nil && conn.Close() == nil)
	}, time.Minute, 10*time.Millisecond)
	stop()
	require.NoError(t, <-ended)
	return described(registry)
}

func described(registry *prometheus.Registry) (names []string) {
	descriptions := make(chan *prometheus.Desc, 4096)
	registry.Describe(descriptions)
	close(descriptions)
	for d := range descriptions {
		names = append(names, matches(`fqName: "(\w+)"`, d.String())...)
	}
	return names
}

func TestEveryMetricThatIsNamedExists(t *testing.T) {
	names := metricNames(t)
	check := func(path, prefix string, named []string) {
		require.NotEmpty(t, named, path)
		for _, name := range named {
			require.True(t, names[prefix+strings.TrimSuffix(name, "_bucket")], "%s names %s", path, name)
		}
	}
	for _, path := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/operate/runbooks.md"} {
		check(path, "", matches(`\b((?:harborline|process)_\w+)`, readFile(t, path)))
	}
	lastColumn := strings.Join(matches(`(?m)\|([^|\n]*)\|$`, readFile(t, "docs/reference/limits.md")), "")
	check("docs/reference/limits.md", "harborline_", matches("`(\\w+)`", lastColumn))
	check("status --nodes", "harborline_", matches(`m\["(\w+)"\]`, readFile(t, "internal/tools/cli/monitor.go")))
}

func TestEveryAlertHasARunbookAndATest(t *testing.T) {
	rules := readFile(t, "deploy/alerts.yml")
	alerts := matches(`alert: (\w+)`, rules)
	require.Equal(t, alerts, matches(`(?m)^## (\w+)`, readFile(t, "docs/operate/runbooks.md")))
	tested := matches(`alertname="(\w+)",alertstate="firing"`, readFile(t, "deploy/alerts_test.yml"))
	slices.Sort(tested)
	require.ElementsMatch(t, alerts, slices.Compact(tested))
	require.Equal(t, strings.Fields(strings.ToLower(strings.Join(alerts, " "))), matches(`runbooks.md#(\w+)`, rules))
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this needs Prometheus's promtool, which is not installed")
	}
	for _, args := range [][]string{
		{"check", "config", "../../../deploy/prometheus.yml"}, {"test", "rules", "../../../deploy/alerts_test.yml"},
	} {
		readFile(t, "deploy/alerts.yml") // so that a change of the rules runs this again
		output, err := exec.Command("promtool", args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
