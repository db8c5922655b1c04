// Command trie-speed times go-ethereum's path-based trie on Pebble, with the changes that "state-speed -dump" has written. It is the
// peer that a state on disk is compared with. Like that, it reads each key before it writes it, and has a root after each slot.
//
//	go run -C evm ./bench/trie-speed -keys 10000000 DUMP/zipf DUMP/uniform
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"

	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/executor/state"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// genesis stores the accounts of state-speed, and returns their root.
func genesis(disk ethdb.Database, keys int) common.Hash {
	paths := make([]common.Hash, keys)
	for i := range paths {
		account := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
		paths[i] = crypto.Keccak256Hash([]byte("balance/"), account[:])
	}
	slices.SortFunc(paths, common.Hash.Cmp)
	batch := disk.NewBatch()
	stack := trie.NewStackTrie(func(path []byte, _ common.Hash, blob []byte) {
		if rawdb.WriteAccountTrieNode(batch, path, blob); batch.ValueSize() > 4<<20 {
			check(batch.Write())
			batch.Reset()
		}
	})
	for _, path := range paths {
		check(stack.Update(path[:], binary.BigEndian.AppendUint64(nil, 1e9)))
	}
	root := stack.Hash()
	check(batch.Write())
	check(disk.Compact(nil, nil))
	return root
}

type chain struct {
	db   *triedb.Database
	root common.Hash
	slot uint64
}

func (c *chain) apply(changes state.Changes) {
	var paths, values [][]byte
	for key, value := range changes.All() {
		paths, values = append(paths, crypto.Keccak256(key)), append(values, value)
	}
	t := must(trie.New(trie.StateTrieID(c.root), c.db))
	check(t.Prefetch(paths))
	check(t.UpdateBatch(paths, values))
	root, nodes := t.Commit(false)
	c.slot++
	check(c.db.Update(root, c.root, c.slot, trienode.NewWithNodeSet(nodes), triedb.NewStateSet()))
	c.root = root
}

func main() {
	keys, perSlot := flag.Int("keys", 10_000_000, "accounts"), flag.Uint64("payments", 1600, "payments in a slot")
	flag.Parse()
	dir := must(os.MkdirTemp("", "trie-speed-"))
	defer os.RemoveAll(dir)
	const blockCacheMiB, openFiles = 512, 4096
	disk := rawdb.NewDatabase(must(pebble.New(dir, blockCacheMiB, openFiles, "", false)))
	c := &chain{root: genesis(disk, *keys)}
	debug.FreeOSMemory()
	c.db = triedb.NewDatabase(disk, &triedb.Config{PathDB: &pathdb.Config{
		TrieCleanSize: 512 << 20, WriteBufferSize: 256 << 20, TrienodeHistory: -1, SnapshotNoBuild: true,
	}})
	for _, path := range flag.Args() {
		dump, first := must(os.ReadFile(path)), c.slot
		began, used := time.Now(), cputime.Used()
		for len(dump) > 0 {
			size, n := binary.Uvarint(dump)
			c.apply(dump[n:][:size])
			dump = dump[n+int(size):]
		}
		took := time.Since(began).Seconds()
		fmt.Printf("%-8s %6.1f s, %6.1f s of CPU %.0f payments/s\n", filepath.Base(path), took, (cputime.Used() - used).Seconds(),
			float64((c.slot-first)**perSlot)/took)
	}
}
