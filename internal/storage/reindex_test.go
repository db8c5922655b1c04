package storage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

var errRot = errors.New("checksum mismatch")

// frailIndex is a node's index that can rot. Like a real one, it is gone once its folder is.
type frailIndex struct {
	kv.Store
	generation         int
	rotten, unopenable bool
	cursed             bool // each new one rots too
}

func (f *frailIndex) start(cfg node.Config) (node.Core, error) {
	open := cfg.OpenStore
	cfg.OpenStore = func(name string) (store kv.Store, err error) {
		dir := cfg.FS.PathJoin(cfg.Dir, name)
		if _, err := cfg.FS.Stat(dir); err != nil {
			f.generation, f.rotten, f.unopenable = f.generation+1, false, false
		}
		if f.unopenable {
			return nil, errRot
		}
		f.Store, err = open(fmt.Sprint(name, f.generation))
		return f, errors.Join(err, cfg.FS.MkdirAll(dir, 0o700))
	}
	return Start(cfg)
}

func (f *frailIndex) Get(key []byte) ([]byte, error) {
	if (f.rotten || f.cursed) && key[0] == batchKeys {
		return nil, errRot
	}
	return f.Store.Get(key)
}

func newFrailRig(t *testing.T) (*rig, *frailIndex) {
	index := new(frailIndex)
	return newRigWith(t, 1, func(cfg node.Config) (node.Core, error) {
		cfg.Archiving.Packing.RangeSlots = 1 // waste does not wait for packs that are behind
		return index.start(cfg)
	}), index
}

func TestADamagedIndexIsMadeAgainWithoutFetching(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*rig, *frailIndex){
		"found by a read": func(r *rig, index *frailIndex) {
			index.rotten = true
			r.reader.Send(&wire.AskShards{Sections: []wire.SectionName{{Batch: r.sent[0].root, Chain: 1}}},
				r.nodes[0].ID)
		},
		"found by the scrub": func(r *rig, index *frailIndex) {
			index.rotten = true
			r.Run(disklog.ScrubPause)
		},
		"found at the start": func(r *rig, index *frailIndex) {
			r.nodes[0].Kill()
			index.unopenable = true
			require.NoError(t, r.nodes[0].Start())
		},
		"deleted": func(r *rig, _ *frailIndex) {
			r.nodes[0].Kill()
			require.NoError(t, r.nodes[0].Disk.FS.RemoveAll("data/index"))
			require.NoError(t, r.nodes[0].Start())
			require.Empty(t, r.core(0).intake.inLog, "memory must not follow the log's length")
		},
		"and killed again and again meanwhile": func(r *rig, index *frailIndex) {
			index.unopenable = true
			for i := range 20 {
				r.nodes[0].Kill()
				require.NoError(t, r.nodes[0].Start())
				r.Run(245*time.Millisecond + time.Duration(i)*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, index := newFrailRig(t)
			for range 5 {
				r.send(r.seal(wire.MaxBatchBytes - 1)) // so that the scan takes more than one round
				r.load(200 * time.Millisecond)
			}
			orphan := r.send(r.seal(4<<20), 0)
			r.load(500 * time.Millisecond)
			damage(r, index)
			r.load(2 * time.Second)
			require.Equal(t, 2, index.generation)
			require.Len(t, r.sent[len(r.sent)-1].receipts, 12)

			r.Run(3 * flushEvery)
			require.Zero(t, r.metric(0, "fetch_bytes_total"))
			require.Equal(t, 12, r.metric(5, "least_redundancy"))
			require.Empty(t, r.ask(0, orphan).Shards)
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestANewIndexStillKnowsWhatIsOwed(t *testing.T) {
	t.Parallel()
	r, index := newFrailRig(t)
	r.load(time.Second)
	r.nodes[0].Kill()
	disk := r.nodes[0].Disk
	disk.WriteFile(disk.Files()[0], make([]byte, 100))
	index.unopenable = true
	r.cutRepair()
	require.NoError(t, r.nodes[0].Start())
	r.load(2 * time.Second)
	r.requireSignsUncounted()
	r.Filter = nil
	r.awaitReady(2*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestAnIndexThatKeepsFailingStopsTheNode(t *testing.T) {
	t.Parallel()
	r, index := newFrailRig(t)
	r.load(time.Second)
	index.cursed = true
	r.Run(disklog.ScrubPause + 5*time.Second)
	require.ErrorContains(t, r.nodes[0].Err, "check the disk")
}
