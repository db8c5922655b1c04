package kubernetes_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/kubernetes"
)

var longName = strings.Repeat("x", 62)

// topology has a chain with a program of its own, two on shared executors, and two whose names are too long for a Service.
var topology = `name = "test"
counts = { sequencers = 4, storage = 4, gateways = 2 }
zone = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
shared = [{ name = "tail" }]
chain = [
	{ name = "own", app = "tickets", app_version = 1, genesis = "data" },
	{ name = "one", app = "payments", genesis = "data", shared = "tail" },
	{ name = "two", app = "payments", genesis = "data", shared = "tail" },
	{ name = "` + longName + `a", app = "payments", genesis = "data" },
	{ name = "` + longName + `b", app = "payments", genesis = "data" },
]
[kubernetes]
namespace = "harbor"
image = "harborline:1"
images = { own = "tickets:1" }
storage = { disk = "1Ti" }
`

func create(t *testing.T, text string) (string, error) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "data"), []byte("\xff\x00binary"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "net.toml"), []byte(text), 0o600))
	read, err := layout.ReadTopology(filepath.Join(dir, "net.toml"), apps.Catalog{})
	if err == nil {
		_, err = layout.Create(filepath.Join(dir, "net"), read)
	}
	return filepath.Join(dir, "net"), err
}

// manifests returns a file's objects by kind and name.
func manifests(t *testing.T, net, file string) map[string]map[string]any {
	text, err := os.ReadFile(filepath.Join(net, kubernetes.Dir, file))
	require.NoError(t, err)
	all := map[string]map[string]any{}
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var o map[string]any
		err := decoder.Decode(&o)
		if errors.Is(err, io.EOF) {
			return all
		}
		require.NoError(t, err)
		name := fmt.Sprint(o["kind"], "/", at(o, "metadata", "name"))
		require.NotContains(t, all, name)
		all[name] = o
	}
}

func at(o any, path ...any) any {
	for _, step := range path {
		if index, ok := step.(int); ok {
			o = o.([]any)[index]
		} else {
			o = o.(map[string]any)[step.(string)]
		}
	}
	return o
}

func TestEachProcessGetsItsOwnFilesZoneAndImage(t *testing.T) {
	net, err := create(t, topology)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(net, "nodes", "storage-1", "s3 key"), []byte("id:secret"), 0o600))
	written, err := kubernetes.Write(net, apps.Catalog{})
	require.NoError(t, err)
	require.Equal(t, 4+4+2+4*3, written.Nodes)

	all, secrets := manifests(t, net, kubernetes.NetworkFile), manifests(t, net, kubernetes.SecretsFile)
	pod := func(name string) any { return at(all["StatefulSet/"+name], "spec", "template", "spec") }
	zones := map[any]bool{}
	for i := range 4 {
		zones[at(pod(fmt.Sprint("sequencer-", i)), "nodeSelector", "topology.kubernetes.io/zone")] = true
	}
	require.Len(t, zones, 4)
	require.Equal(t, "tickets:1", at(pod("executor-own-0"), "containers", 0, "image"))
	require.Equal(t, "harborline:1", at(pod("shared-tail-0"), "containers", 0, "image"))
	require.Equal(t, "1Ti", at(all["StatefulSet/storage-0"], "spec", "volumeClaimTemplates", 0, "spec", "resources", "requests", "storage"))
	for name := range all {
		require.LessOrEqual(t, len(filepath.Base(name)), 52)
	}

	require.Equal(t, 2, at(all["PodDisruptionBudget/chain-2"], "spec", "minAvailable"))
	require.NotContains(t, all, "PodDisruptionBudget/chain-3", "a pod under two budgets can never be evicted")
	item := at(pod("shared-tail-0"), "volumes", 0, "projected", "sources", 1, "configMap", "items", 2)
	require.Equal(t, "seats/two/chain-genesis", at(item, "path"))
	require.Equal(t, "/wBiaW5hcnk=", at(all["ConfigMap/shared-tail-0"], "binaryData", at(item, "key")))

	require.Len(t, at(secrets["Secret/storage-1"], "data"), 2)
	require.Len(t, at(all["ConfigMap/storage-1"], "data"), 1, "only its settings are public")
}

func TestAFirstStartThatWasDeletedNeverComesBack(t *testing.T) {
	net, err := create(t, topology)
	require.NoError(t, err)
	for range 2 {
		written, err := kubernetes.Write(net, apps.Catalog{})
		require.NoError(t, err)
		require.Len(t, written.New, 8)
	}
	require.False(t, layout.IsNew(filepath.Join(net, "nodes", "sequencer-0")))
	require.NoError(t, os.RemoveAll(filepath.Join(net, kubernetes.Dir, kubernetes.FirstStartDir)))
	written, err := kubernetes.Write(net, apps.Catalog{})
	require.NoError(t, err)
	require.Empty(t, written.New)
	require.NoDirExists(t, filepath.Join(net, kubernetes.Dir, kubernetes.FirstStartDir))
}

func TestAWrongTopologyIsExplained(t *testing.T) {
	for want, change := range map[string][2]string{
		"namespace: give":             {`"harbor"`, `"Harbor"`},
		"image: name":                 {`"harborline:1"`, `""`},
		"needs a program of its own":  {`own = "tickets:1"`, ``},
		`"other" is not a chain`:      {`own = "tickets:1"`, `own = "a", other = "b"`},
		"storage.disk: give a size":   {`"1Ti"`, `"1TB"`},
		"a gateway stores nothing":    {`storage = { disk`, `gateway = { disk`},
		"chooses the hosts":           {`counts = { sequencers = 4,`, `sequencers = ["a"]` + "\ncounts = {"},
		"chooses them":                {`name = "a"`, `name = "a", hosts = ["h"]`},
		"topology.kubernetes.io/zone": {`name = "a"`, `name = "a-"`},
		"an earlier zone has it":      {`name = "a"`, `name = "b"`},
		"needs a [[zone]] table":      {`zone = [`, `# [`},
		"storage_class: give a name":  {`[kubernetes]`, "[kubernetes]\nstorage_class = \"Fast SSD\""},
	} {
		_, err := create(t, strings.Replace(topology, change[0], change[1], 1))
		require.ErrorContains(t, err, want)
	}
}

func TestSettingsThatCannotWorkInAPodAreExplained(t *testing.T) {
	const reachable = "listen = '0.0.0.0:7400'\nadmin = '0.0.0.0:7401'\n"
	const bucket = reachable + "zone = 'a'\n[archive]\nendpoint = 'https://s3.example.com'\nbucket = 'b'\n"
	for want, settings := range map[string]string{
		"zone: name":          reachable,
		`give "0.0.0.0:7401"`: "zone = 'a'\nlisten = ':7400'\nadmin = '127.0.0.1:7401'\n",
		"use a bucket":        reachable + "zone = 'a'\n[archive]\nfolder = '/mnt'\n",
		"copy /etc/s3.key":    bucket + "credentials = '/etc/s3.key'\n",
		"at most 1 MiB":       reachable + "zone = 'a'\n#" + strings.Repeat(" ", 1<<20),
	} {
		net, err := create(t, topology)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layout.SettingsPath(filepath.Join(net, "nodes", "storage-0")), []byte(settings), 0o600))
		_, err = kubernetes.Write(net, apps.Catalog{})
		require.ErrorContains(t, err, want)
		require.True(t, layout.IsNew(filepath.Join(net, "nodes", "sequencer-0")))
	}
}

// The scheduler spreads pods only over the machines that exist, and an autoscaler adds one only for a pod that fits on none.
func TestNoMachineMayGetMoreOfACommitteeThanMayBeAbsent(t *testing.T) {
	for zones, want := range map[string]map[string]any{
		`{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }`: {"sequencer-0": nil, "executor-own-0": nil, "gateway-0": nil},
		`{ name = "a" }`: {"sequencer-0": 4, "storage-0": 4, "executor-own-0": 3, "shared-tail-0": 3, "gateway-0": 2},
	} {
		net, err := create(t, regexp.MustCompile(`zone = .*`).ReplaceAllString(topology, "zone = ["+zones+"]"))
		require.NoError(t, err)
		_, err = kubernetes.Write(net, apps.Catalog{})
		require.NoError(t, err)
		all := manifests(t, net, kubernetes.NetworkFile)
		for name, machines := range want {
			spread := at(all["StatefulSet/"+name], "spec", "template", "spec", "topologySpreadConstraints", 0)
			require.Equal(t, machines, at(spread, "minDomains"), name)
		}
	}
}
