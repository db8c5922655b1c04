package layout

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// GenesisFile is the name of the genesis in a network's folder and in each node's.
const GenesisFile = "genesis.json"

// ChainGenesisFile has the genesis data in an executor's folder.
const ChainGenesisFile = "chain-genesis"

const (
	nodesDir     = "nodes"
	settingsFile = "node.toml"
	keyFile      = "node.key"
	lockFile     = "lock"
	dataDir      = "data"
	ownerFile    = "owner.json" // in dataDir

	// dataVersion goes up with any format in dataDir, so that older programs refuse the folder.
	dataVersion = 3
)

// DataDir is where the node with this folder writes.
func DataDir(dir string) string { return filepath.Join(dir, dataDir) }

// ReadNetwork reads a genesis file.
func ReadNetwork(path string) (*wire.Network, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: copy the network's %s there", err, GenesisFile)
	} else if err != nil {
		return nil, err
	}
	network, err := wire.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network.RunBy(wire.Program{Follows: true}), nil // the folder may be a late chain's; other roles narrow that when they start
}

// Folder is a node's folder, locked for one process.
type Folder struct {
	// Dir is the node's folder, and Data its data. For a Seat of a shared executor they are that chain's parts, and Home is the whole.
	Dir, Data, Home string
	Network         *wire.Network
	Self            wire.NodeID // of a shared executor: the first seat that it had when the folder was opened
	Key             *sig.Key
	Settings        Settings
	// Warning is what the operator must be told of the opening, or nil.
	Warning error
	lock    *flock.Flock
}

// Open locks a node's folder. It refuses one that is in use, or whose data is another node's, another
// network's or of a newer format. It erases a key that has retired.
func Open(dir string) (*Folder, error) {
	if has(DataDir(dir), RestoringFile) {
		return nil, fmt.Errorf(`the restore of %s has not ended; if it was cut short, run "harborline restore" again`, dir)
	}
	f, next, err := read(dir)
	if errors.Is(err, wire.ErrRetired) {
		return nil, errors.Join(err, EraseKey(dir))
	} else if err != nil {
		return nil, err
	}
	if f.Self.Role == wire.RoleSequencer && has(dir, BackupFile) && has(DataDir(dir), node.BackupMark) { // its recovery would be real, unasked
		return nil, fmt.Errorf(`%s is a backup, or a plain copy of one: put it into another folder with "harborline restore"`, dir)
	}
	if f.Self.Role == wire.RoleGateway && f.Settings.API == "" {
		return nil, fmt.Errorf("%s: api: a gateway needs an address for clients, such as \"0.0.0.0:7400\"",
			filepath.Join(dir, settingsFile))
	}
	if f.Settings.Shared && f.Self.Role != wire.RoleExecutor {
		return nil, fmt.Errorf("%s: shared: only executors can be, and this is %s: remove it", SettingsPath(dir), f.Network.Name(f.Self))
	}
	if f.lock, err = Lock(dir); err != nil {
		return nil, err
	}
	if err = f.ClaimData(); err == nil && next { // if a crash undoes this, the next start does it again
		if err = EraseKey(dir); errors.Is(err, ErrKeyMayRemain) {
			f.Warning, err = err, nil
		}
		err = errors.Join(err, durable.Rename(durable.OS, filepath.Join(dir, nextKeyFile), filepath.Join(dir, keyFile)))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Name is how the node is called in logs, and by its data.
func (f *Folder) Name() string {
	if f.Settings.Shared {
		return "shared:" + f.Key.Public().String()[:8]
	}
	return f.Network.Name(f.Self)
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

// ChainGenesis reads an executor's genesis data.
func (f *Folder) ChainGenesis() ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(f.Dir, ChainGenesisFile))
	if err != nil {
		return nil, fmt.Errorf("%w: copy the chain's genesis data there", err)
	}
	return data, nil
}

// ErrUnknownEra says that a folder's registry has been lost, or replaced with an old one.
var ErrUnknownEra = errors.New("the registry lacks the era in which this data was written")

type owner struct {
	Version int      `json:"version"`
	Network sig.Hash `json:"network"`
	Node    string   `json:"node"`
	// Era and EraTime are those of the latest era in which the node has run. The first has none.
	Era     sig.Hash  `json:"era,omitzero"`
	EraTime wire.Time `json:"era_time,omitzero"`
}

// ClaimData notes in the data whose it is, and in which era. It refuses data that says otherwise.
func (f *Folder) ClaimData() error {
	dir := f.Data
	path := filepath.Join(dir, ownerFile)
	era := f.Network.EraRank()
	self := owner{dataVersion, f.Network.ID, f.Name(), era.Name, era.Time}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !json.Valid(text)) { // it is torn or rotten
		if err := durable.MkdirAll(durable.OS, dir, 0o700); err != nil {
			return err
		}
		return self.write(path)
	}
	var found owner
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w; if the data beside it is this node's, delete it", path, err)
	case found.Version > dataVersion:
		return fmt.Errorf("%s has format %d, newer than this program's %d: upgrade it", dir, found.Version, dataVersion)
	case found.Network != self.Network:
		return fmt.Errorf("%s belongs to another network, %s: restore that network's genesis, or move the data away",
			dir, found.Network)
	case found.Node != self.Node && !f.heldEarlier(found.Node):
		return fmt.Errorf("%s belongs to %s, but the key is that of %s: restore the right key, or move the data away",
			dir, found.Node, self.Node)
	case era.Compare(wire.EraRank{Time: found.EraTime, Name: found.Era}) < 0:
		return fmt.Errorf("%s: %w, %s; any other node's folder has a file %s with it", dir, ErrUnknownEra, found.Era, wire.RegistryFile)
	case found != self:
		return self.overwrite(path)
	}
	return nil
}

// overwrite needs no new block, since a node must start on a full disk.
func (o owner) overwrite(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(o)
	if _, err = file.Write(text); err == nil {
		err = errors.Join(file.Truncate(int64(len(text))), file.Sync())
	}
	return errors.Join(err, file.Close())
}

func (o owner) write(path string) error {
	text, _ := json.Marshal(o)
	return durable.WriteFile(path, text, 0o644)
}
