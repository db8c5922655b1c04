package layout

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// NewNode describes a node that has no key yet.
type NewNode struct {
	// Address is where other nodes reach it. Its metrics take the next port.
	Address string
	// URL is where clients reach a gateway. The gateway listens on the URL's port if that is on its own host, and
	// otherwise, as behind a proxy, on the port before Address's.
	URL string
	// Zone, if set, goes into its settings.
	Zone string
	// RemoteMetrics lets other hosts read its metrics and health.
	RemoteMetrics bool
	// Shared makes it a shared executor.
	Shared bool
	// Genesis and ChainGenesis are the contents of those files. They may be copied in later instead.
	Genesis, ChainGenesis []byte
}

// CreateNode makes a key and a node's folder in dir, which must be missing or empty.
func CreateNode(dir string, n NewNode) (wire.Member, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return wire.Member{}, fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	if n.Genesis != nil {
		if _, err := wire.ParseGenesis(n.Genesis); err != nil {
			return wire.Member{}, err
		}
	}
	folder, err := n.draft()
	if err != nil {
		return wire.Member{}, err
	}
	return wire.Member{Key: folder.key.Public(), Address: n.Address}, folder.write(dir)
}

// ParseMember reads KEY@HOST:PORT, the public half of a node that made its own key.
func ParseMember(text string) (m wire.Member, _ error) {
	key, address, _ := strings.Cut(strings.TrimSpace(text), "@")
	if m.Key.UnmarshalText([]byte(key)) != nil || m.Key == (sig.PublicKey{}) {
		return m, fmt.Errorf("%q is not KEY@HOST:PORT: give what \"harborline keygen\" printed", text)
	}
	m.Address = address
	_, _, err := splitNodeAddress(address)
	return m, err
}

// AdminAddress is where a member serves its metrics, unless its operator has moved them.
func AdminAddress(m wire.Member) string {
	host, port, _ := splitAddress(m.Address)
	return joinAddress(host, port+1)
}

func hasOwnKey(entry string) bool { return strings.Contains(entry, "@") }

// draftFolder is a node's folder that has not been written yet.
type draftFolder struct {
	key                   *sig.Key
	settings              Settings
	genesis, chainGenesis []byte
}

func (n NewNode) draft() (*draftFolder, error) {
	host, port, err := splitNodeAddress(n.Address)
	if err != nil {
		return nil, err
	}
	if err := CheckZone(n.Zone); n.Zone != "" && err != nil {
		return nil, err
	}
	listen, admin := host, host
	if !isLoopback(host) {
		if listen, admin = "0.0.0.0", "127.0.0.1"; n.RemoteMetrics {
			admin = listen
		}
	}
	settings := Settings{Listen: joinAddress(listen, port), Admin: joinAddress(admin, port+1), Zone: n.Zone, Shared: n.Shared}
	if n.URL != "" {
		u, err := parseURL(n.URL)
		if err != nil {
			return nil, err
		}
		if settings.API = joinAddress(listen, port-1); u.Hostname() == host && u.Port() != "" {
			settings.API = net.JoinHostPort(listen, u.Port())
		}
	}
	adminsWillSeat := n.Genesis != nil && n.ChainGenesis == nil && !n.Shared
	return &draftFolder{wire.GenerateNodeKey(adminsWillSeat), settings, n.Genesis, n.ChainGenesis}, nil
}

// write marks the disk as new, since a key that was just made has signed nothing.
func (f *draftFolder) write(dir string) error {
	settings, err := toml.Marshal(f.settings)
	if err != nil {
		return err
	}
	files := map[string][]byte{settingsFile: settings, filepath.Join(dataDir, node.NewDiskMark): nil}
	if f.genesis != nil {
		files[GenesisFile] = f.genesis
	}
	if f.chainGenesis != nil {
		files[ChainGenesisFile] = f.chainGenesis
	}
	if err := durable.MkdirAll(durable.OS, DataDir(dir), 0o700); err != nil {
		return err
	}
	for name, content := range files {
		if err := durable.WriteFile(filepath.Join(dir, name), content, 0o644); err != nil {
			return err
		}
	}
	return WriteKey(filepath.Join(dir, keyFile), f.key)
}
