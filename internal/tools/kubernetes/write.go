package kubernetes

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/process/layout"
)

// What Write puts in a network's folder.
const (
	Dir           = "kubernetes"
	SecretsFile   = "secrets.yaml"
	NetworkFile   = "network.yaml"
	FirstStartDir = "first-start"
)

// Written says what the manifests have.
type Written struct {
	Dir   string `json:"folder"`
	Nodes int    `json:"nodes"`
	// New are the nodes that have a file in FirstStartDir.
	New []string `json:"new"`
}

// Write makes the manifests of a network's folder, or makes them again from what it now has.
func Write(dir string, apps layout.Bundled) (*Written, error) {
	k, err := layout.ReadKubernetes(dir)
	if err != nil {
		return nil, err
	}
	network, err := layout.LoadNetwork(dir)
	if err != nil {
		return nil, err
	}
	nodes, err := findNodes(dir, k, network, apps)
	if err != nil {
		return nil, err
	}
	common := map[string][]byte{}
	for _, name := range commonFiles {
		if err := readInto(common, name, filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) { // a new network has no registry
			return nil, err
		}
	}

	c, committees := cluster{k}, map[string]int{}
	secrets, objects := []object{c.namespace()}, []object{c.configMap(commonName, commonLabels(), common)}
	for _, n := range nodes {
		committees[n.committee]++
		secrets = append(secrets, c.secret(n))
		objects = append(objects, c.configMap(n.name, n.labels(), n.public), c.service(n))
	}
	for _, committee := range slices.Sorted(maps.Keys(committees)) {
		objects = append(objects, c.budget(committee, committees[committee]))
	}
	for _, n := range nodes { // last, so that each pod finds its peers' names at once
		objects = append(objects, c.statefulSet(n, common))
	}
	w := &Written{Dir: filepath.Join(dir, Dir), Nodes: len(nodes), New: []string{}}
	if err := errors.Join(write(filepath.Join(w.Dir, SecretsFile), 0o600, secrets), write(filepath.Join(w.Dir, NetworkFile), 0o644, objects)); err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if err := w.moveMark(c, n); err != nil {
			return nil, err
		}
	}
	return w, nil
}

// moveMark turns a folder's mark of a new key into a file in FirstStartDir. Once the operator has used and deleted that file,
// nothing is left that could pass a lost disk for a new one.
func (w *Written) moveMark(c cluster, n *node) error {
	path := filepath.Join(w.Dir, FirstStartDir, n.name+".yaml")
	if _, err := os.Stat(path); !n.needsMark() || (err != nil && !layout.IsNew(n.dir)) {
		return nil
	}
	w.New = append(w.New, n.name)
	if err := write(path, 0o644, c.firstStart(n)); err != nil {
		return err
	}
	return layout.UnmarkNew(n.dir)
}

func write(path string, mode os.FileMode, objects []object) error {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	for _, o := range objects {
		if err := encoder.Encode(o); err != nil {
			return err
		}
	}
	if err := errors.Join(encoder.Close(), durable.MkdirAll(durable.OS, filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	return durable.WriteFile(path, text.Bytes(), mode)
}
