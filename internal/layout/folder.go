package layout

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/tomlfile"
	"harborline.example/harborline/internal/wire"
)

// GenesisFile is the name of the genesis in a network's folder and in each node's.
const GenesisFile = "genesis.json"

const (
	nodesDir         = "nodes"
	settingsFile     = "node.toml"
	keyFile          = "node.key"
	chainGenesisFile = "chain-genesis"
	lockFile         = "lock"
	dataDir          = "data"
	ownerFile        = "owner.json" // in dataDir

	dataVersion = 1
)

// Settings are a node's own, which its operator may change. Each is an address to listen on.
type Settings struct {
	Listen string `toml:"listen" comment:"For other nodes."`
	API    string `toml:"api,omitempty" comment:"For clients."`
	Admin  string `toml:"admin" comment:"Metrics, health and profiles. Keep it on loopback."`
}

// ReadSettings reads those in a node's folder.
func ReadSettings(dir string) (s Settings, err error) {
	path := filepath.Join(dir, settingsFile)
	if err = tomlfile.Read(path, &s); err == nil && (s.Listen == "" || s.Admin == "") {
		err = fmt.Errorf(`%s: set listen and admin to addresses such as "127.0.0.1:7401"`, path)
	}
	return s, err
}

// DataDir is where the node with this folder writes.
func DataDir(dir string) string { return filepath.Join(dir, dataDir) }

// ReadNetwork reads a genesis file.
func ReadNetwork(path string) (*wire.Network, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := wire.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// WriteKey stores a key where only its owner can read it.
func WriteKey(path string, key *sig.Key) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := key.Seed().MarshalText()
	return writeFile(path, append(text, '\n'), 0o600)
}

// ReadKey reads what WriteKey stored.
func ReadKey(path string) (*sig.Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var seed sig.Seed
	if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return nil, fmt.Errorf("%s is not a key: %w", path, err)
	}
	return sig.NewKey(seed), nil
}

// Folder is a node's folder, locked for one process.
type Folder struct {
	Dir      string
	Network  *wire.Network
	Self     wire.NodeID
	Key      *sig.Key
	Settings Settings
	lock     *flock.Flock
}

// Open locks a node's folder. It refuses one that is in use, or whose data is another node's, another
// network's or of a newer format.
func Open(dir string) (f *Folder, err error) {
	f = &Folder{Dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	if f.Settings, err = ReadSettings(dir); err != nil {
		return nil, err
	}
	if f.Network, err = LoadNetwork(dir); err != nil {
		return nil, err
	}
	if f.Key, err = ReadKey(filepath.Join(dir, keyFile)); err != nil {
		return nil, err
	}
	var seated bool
	if f.Self, seated = f.Network.Seat(f.Key.Public()); !seated {
		return nil, fmt.Errorf("%s: %w in %s", dir, ErrUnseated, keyFile)
	}
	if f.Self.Role == wire.RoleGateway && f.Settings.API == "" {
		return nil, fmt.Errorf("%s: set api to the address for clients", filepath.Join(dir, settingsFile))
	}
	if locked, err := f.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("%s is in use by another process", dir)
	}
	if err := f.claimData(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

// ChainGenesis reads an executor's genesis data.
func (f *Folder) ChainGenesis() ([]byte, error) {
	return os.ReadFile(filepath.Join(f.Dir, chainGenesisFile))
}

type owner struct {
	Version int      `json:"version"`
	Network sig.Hash `json:"network"`
	Node    string   `json:"node"`
}

func (f *Folder) claimData() error {
	dir := DataDir(f.Dir)
	path := filepath.Join(dir, ownerFile)
	self := owner{dataVersion, f.Network.ID, f.Network.Name(f.Self)}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(text) == 0) {
		text, _ = json.Marshal(self)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		return writeFile(path, text, 0o644)
	}
	var found owner
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case found.Version > dataVersion:
		return fmt.Errorf("%s has format %d, newer than this program's %d: upgrade it", dir, found.Version, dataVersion)
	case found.Network != self.Network:
		return fmt.Errorf("%s belongs to another network, %s", dir, found.Network)
	case found.Node != self.Node:
		return fmt.Errorf("%s belongs to %s, but the key is that of %s", dir, found.Node, self.Node)
	}
	return nil
}
