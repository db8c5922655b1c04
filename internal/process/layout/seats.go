package layout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/protocol/wire"
)

// nextKeyFile holds the key that a node goes on with, on the same data, once the registry lists it.
const nextKeyFile = "next.key"

// NextKey returns a node's seat and the entry that it will change to. It makes that key if there is none, or if a
// chain's owner has given one that an earlier release made to an executor.
func NextKey(dir string) (seat string, next wire.Member, err error) {
	f := &Folder{Dir: dir}
	if f.Network, err = LoadNetwork(dir); err == nil {
		_, err = f.findSeat()
	}
	if err != nil {
		return "", next, err
	} else if f.Self.Role == wire.RoleExecutor {
		return "", next, errors.New(`an executor is replaced whole: use "harborline chain replace-executor"`)
	}
	path := filepath.Join(dir, nextKeyFile)
	key, err := ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && f.Network.EverListed(key.Public()) && !f.Network.EverInLineup(key.Public())) {
		key = wire.GenerateNodeKey(true)
		err = WriteKey(path, key)
	}
	if err == nil {
		err = ownLike(path, filepath.Join(dir, keyFile))
	}
	if err != nil {
		return "", next, err
	}
	return f.Network.Name(f.Self), wire.Member{Key: key.Public(), Address: f.Network.Member(f.Self).Address}, nil
}

// ownLike gives a file the owner of another, so that a node can read what root has made for it.
func ownLike(path, model string) error {
	have, err := os.Lstat(path)
	if err != nil {
		return err
	}
	want, err := os.Stat(model)
	if err != nil {
		return err
	}
	owner, _ := system.Owner(have)
	uid, gid := system.Owner(want)
	if owner == uid {
		return nil
	}
	if err := os.Lchown(path, uid, gid); err != nil {
		return fmt.Errorf("the node could not read %s, so run this as the owner of %s: %w", path, model, err)
	}
	return nil
}

// CheckAddress refuses what is not a node's HOST:PORT.
func CheckAddress(address string) error {
	_, _, err := splitNodeAddress(address)
	return err
}

// HasNextKey reports whether NextKey has made one that is not in use yet.
func (f *Folder) HasNextKey() bool {
	_, err := os.Stat(filepath.Join(f.Dir, nextKeyFile))
	return err == nil
}

// findSeat reads the node's key: the next one, if the admins have given that a seat. An owner can list any public key
// as an executor's, which must not change what the key's own node does.
func (f *Folder) findSeat() (next bool, err error) {
	if f.HasNextKey() {
		if f.Key, err = ReadKey(filepath.Join(f.Dir, nextKeyFile)); err != nil {
			return false, err
		}
		if f.Self, next = f.Network.Seat(f.Key.Public()); next && f.Self.Role != wire.RoleExecutor {
			return true, nil
		}
	}
	if f.Key, err = ReadKey(filepath.Join(f.Dir, keyFile)); err != nil {
		return false, err
	}
	var seated bool
	switch f.Self, seated = f.Network.OwnSeat(f.Key.Public()); {
	case seated && (f.Self.Role != wire.RoleExecutor || !f.Network.EverInLineup(f.Key.Public())):
		return false, nil
	case f.Network.EverListed(f.Key.Public()):
		return false, fmt.Errorf("%s: %w", f.Dir, wire.ErrRetired)
	}
	return false, fmt.Errorf("%s: %w in %s", f.Dir, ErrUnseated, keyFile)
}

// findKey returns the folder with a key among a network's nodes, or else one without any.
func findKey(dir string, public sig.PublicKey) string {
	entries, _ := os.ReadDir(filepath.Join(dir, nodesDir))
	for _, entry := range entries {
		for _, name := range []string{keyFile, nextKeyFile} {
			path := filepath.Join(dir, nodesDir, entry.Name())
			if key, err := ReadKey(filepath.Join(path, name)); err == nil && key.Public() == public {
				return path
			}
		}
	}
	return filepath.Join(dir, nodesDir, public.String())
}
