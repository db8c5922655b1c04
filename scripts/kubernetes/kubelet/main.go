// Command kubelet stands in for the kubelets and the volumes of a cluster, for scripts/kubernetes/run. It works in the current folder,
// and reaches the API through "kubectl proxy". The machines of a zone are dead while the file down/ZONE exists.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"
)

type object = map[string]any

type metadata struct {
	Name, Namespace, UID       string
	Labels, Annotations        map[string]string
	DeletionGracePeriodSeconds *int
}

type claim struct {
	Metadata metadata
	Spec     struct {
		VolumeName, StorageClassName string
		AccessModes                  []string
		Resources                    struct{ Requests object }
	}
}

type service struct {
	Metadata metadata
	Spec     struct {
		ClusterIP                string
		Selector                 map[string]string
		PublishNotReadyAddresses bool
	}
}

func main() {
	running, named := map[string]*sandbox{}, map[string]bool{}
	for range time.Tick(100 * time.Millisecond) {
		var claims struct{ Items []claim }
		var services struct{ Items []service }
		var pods struct{ Items []pod }
		if call("GET", "persistentvolumeclaims", nil, &claims) != nil || call("GET", "pods", nil, &pods) != nil || call("GET", "services", nil, &services) != nil {
			continue
		}
		for _, c := range claims.Items {
			provision(c)
		}
		for _, s := range services.Items {
			if s.Spec.PublishNotReadyAddresses && !named[s.Metadata.UID] { // peers could reach no other before it is ready
				hosts := must(os.OpenFile("hosts", os.O_WRONLY|os.O_APPEND, 0))
				must(fmt.Fprintf(hosts, "%s %s.%s.svc\n", s.Spec.ClusterIP, s.Metadata.Name, s.Metadata.Namespace))
				check(hosts.Close())
				named[s.Metadata.UID] = true
			}
		}
		for _, p := range pods.Items {
			if p.Spec.NodeName != "" && running[p.Metadata.UID] == nil {
				running[p.Metadata.UID] = newSandbox(p, services.Items)
				go running[p.Metadata.UID].run()
			}
			if s := running[p.Metadata.UID]; s != nil && p.Metadata.DeletionGracePeriodSeconds != nil {
				s.stop()
			}
		}
	}
}

// provision gives a claim a volume in the zone that the scheduler has chosen.
func provision(c claim) {
	machine := c.Metadata.Annotations["volume.kubernetes.io/selected-node"]
	if machine == "" || c.Spec.VolumeName != "" {
		return
	}
	inZone := object{"key": "topology.kubernetes.io/zone", "operator": "In", "values": []string{zoneOf(machine)}}
	_ = call("POST", "persistentvolumes", object{"metadata": object{"name": c.Metadata.UID}, "spec": object{ // it may exist by now
		"capacity": c.Spec.Resources.Requests, "accessModes": c.Spec.AccessModes, "storageClassName": c.Spec.StorageClassName,
		"claimRef": object{"namespace": c.Metadata.Namespace, "name": c.Metadata.Name, "uid": c.Metadata.UID},
		"hostPath": object{"path": "/unused"}, "nodeAffinity": object{"required": object{"nodeSelectorTerms": []object{{"matchExpressions": []object{inZone}}}}},
	}}, nil)
}

func zoneOf(machine string) string { return machine[:strings.LastIndex(machine, "-")] }

func call(method, path string, body, reply any) error {
	var sent []byte
	if body != nil { // the proxy cuts off an answer that begins before it has passed on the request's body
		sent = must(json.Marshal(body))
	}
	request := must(http.NewRequest(method, "http://127.0.0.1:8001/api/v1/"+path, bytes.NewReader(sent)))
	if request.Header.Set("Content-Type", "application/json"); method == "PATCH" {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return fmt.Errorf("%s %s: %s", method, path, text)
	} else if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
