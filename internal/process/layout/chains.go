package layout

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

const chainsDir = "chains"

// ErrUnseated says that the registry, as far as a node's folder has it, does not list the node.
var ErrUnseated = errors.New("the registry does not list the key")

// SaveRegistry keeps what a network has learnt beside the genesis in dir, with its proof.
func SaveRegistry(dir string, network *wire.Network) error {
	saved := network.Saved()
	if saved == nil {
		return nil
	}
	return durable.WriteFile(filepath.Join(dir, wire.RegistryFile), saved, 0o644)
}

// LoadNetwork reads the genesis in dir, and the registry beside it if that is there and holds. It can be fetched again.
func LoadNetwork(dir string) (*wire.Network, error) {
	network, err := ReadNetwork(filepath.Join(dir, GenesisFile))
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(dir, wire.RegistryFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_ = network.Restore(data)
	return network, nil
}

// LoadNewest is LoadNetwork for a network's folder, with what its nodes have learnt since, such as their new keys. It stays in that
// folder's era, since only the operator may take the other nodes into a later one.
func LoadNewest(dir string) (*wire.Network, error) {
	network, err := LoadNetwork(dir)
	entries, _ := os.ReadDir(filepath.Join(dir, nodesDir))
	for i := 0; err == nil && i < len(entries); i++ {
		saved, _ := os.ReadFile(filepath.Join(dir, nodesDir, entries[i].Name(), wire.RegistryFile))
		if told := network.After(0); told.Restore(saved) == nil && told.Era() == network.Era() && told.Newer(network) {
			_ = network.Learn(told.Prove(0)) // it may be of another log
		}
	}
	return network, err
}

// ChainDir is where a network's folder keeps what belongs to a chain and is not in the genesis.
func ChainDir(dir, chain string) string { return filepath.Join(dir, chainsDir, chain) }

// ExecutorDir is where CreateExecutor puts the folder of a key.
func ExecutorDir(dir, chain string, key sig.PublicKey) string {
	return filepath.Join(ChainDir(dir, chain), "executor-"+key.String()[:8])
}

// Find returns the folder of a seat's present holder in a network's folder, if it is there.
func Find(dir string, network *wire.Network, id wire.NodeID) (path string, found bool) {
	path = NodeDir(dir, network, id)
	switch key := network.Member(id).Key; {
	case InGenesis(network, key) && (id.Role != wire.RoleExecutor || holdsKey(path, key)):
	case id.Role != wire.RoleExecutor:
		path = findKey(dir, key)
	case has(ExecutorDir(dir, network.Chain(id.Chain).Name, key), keyFile):
		path = ExecutorDir(dir, network.Chain(id.Chain).Name, key)
	default:
		// An owner can list any key, so a folder among the nodes' must also be an executor's.
		if other := findKey(dir, key); has(other, ChainGenesisFile) || IsShared(other) {
			path = other
		} else if !InGenesis(network, key) {
			path = ExecutorDir(dir, network.Chain(id.Chain).Name, key)
		}
	}
	return path, has(path, keyFile)
}

func holdsKey(dir string, public sig.PublicKey) bool {
	key, err := NodeKey(dir)
	return err == nil && key.Public() == public
}

func has(dir, file string) bool {
	_, err := os.Stat(filepath.Join(dir, file))
	return err == nil
}

// InGenesis reports whether the genesis lists a node's key.
func InGenesis(network *wire.Network, key sig.PublicKey) bool {
	_, listed := network.After(0).Seat(key)
	return listed
}

// FindChainGenesis returns a chain's genesis data from any of its executors in a network's folder.
func FindChainGenesis(dir string, network *wire.Network, chain wire.ChainID) ([]byte, bool) {
	for _, id := range network.Executors(chain).Nodes {
		path, _ := Find(dir, network, id)
		if IsShared(path) {
			path = SeatDir(path, network.Chain(chain).Name)
		}
		if data, err := os.ReadFile(filepath.Join(path, ChainGenesisFile)); err == nil {
			return data, true
		}
	}
	return nil, false
}

// CreateExecutor makes a key and a folder for an executor that the registry does not list yet. It takes the address's
// port for other nodes, and the next one on loopback for its metrics.
func CreateExecutor(dir string, network *wire.Network, chain, address string, data []byte) (wire.Member, error) {
	genesis, err := encodeGenesis(network.Genesis)
	if err != nil {
		return wire.Member{}, err
	}
	folder, err := NewNode{Address: address, Genesis: genesis, ChainGenesis: append([]byte{}, data...)}.draft()
	if err != nil {
		return wire.Member{}, err
	}
	member := wire.Member{Key: folder.key.Public(), Address: address}
	return member, folder.write(ExecutorDir(dir, chain, member.Key))
}
