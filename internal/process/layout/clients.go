package layout

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/textfile"
	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/process/api/access"
)

// ReadClients reads and checks a file that has only the table [clients], as an observer's does.
func ReadClients(path string) (access.Settings, error) {
	var file struct {
		Clients access.Settings `toml:"clients"`
	}
	if err := tomlfile.Read(path, &file); err != nil {
		return file.Clients, err
	}
	if err := checkClients(filepath.Dir(path), &file.Clients); err != nil {
		return file.Clients, fmt.Errorf("%s: %w", path, err)
	}
	return file.Clients, nil
}

// checkClients also has the paths start from the working directory.
func checkClients(dir string, c *access.Settings) error {
	if err := c.Check(); err != nil {
		return fmt.Errorf("[clients] %w", err)
	} else if c.TLSKey == "" {
		return nil
	}
	c.TLSCertificate, c.TLSKey = beside(dir, c.TLSCertificate), beside(dir, c.TLSKey)
	if err := system.CheckPrivate(c.TLSKey, 0o640); err != nil { // certificates are often shared through a group
		return fmt.Errorf("[clients] tls_key: %w", err)
	}
	return nil
}

// KeysOf turns the result of reading a file again into what access.Guard.FollowKeys takes.
//
// It takes a faulty file that has no word left of require_key or of any key for one that is still being written, which
// must revoke no key. In a file that has a key, require_key would have come before it.
func KeysOf(path string, clients *access.Settings, err error, required bool) ([]access.Key, error) {
	sound := err == nil
	if sound {
		if clients = cmp.Or(clients, new(access.Settings)); !required || clients.RequireKey || len(clients.Keys) > 0 {
			return clients.Keys, nil
		}
		err = errors.New("the settings lack require_key, and turning that off takes a restart")
	}
	text, _ := textfile.Read(path)
	lower := strings.ToLower(string(text))
	if sound || !required || strings.Contains(lower, "require_key") || strings.Contains(lower, "sha256") {
		return nil, &access.Faulty{Err: err, Text: string(text)}
	}
	return nil, err
}
