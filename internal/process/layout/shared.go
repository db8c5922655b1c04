package layout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/protocol/wire"
)

// A shared executor's folder has one key, one registry and one set of settings, and for each of its chains:
//
//	seats/NAME/        chain-genesis, and all else that lies beside an executor's data
//	data/seats/NAME/   that chain's data
const (
	seatsDir     = "seats"
	sharedPrefix = "shared-"
)

// ErrNoSeatFolder says that a shared executor's operator has not given it a chain that lists its key.
var ErrNoSeatFolder = errors.New("this shared executor has no folder for the chain")

// SharedDir is where a network's folder has one of a group of shared executors.
func SharedDir(dir, group string, index int) string {
	return filepath.Join(dir, nodesDir, fmt.Sprintf("%s%s-%d", sharedPrefix, group, index))
}

// LockGroups waits until no other process is changing the shared executors in a network's folder.
func LockGroups(ctx context.Context, dir string) (*flock.Flock, error) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	_, err := lock.TryLockContext(ctx, 20*time.Millisecond)
	return lock, err
}

// SeatDir is where a shared executor's folder has a chain's genesis data.
func SeatDir(dir, chain string) string { return filepath.Join(dir, seatsDir, chain) }

// SeatDataDir is where it has the chain's data.
func SeatDataDir(dir, chain string) string { return SeatDir(DataDir(dir), chain) }

// SeatFolders lists, for each chain of a shared executor's folder, the two folders that it may have there.
func SeatFolders(dir string) (all [][]string) {
	if !IsShared(dir) {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Join(dir, seatsDir)) // it may have none yet
	for _, entry := range entries {
		all = append(all, []string{SeatDir(dir, entry.Name()), SeatDataDir(dir, entry.Name())})
	}
	return all
}

// SplitSeat takes a SeatDir apart. For any other folder it returns that, and no chain.
func SplitSeat(dir string) (home, chain string) {
	if full, err := filepath.Abs(dir); err == nil && filepath.Base(filepath.Dir(full)) == seatsDir {
		if home := filepath.Dir(filepath.Dir(full)); IsShared(home) {
			return home, filepath.Base(full)
		}
	}
	return dir, ""
}

// IsShared reports whether dir is a shared executor's folder.
func IsShared(dir string) bool {
	settings, err := ReadSettings(dir)
	return err == nil && settings.Shared
}

// AddSeat lets the shared executor with this folder run a chain, once the chain lists its key.
func AddSeat(dir, chain string, genesis []byte) error {
	if !IsShared(dir) {
		return fmt.Errorf("%s is not the folder of a shared executor", dir)
	}
	seat := SeatDir(dir, chain)
	if err := writeChainGenesis(seat, genesis); err != nil {
		return err
	}
	return GiveToNode(dir, filepath.Dir(seat), seat, filepath.Join(seat, ChainGenesisFile))
}

// Seat opens the part of a shared executor's folder that is one chain's. The result needs no Close.
func (f *Folder) Seat(network *wire.Network, seat wire.NodeID) (*Folder, error) {
	name := network.Chain(seat.Chain).Name
	own := &Folder{
		Dir: SeatDir(f.Dir, name), Data: SeatDataDir(f.Dir, name), Home: f.Home, Network: network, Self: seat, Key: f.Key, Settings: f.Settings,
	}
	if own.Settings.Shared = false; !has(own.Dir, ChainGenesisFile) {
		return nil, fmt.Errorf(`%w: run "harborline chain new-executor %s --into %s"`, ErrNoSeatFolder, name, f.Dir)
	}
	return own, own.ClaimData()
}

// CreateShared makes a key and a folder for a shared executor that no chain lists yet, as CreateExecutor does.
func CreateShared(path string, network *wire.Network, address string) (wire.Member, error) {
	genesis, err := encodeGenesis(network.Genesis)
	if err != nil {
		return wire.Member{}, err
	}
	if err := durable.MkdirAll(durable.OS, filepath.Dir(path), 0o755); err != nil {
		return wire.Member{}, err
	}
	return CreateNode(path, NewNode{Address: address, Genesis: genesis, Shared: true})
}

// heldEarlier reports whether this is a shared executor's seat, and the name that of another seat in its chain. The data is then
// the same key's, of the same chain. A start under an old registry leaves that name even in a folder that was emptied.
func (f *Folder) heldEarlier(name string) bool {
	return f.Self.Role == wire.RoleExecutor && f.Dir != f.Home &&
		slices.ContainsFunc(f.Network.Executors(f.Self.Chain).Nodes, func(id wire.NodeID) bool { return f.Network.Name(id) == name })
}
