package kubernetes

import (
	"encoding/base64"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"harborline.example/harborline/internal/process/layout"
)

// object is a part of a manifest.
type object = map[string]any

const (
	folderPath, filesPath = "/node", "/files"
	commonName            = "harborline-genesis"
	// user is that of deploy/Dockerfile.
	user = 65532
	// stopSeconds covers the 15 s in which a node saves its work, and the 15 s in which it closes its files.
	stopSeconds = 60
)

// cluster makes the objects of one namespace.
type cluster struct{ *layout.Kubernetes }

func (c cluster) object(version, kind, name string, labels, fields object) object {
	fields["apiVersion"], fields["kind"] = version, kind
	fields["metadata"] = object{"name": name, "namespace": c.Namespace, "labels": labels}
	return fields
}

func commonLabels() object { return object{"app.kubernetes.io/name": "harborline"} }

func committeeLabels(committee string) object {
	labels := commonLabels()
	labels["harborline/committee"] = committee
	return labels
}

func (n *node) selector() object { return object{"harborline/node": n.name} }

func (n *node) labels() object {
	labels := committeeLabels(n.committee)
	labels["app.kubernetes.io/component"] = n.role.String()
	maps.Copy(labels, n.selector())
	return labels
}

func (c cluster) namespace() object {
	return object{"apiVersion": "v1", "kind": "Namespace", "metadata": object{"name": c.Namespace}}
}

var (
	plainKey = regexp.MustCompile(`^[A-Za-z0-9][-.A-Za-z0-9]*$`)
	notInKey = regexp.MustCompile(`[^-.A-Za-z0-9]`)
)

// keyOf names a file in a Secret or a ConfigMap, whose keys have few characters and no folders.
func keyOf(path string) string {
	if plainKey.MatchString(path) {
		return path
	}
	return "_" + notInKey.ReplaceAllStringFunc(path, func(s string) string { return fmt.Sprintf("_%x_", s) })
}

// configMap keeps text readable.
func (c cluster) configMap(name string, labels object, files map[string][]byte) object {
	text, binary := object{}, object{}
	for path, data := range files {
		if utf8.Valid(data) && !strings.ContainsRune(string(data), 0) {
			text[keyOf(path)] = string(data)
		} else {
			binary[keyOf(path)] = base64.StdEncoding.EncodeToString(data)
		}
	}
	fields := object{"data": text}
	if len(binary) > 0 {
		fields["binaryData"] = binary
	}
	return c.object("v1", "ConfigMap", name, labels, fields)
}

func (c cluster) secret(n *node) object {
	data := object{}
	for path, content := range n.secret {
		data[keyOf(path)] = base64.StdEncoding.EncodeToString(content)
	}
	return c.object("v1", "Secret", n.name, n.labels(), object{"data": data})
}

// service has an address that outlasts the pod, so no peer waits for a cached name to expire. Nodes link before they are ready.
func (c cluster) service(n *node) object {
	var ports []object
	for _, p := range n.ports {
		ports = append(ports, object{"name": p.name, "port": p.served, "targetPort": p.name})
	}
	return c.object("v1", "Service", n.name, n.labels(),
		object{"spec": object{"selector": n.selector(), "ports": ports, "publishNotReadyAddresses": true}})
}

// budget lets one of a committee's pods go at a time, and none while another is down. That leaves the rest of its slack for real faults.
func (c cluster) budget(committee string, pods int) object {
	labels := committeeLabels(committee)
	return c.object("policy/v1", "PodDisruptionBudget", committee, labels,
		object{"spec": object{"minAvailable": pods - 1, "selector": object{"matchLabels": labels}}})
}

// statefulSet replaces no pod by itself. Kubernetes would do that for every node at once, whatever the budgets say.
func (c cluster) statefulSet(n *node, common map[string][]byte) object {
	probe := func(path string, period, failures int) object {
		return object{"httpGet": object{"path": path, "port": "admin"}, "periodSeconds": period, "timeoutSeconds": 5, "failureThreshold": failures}
	}
	var ports []object
	for _, p := range n.ports {
		ports = append(ports, object{"name": p.name, "containerPort": p.listen})
	}
	pod := podOf(n, object{
		"args":  []string{"node", folderPath, "--files", filesPath},
		"ports": ports,
		// A limit on processor time would pause the node for tens of milliseconds at a time.
		"resources":    object{"requests": object{"cpu": n.resources.CPU, "memory": n.resources.Memory}, "limits": object{"memory": n.resources.Memory}},
		"volumeMounts": []object{{"name": "data", "mountPath": folderPath}, {"name": "files", "mountPath": filesPath, "readOnly": true}},
		// A node answers only once it has opened its data and has a seat. A restart would speed up neither, so it gets a day.
		"startupProbe":   probe("/healthz", 1, 24*3600),
		"livenessProbe":  probe("/healthz", 10, 6),
		"readinessProbe": probe("/readyz", 2, 2),
	})
	volumes := []object{{"name": "files", "projected": object{"defaultMode": 0o440, "sources": []object{
		{"configMap": source(commonName, common)}, {"configMap": source(n.name, n.public)}, {"secret": source(n.name, n.secret)},
	}}}}
	spec := object{
		"replicas": 1, "serviceName": n.name, "selector": object{"matchLabels": n.selector()}, "updateStrategy": object{"type": "OnDelete"},
		"template": object{"metadata": object{"labels": n.labels()}, "spec": pod},
	}
	if n.hasDisk() {
		spec["volumeClaimTemplates"] = []object{{"metadata": object{"name": "data", "labels": n.labels()}, "spec": c.claimSpec(n)}}
	} else {
		volumes = append(volumes, object{"name": "data", "emptyDir": object{}})
	}
	pod["volumes"], pod["terminationGracePeriodSeconds"] = volumes, stopSeconds
	spread := object{
		"topologyKey": "kubernetes.io/hostname", "maxSkew": 1, "whenUnsatisfiable": "DoNotSchedule", "nodeTaintsPolicy": "Honor",
		"labelSelector": object{"matchLabels": committeeLabels(n.committee)},
	}
	if n.machines > 1 { // with fewer, each takes one pod and the rest wait, so that an autoscaler adds machines
		spread["minDomains"] = n.machines
	}
	pod["topologySpreadConstraints"] = []object{spread}
	return c.object("apps/v1", "StatefulSet", n.name, n.labels(), object{"spec": spec})
}

// source lists the files only if some key is not its file's name. Without a list, a pod sees added files with no new template.
func source(name string, files map[string][]byte) object {
	var items []object
	renamed := false
	for _, path := range slices.Sorted(maps.Keys(files)) {
		items, renamed = append(items, object{"key": keyOf(path), "path": path}), renamed || keyOf(path) != path
	}
	if renamed {
		return object{"name": name, "items": items}
	}
	return object{"name": name}
}

// podOf meets Kubernetes' "restricted" standard.
func podOf(n *node, container object) object {
	container["name"], container["image"] = "node", n.image
	container["securityContext"] = object{"allowPrivilegeEscalation": false, "readOnlyRootFilesystem": true, "capabilities": object{"drop": []string{"ALL"}}}
	return object{
		"containers": []object{container}, "nodeSelector": object{"topology.kubernetes.io/zone": n.zone},
		"automountServiceAccountToken": false, "enableServiceLinks": false,
		"securityContext": object{
			"runAsNonRoot": true, "runAsUser": user, "runAsGroup": user, "seccompProfile": object{"type": "RuntimeDefault"},
			// Otherwise each start would walk the whole disk, and open a key that the node has made to its group.
			"fsGroup": user, "fsGroupChangePolicy": "OnRootMismatch",
		},
	}
}

func (c cluster) claimSpec(n *node) object {
	spec := object{"accessModes": []string{"ReadWriteOnce"}, "resources": object{"requests": object{"storage": n.resources.Disk}}}
	if c.StorageClass != "" {
		spec["storageClassName"] = c.StorageClass
	}
	return spec
}

// firstStart makes the volume that a node's StatefulSet will find, and marks it as new. The Job has no fixed name, so that
// "kubectl apply" and the tools that repeat it refuse the file: a later, empty volume must not be marked.
func (c cluster) firstStart(n *node) []object {
	claim := fmt.Sprintf("data-%s-0", n.name)
	pod := podOf(n, object{"args": []string{"mark-new", folderPath}, "volumeMounts": []object{{"name": "data", "mountPath": folderPath}}})
	pod["restartPolicy"], pod["volumes"] = "OnFailure", []object{{"name": "data", "persistentVolumeClaim": object{"claimName": claim}}}
	job := c.object("batch/v1", "Job", "", nil, object{"spec": object{"template": object{"spec": pod}}})
	job["metadata"] = object{"generateName": n.name + "-", "namespace": c.Namespace, "labels": n.labels()}
	return []object{c.object("v1", "PersistentVolumeClaim", claim, n.labels(), object{"spec": c.claimSpec(n)}), job}
}
