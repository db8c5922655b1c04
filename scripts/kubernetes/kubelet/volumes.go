package main

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

type volume struct {
	Name                  string
	PersistentVolumeClaim *struct{ ClaimName string }
	Projected             *struct {
		DefaultMode fs.FileMode
		Sources     []struct{ ConfigMap, Secret *source }
	}
}

type source struct {
	Name  string
	Items []struct{ Key, Path string }
}

// prepareVolumes returns a line for each mount, with its options, its folder and its place in the pod.
func (s *sandbox) prepareVolumes() string {
	var lines []string
	for _, v := range s.Spec.Volumes {
		dir, options := filepath.Join("volumes", s.Metadata.UID+"-"+v.Name), "bind"
		if v.PersistentVolumeClaim != nil {
			var c claim
			check(call("GET", s.path("persistentvolumeclaims", v.PersistentVolumeClaim.ClaimName), nil, &c))
			dir = filepath.Join("volumes", c.Metadata.UID)
			check(os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700))
		}
		check(os.MkdirAll(dir, 0o755))
		check(os.Chown(dir, 0, s.Spec.SecurityContext.FSGroup))
		check(os.Chmod(dir, 0o775|fs.ModeSetgid))
		if v.Projected != nil {
			s.project(dir, v)
			options = "bind,ro"
		}
		for _, mount := range s.Spec.Containers[0].VolumeMounts {
			if mount.Name == v.Name {
				lines = append(lines, fmt.Sprint(options, " ", dir, " ", mount.MountPath))
			}
		}
	}
	return strings.Join(lines, "\n")
}

// project lays files out as the kubelet does: root's, readable by the pod's group, and reached through two links.
func (s *sandbox) project(dir string, v volume) {
	files := map[string][]byte{}
	for _, from := range v.Projected.Sources {
		maps.Copy(files, s.fetch(from.ConfigMap, from.Secret))
	}
	check(os.Symlink("..version", filepath.Join(dir, "..data")))
	for name, data := range files {
		path := filepath.Join(dir, "..version", name)
		check(os.MkdirAll(filepath.Dir(path), 0o755))
		check(os.WriteFile(path, data, v.Projected.DefaultMode|0o440))
		top, _, _ := strings.Cut(name, "/")
		_ = os.Symlink(filepath.Join("..data", top), filepath.Join(dir, top)) // a folder's link may exist
	}
}

func (s *sandbox) fetch(configMap, secret *source) map[string][]byte {
	files, from := map[string][]byte{}, secret
	if secret != nil {
		check(call("GET", s.path("secrets", secret.Name), nil, &struct{ Data *map[string][]byte }{&files}))
	} else {
		var found struct {
			Data       map[string]string
			BinaryData map[string][]byte
		}
		from = configMap
		check(call("GET", s.path("configmaps", from.Name), nil, &found))
		maps.Copy(files, found.BinaryData)
		for key, text := range found.Data {
			files[key] = []byte(text)
		}
	}
	if from.Items == nil {
		return files
	}
	chosen := map[string][]byte{}
	for _, item := range from.Items {
		chosen[item.Path] = files[item.Key]
	}
	return chosen
}
