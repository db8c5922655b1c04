package layout

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/tomlfile"
)

// KubernetesFile keeps a topology's table [kubernetes] in the network's folder.
const KubernetesFile = "kubernetes.toml"

// Kubernetes says how a network runs in a cluster, where each node has a Service of its own in place of a host.
type Kubernetes struct {
	Namespace string `toml:"namespace"`
	Image     string `toml:"image"`
	// Images has, by chain, those of executors that run another program.
	Images map[string]string `toml:"images,omitempty"`
	// StorageClass, if set, replaces the cluster's default.
	StorageClass string    `toml:"storage_class,omitempty"`
	Sequencer    Resources `toml:"sequencer,omitempty"`
	Storage      Resources `toml:"storage,omitempty"`
	Executor     Resources `toml:"executor,omitempty"`
	Gateway      Resources `toml:"gateway,omitempty"`
}

// Resources are what each node of a role gets, in Kubernetes' notation. An empty one stands for the default.
type Resources struct {
	CPU    string `toml:"cpu,omitempty"`
	Memory string `toml:"memory,omitempty"`
	Disk   string `toml:"disk,omitempty"`
}

// maxServiceName leaves room for what Kubernetes appends to a StatefulSet's name in its labels.
const maxServiceName = 52

var (
	dnsLabel    = regexp.MustCompile(`^[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?$`)
	serviceName = regexp.MustCompile(fmt.Sprintf(`^[a-z]([-a-z0-9]{0,%d}[a-z0-9])?$`, maxServiceName-2))
	labelValue  = regexp.MustCompile(`^[A-Za-z0-9]([-A-Za-z0-9_.]*[A-Za-z0-9])?$`)
	cores       = regexp.MustCompile(`^([0-9]+(\.[0-9]{1,3})?|[0-9]+m)$`)
	byteCount   = regexp.MustCompile(`^[1-9][0-9]*(\.[0-9]+)?[MGTP]i?$`)
	imageName   = regexp.MustCompile(`^\S+$`)
)

// ReadKubernetes reads and checks the KubernetesFile in a network's folder.
func ReadKubernetes(dir string) (*Kubernetes, error) {
	k, path := new(Kubernetes), filepath.Join(dir, KubernetesFile)
	if !has(dir, KubernetesFile) {
		return nil, fmt.Errorf("%s has no %s: name a folder that init made from a topology with the table [kubernetes]", dir, KubernetesFile)
	} else if err := tomlfile.Read(path, k); err != nil {
		return nil, err
	} else if err := k.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

func (k *Kubernetes) write(dir string) error {
	text, err := toml.Marshal(k)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, KubernetesFile), text, 0o644)
}

func (k *Kubernetes) check() error {
	switch {
	case !dnsLabel.MatchString(k.Namespace):
		return errors.New("namespace: give up to 63 lower-case letters, digits or inner hyphens")
	case !imageName.MatchString(k.Image):
		return errors.New(`image: name the one that deploy/Dockerfile builds, as in "registry.example.com/harborline:0.7.0"`)
	case k.StorageClass != "" && slices.ContainsFunc(strings.Split(k.StorageClass, "."), func(s string) bool { return !dnsLabel.MatchString(s) }):
		return errors.New(`storage_class: give a name that "kubectl get storageclass" lists`)
	case k.Gateway.Disk != "":
		return errors.New("gateway.disk: a gateway stores nothing: remove it")
	}
	for chain, image := range k.Images {
		if !imageName.MatchString(image) {
			return fmt.Errorf("images.%s: %q is not an image's name", chain, image)
		}
	}
	return errors.Join(k.Sequencer.check("sequencer"), k.Storage.check("storage"), k.Executor.check("executor"), k.Gateway.check("gateway"))
}

func (r Resources) check(role string) error {
	switch {
	case r.CPU != "" && !cores.MatchString(r.CPU):
		return fmt.Errorf(`%s.cpu: give cores, as in "2" or "500m"`, role)
	case r.Memory != "" && !byteCount.MatchString(r.Memory):
		return fmt.Errorf(`%s.memory: give a size, as in "512Mi" or "4Gi"`, role)
	case r.Disk != "" && !byteCount.MatchString(r.Disk):
		return fmt.Errorf(`%s.disk: give a size, as in "200Gi" or "1Ti"`, role)
	}
	return nil
}

// ImageFor returns that of a chain's executors.
func (k *Kubernetes) ImageFor(chain, app string, apps Bundled) (string, error) {
	if image, own := k.Images[chain]; own {
		return image, nil
	} else if _, err := apps.Named(app); err != nil {
		return "", fmt.Errorf("images: the chain %s runs %s, which needs a program of its own: add %[1]s = \"IMAGE\"", chain, app)
	}
	return k.Image, nil
}

func (t *Topology) checkImages(apps Bundled) error {
	if t.Kubernetes == nil {
		return nil
	}
	for name := range t.Kubernetes.Images {
		if t.chainID(name) == 0 {
			return fmt.Errorf("images: %q is not a chain of this network: name only those", name)
		}
	}
	for _, chain := range t.Chains {
		if _, err := t.Kubernetes.ImageFor(chain.Name, chain.App, apps); err != nil {
			return err
		}
	}
	return nil
}

// host resolves in any cluster, whatever its domain.
func (k *Kubernetes) host(service string) string { return service + "." + k.Namespace + ".svc" }

// ServiceAt returns the Service and the port in a member's address. The name is empty if the member runs elsewhere.
func (k *Kubernetes) ServiceAt(address string) (name string, port int, _ error) {
	host, port, _ := splitAddress(address)
	name, inside := strings.CutSuffix(host, k.host(""))
	if !inside {
		return "", 0, nil
	} else if !serviceName.MatchString(name) {
		return "", 0, fmt.Errorf("%s cannot name a Service: give a lower-case letter, and then up to %d more, or digits or inner hyphens", name, maxServiceName-1)
	}
	return name, port, nil
}

// spreadInCluster deals the nodes to the zones as spread does. It then makes each node's Service a host of its zone.
func (t *Topology) spreadInCluster() error {
	if err := t.Kubernetes.check(); err != nil {
		return fmt.Errorf("[kubernetes] %w", err)
	} else if len(t.Zones) == 0 {
		return errors.New("[kubernetes] needs a [[zone]] table for each zone of the cluster, with only its name")
	}
	lists := map[*[]string]string{&t.Gateways: "gateway", &t.Sequencers: "sequencer", &t.Storage: "storage"}
	for i, group := range t.Shared {
		lists[&t.Shared[i].Executors] = sharedPrefix + group.Name
	}
	for i, chain := range t.Chains {
		lists[&t.Chains[i].Executors] = "executor-" + chain.Name
	}
	for list := range lists {
		if *list != nil {
			return errors.New("[kubernetes] chooses the hosts: remove each list of them, and give the numbers of nodes under [counts]")
		}
	}
	zoneAt := map[string]*Zone{}
	for i := range t.Zones {
		zone, standIn := &t.Zones[i], fmt.Sprint("zone-", i)
		if zone.Hosts != nil {
			return fmt.Errorf("zone %q: hosts: [kubernetes] chooses them: remove the list", zone.Name)
		} else if !labelValue.MatchString(zone.Name) {
			return fmt.Errorf("zone %q: name: give the value of its machines' label topology.kubernetes.io/zone", zone.Name)
		}
		zone.Hosts, zoneAt[standIn] = []string{standIn}, zone
	}
	if err := t.spread(); err != nil {
		return err
	}
	for list, prefix := range lists {
		for i, standIn := range *list {
			(*list)[i] = t.Kubernetes.host(fmt.Sprint(shorten(prefix, maxServiceName-len("-255")), "-", i))
			zoneAt[standIn].Hosts = append(zoneAt[standIn].Hosts, (*list)[i])
		}
	}
	t.RemoteMetrics = true // probes come from outside the pod
	return nil
}

// shorten keeps long names apart by a digest.
func shorten(name string, most int) string {
	if len(name) <= most {
		return name
	}
	digest := sig.DigestBytes("harborline/service-name/1", []byte(name))
	return fmt.Sprintf("%s-%x", name[:most-9], digest[:4])
}
