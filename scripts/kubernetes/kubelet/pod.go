package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

type pod struct {
	Metadata metadata
	Spec     struct {
		NodeName, RestartPolicy       string
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		Volumes                       []volume
		Containers                    []struct {
			Name, Image                                 string
			Args                                        []string
			VolumeMounts                                []struct{ Name, MountPath string }
			StartupProbe, LivenessProbe, ReadinessProbe *probe
			Ports                                       []struct {
				Name          string
				ContainerPort int
			}
		}
	}
}

type probe struct{ HTTPGet struct{ Path, Port string } }

// sandbox runs one pod. Its root has only the program, as the image has, and it takes the address of the Service that selects it.
type sandbox struct {
	pod
	address, status string
	ctx             context.Context
	stop            func()
}

func newSandbox(p pod, services []service) *sandbox {
	s := &sandbox{pod: p}
	s.ctx, s.stop = context.WithCancel(context.Background())
	for _, service := range services {
		selects := len(service.Spec.Selector) > 0
		for key, value := range service.Spec.Selector {
			selects = selects && p.Metadata.Labels[key] == value
		}
		if selects {
			s.address = service.Spec.ClusterIP
		}
	}
	return s
}

func (s *sandbox) path(resource, name string) string {
	return fmt.Sprintf("namespaces/%s/%s/%s", s.Metadata.Namespace, resource, name)
}

func (s *sandbox) down() bool {
	_, err := os.Stat(filepath.Join("down", zoneOf(s.Spec.NodeName)))
	return err == nil
}

func (s *sandbox) run() {
	mounts, phase := s.prepareVolumes(), "Running"
	for s.ctx.Err() == nil && phase == "Running" {
		if !s.down() {
			err := s.runOnce(mounts)
			if log.Printf("%s has ended: %v", s.Metadata.Name, err); err == nil && s.Spec.RestartPolicy != "Always" {
				phase = "Succeeded"
			}
		}
		s.report(phase, false)
		select {
		case <-s.ctx.Done():
		case <-time.After(time.Second):
		}
	}
	<-s.ctx.Done()
	_ = call("DELETE", s.path("pods", s.Metadata.Name), object{"gracePeriodSeconds": 0, "preconditions": object{"uid": s.Metadata.UID}}, nil) // it may be gone
}

// enter takes the root, the address, the user, the groups and the mounts, and then the program's arguments.
const enter = `set -e
root=$1 address=$2 user=$3 groups=$4 mounts=$5; shift 5
ip link set lo up
if [ -n "$address" ]; then
	ip link add eth0 address "02:00$(printf :%02x ${address//./ })" type veth peer name pod$$ netns 1
	nsenter -t 1 -n ip link set pod$$ master pods up
	ip address add "$address/16" dev eth0
	ip link set eth0 up
fi
mkdir -p "$root/etc" "$root/proc" && touch "$root/etc/hosts" "$root/harborline"
mount --bind hosts "$root/etc/hosts" && mount --bind bin/harborline "$root/harborline" && mount --bind /proc "$root/proc"
while read -r options from to; do mkdir -p "$root$to" && mount -o "$options" "$from" "$root$to"; done <<<"$mounts"
exec chroot --userspec "$user" --groups "$groups" "$root" /harborline "$@"`

func (s *sandbox) runOnce(mounts string) error {
	container, who := s.Spec.Containers[0], s.Spec.SecurityContext
	cmd := exec.CommandContext(s.ctx, "unshare", append([]string{
		"--net", "--mount", "bash", "-c", enter, "enter", filepath.Join("roots", s.Metadata.UID), s.address,
		fmt.Sprint(who.RunAsUser, ":", who.RunAsGroup), strconv.Itoa(who.FSGroup), mounts,
	}, container.Args...)...)
	output := must(os.OpenFile(filepath.Join("logs", s.Metadata.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer output.Close()
	cmd.Stdout, cmd.Stderr, cmd.Env = output, output, []string{"PATH=" + os.Getenv("PATH"), "GOMAXPROCS=2"}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Duration(s.Spec.TerminationGracePeriodSeconds) * time.Second
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for tick := time.Tick(200 * time.Millisecond); ; {
		select {
		case err := <-ended:
			return err
		case <-tick:
		}
		if s.down() {
			_ = cmd.Process.Kill() // it may have ended
		}
		s.report("Running", s.passes(container.StartupProbe) && s.passes(container.LivenessProbe) && s.passes(container.ReadinessProbe))
	}
}

var prober = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (s *sandbox) passes(p *probe) bool {
	for _, port := range s.Spec.Containers[0].Ports {
		if p != nil && port.Name == p.HTTPGet.Port {
			response, err := prober.Get(fmt.Sprintf("http://%s:%d%s", s.address, port.ContainerPort, p.HTTPGet.Path))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	return p == nil
}

func (s *sandbox) report(phase string, ready bool) {
	container, now := s.Spec.Containers[0], time.Now().Format(time.RFC3339)
	state := object{"running": object{"startedAt": now}}
	if phase == "Succeeded" {
		state = object{"terminated": object{"exitCode": 0}}
	}
	status := object{
		"phase": phase, "conditions": []object{{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[ready], "lastTransitionTime": now}},
		"containerStatuses": []object{{"name": container.Name, "image": container.Image, "ready": ready, "state": state}},
	}
	if told := fmt.Sprint(phase, ready); told != s.status {
		if err := call("PATCH", s.path("pods", s.Metadata.Name)+"/status", object{"metadata": object{"uid": s.Metadata.UID}, "status": status}, nil); err != nil {
			log.Print(err)
		} else {
			s.status = told
		}
	}
}
