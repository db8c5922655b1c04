package state

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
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

func folderOn(fs vfs.FS, memory int) *Folder { return must(OpenFolder(fs, "pages")).Within(memory) }

func (m twin) size() (s Size) {
	for key, value := range m {
		s.count(1, []byte(key), value)
	}
	return s
}

// draw makes random changes, each to another key. So many in ten are deletions.
func (m twin) draw(random *rand.Rand, keys, deletions int) (changes Changes) {
	for _, number := range random.Perm(keys)[:random.IntN(keys+1)] {
		key, size := strconv.Itoa(number), []int{1, 8, 8, 9, 60, inlineBytes, inlineBytes + 1, 3000}[random.IntN(8)]
		if m[key] = bytes.Repeat([]byte{byte(random.Uint32())}, size); random.IntN(10) < deletions {
			delete(m, key)
		}
		changes = changes.Add([]byte(key), m[key])
	}
	return changes
}

func (m twin) require(t require.TestingT, s *State, keys int) {
	require.Equal(t, m.size(), s.Size())
	for number := range keys {
		key := strconv.Itoa(number)
		require.True(t, bytes.Equal(m[key], must(s.Read([]byte(key)))), key)
	}
	var listed []string
	check(s.EachKey(func(key []byte) { listed = append(listed, string(key)) }))
	slices.Sort(listed)
	require.Equal(t, slices.Sorted(maps.Keys(m)), listed)
}

func (m twin) requireLoaded(t require.TestingT, l *Loader, keys int) (*State, *Tree) {
	s, tree, err := l.Finish(0)
	require.NoError(t, err)
	require.Equal(t, m.root(), tree.Root())
	m.require(t, s, keys)
	return s, tree
}

func (m twin) requireProven(t require.TestingT, tree *Tree, view View, top *Top, later int, key string) {
	siblings, bucket, _, err := tree.Prove([]byte(key), view, top, uint64(later))
	require.NoError(t, err)
	root := proof.RootOf(proof.ContentOf(m.root(), sig.Hash{}), sig.Hash{})
	path := codec.Encode(&proof.KeyPath{Siblings: siblings, Bucket: bucket})
	for _, value := range [][]byte{m[key], nil, []byte("another")} {
		answer := proof.KeyAnswer{Value: value, Path: path}
		require.Equal(t, bytes.Equal(value, m[key]), answer.Verify(root, []byte(key)) == nil)
	}
}

func sendPages(from *Files, to *Loader) {
	spans, _ := from.Spans(2000)
	for _, span := range spans {
		var keys Changes
		check(span.Each(func(key, value []byte) { keys = keys.Add(key, value) }))
		to.AddSorted(keys)
	}
}

// The stages lag as an executor's do: the tree behind the state, and the files behind both.
func TestNoMemoryChangesARoot(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keys := rapid.SampledFrom([]int{3, 12, 50, 250}).Draw(t, "keys")
		memory := rapid.SampledFrom([]int{1, 3000, 20_000, 100_000, math.MaxInt})
		fs, now := vfs.NewMem(), twin{}
		loader := folderOn(fs, memory.Draw(t, "memory")).Load(nil)
		loader.Fill(func() {
			loader.beside = rapid.Bool().Draw(t, "layers are written beside")
			for range random.IntN(3) {
				loader.Apply(now.draw(random, keys, 3))
				if loader.folder.memory < math.MaxInt && random.IntN(4) == 0 {
					loader.SpareMemory()
				}
				for number := range keys {
					require.Equal(t, now[strconv.Itoa(number)], loader.Get([]byte(strconv.Itoa(number))))
				}
			}
		})
		s, tree := now.requireLoaded(t, loader, keys)
		past, slots, rooted := []twin{maps.Clone(now)}, []Changes{nil}, 0
		tops := []Top{tree.Top()}
		var flush *Flush
		var walk Changes
		var flushed int
		for slot := 1; slot <= 12; slot++ {
			slots = append(slots, now.draw(random, keys, []int{0, 2, 5, 10, 10}[random.IntN(5)]))
			past = append(past, maps.Clone(now))
			check(s.Apply(uint64(slot), slots[slot]))
			for ; rooted < slot && random.IntN(4) > 0; rooted++ {
				check(tree.Apply(slots[rooted+1]))
				require.Equal(t, past[rooted+1].root(), tree.Root())
				tops = append(tops, tree.Top())
			}
			if flush == nil {
				flush, flushed = s.Flush(), slot
				walk, _ = s.Walk(new(Cursor), math.MaxInt)
			} else if rooted >= flushed {
				check(flush.Write())
				folder := folderOn(fs, memory.Draw(t, "memory after a restart"))
				folder.batches.Add(uint64(slot) << 32) // it writes beside the running state
				restarted := folder.Load(must(folder.Open(flush.Files().Encode())))
				peer := folderOn(vfs.NewMem(), memory.Draw(t, "memory of a peer")).Load(nil)
				restarted.Apply(walk)
				peer.Apply(walk)
				sendPages(flush.Files(), peer)
				past[flushed].requireLoaded(t, restarted, keys)
				past[flushed].requireLoaded(t, peer, keys)
				flush = nil
			}
			now.require(t, s, keys)
			for range 20 {
				key, then := strconv.Itoa(random.IntN(keys)), random.IntN(slot+1)
				view, _ := s.At(uint64(then))
				require.Equal(t, past[then][key], must(view.Read([]byte(key))))
				if require.Equal(t, past[then].size(), view.Size()); then <= rooted && random.IntN(4) == 0 {
					past[then].requireProven(t, tree, view, &tops[then], rooted, key)
				}
			}
		}
	})
}

func loadNumbered(folder *Folder, keys uint64, value []byte) (*State, *Tree) {
	loader := folder.Load(nil)
	for i := range keys {
		loader.Set(numbered(i), value)
	}
	s, tree, err := loader.Finish(0)
	check(err)
	return s, tree
}

func TestMemoryAndDiskStayBoundedWhileAStateGrows(t *testing.T) {
	t.Parallel()
	const memory, perSlot, slots = 256 << 10, 200, 100
	fs := vfs.NewMem()
	folder := folderOn(fs, memory)
	s, tree := loadNumbered(folder, 0, nil)
	var files *Files
	for slot := range uint64(slots) {
		var changes Changes
		for i := range uint64(perSlot) {
			changes = changes.Add(numbered(slot*perSlot+i), []byte("value"))
		}
		check(s.Apply(slot+1, changes))
		check(tree.Apply(changes))
		require.Less(t, tree.nodes.arena.used+s.WalkSize().Bytes, 2*memory)
		flush := s.Flush()
		check(flush.Write())
		files = flush.Files()
		check(folder.Sweep(folder.Batch(), files))
		require.False(t, s.Pressed())
	}
	require.True(t, s.OnDisk())
	require.Len(t, must(fs.List("pages")), files.Len())
	for _, f := range files.list {
		require.Less(t, int(f.packedBytes), 2*folder.fileBytes())
		for number := range int(f.pages) {
			require.LessOrEqual(t, f.page(number).length, folder.pageBytes())
		}
	}
}

func TestKeysThatAreAimedAtOnePageSplitIt(t *testing.T) {
	t.Parallel()
	folder, want := folderOn(vfs.NewMem(), 16<<10), twin{}
	loader := folder.Load(nil)
	for i := uint64(0); len(want) < 400; i++ {
		if p := pathOf(numbered(i)); p[0] == 0 && p[1] < 64 {
			want[string(numbered(i))] = bytes.Repeat([]byte{1}, lengthIf(i%50 == 0, 100_000))
			loader.Set(numbered(i), want[string(numbered(i))])
		}
	}
	s, _ := want.requireLoaded(t, loader, 0)
	for _, f := range s.paged.files.list {
		for number := range int(f.pages) {
			require.Less(t, f.page(number).length, 1000, "a long value is no part of its neighbours' page")
		}
	}
}

func lengthIf(long bool, length int) int {
	if long {
		return length
	}
	return 1
}

// Whichever byte rots, each way of reading fails or gives the truth, and a start after a failure finds the damage.
func TestEveryByteIsChecked(t *testing.T) {
	t.Parallel()
	const keys, memory = 24, 2000
	fs, want := vfs.NewMem(), twin{}
	loader := folderOn(fs, memory).Load(nil)
	var all Changes
	for i := range keys {
		key := strconv.Itoa(i)
		want[key] = bytes.Repeat([]byte{1}, lengthIf(i == 0, inlineBytes+1))
		all = all.Add([]byte(key), want[key])
	}
	loader.Apply(all)
	sound, _ := want.requireLoaded(t, loader, keys)
	encoded := sound.Flush().Files().Encode()
	start := func() (*State, *Tree, error) {
		folder := folderOn(fs, memory)
		files, err := folder.Open(encoded)
		if err != nil {
			return nil, nil, err
		}
		return folder.Load(files).Finish(0)
	}
	failures := 0
	for _, name := range must(fs.List("pages")) {
		f := must(fs.OpenReadWrite("pages/"+name, vfs.WriteCategoryUnspecified))
		flip := func(at int64) {
			b := []byte{0}
			must(f.ReadAt(b, at))
			must(f.WriteAt([]byte{b[0] ^ 4}, at))
		}
		for at := range must(f.Stat()).Size() {
			s, tree, err := start()
			require.NoError(t, err)
			flip(at)
			failed := false
			judge := func(err error, right bool) {
				if failed = failed || err != nil; err != nil {
					require.ErrorIs(t, err, ErrPages)
				} else {
					require.True(t, right)
				}
			}
			for key, value := range want {
				got, err := s.Read([]byte(key))
				judge(err, bytes.Equal(got, value))
			}
			got := twin{}
			err = s.paged.files.each(prefix{}, func(key, value []byte) { got[string(key)] = value })
			judge(err, assert.ObjectsAreEqual(want, got))
			err = tree.Apply(all)
			judge(err, tree.Root() == want.root())
			if _, _, err = start(); failed {
				require.ErrorIs(t, err, ErrPages)
				failures++
			}
			flip(at)
		}
	}
	require.Greater(t, failures, inlineBytes)
}

func TestPagesOutOfOrderAreRefused(t *testing.T) {
	for _, keys := range []Changes{
		Changes{}.Add([]byte("a"), present).Add([]byte("b"), present), // their paths begin with ca and 3e
		Changes{}.Add([]byte("a"), present).Add([]byte("a"), present),
		Changes{}.Add([]byte("a"), nil),
	} {
		loader := folderOn(vfs.NewMem(), 1).Load(nil)
		loader.AddSorted(keys)
		require.ErrorIs(t, loader.Err(), errUnsorted)
	}
}

func TestViewsReadBesideSlotsAndFlushes(t *testing.T) {
	t.Parallel()
	const keys, slots = 300, 40
	s, tree := loadNumbered(folderOn(vfs.NewMem(), 10_000), keys, []byte{0})
	var beside, writing sync.WaitGroup
	for slot := range byte(slots) {
		view, _ := s.At(uint64(slot))
		beside.Go(func() {
			for key := range uint64(keys) {
				assert.Equal(t, []byte{slot}, must(view.Read(numbered(key))))
			}
		})
		var changes Changes
		for key := range uint64(keys) {
			changes = changes.Add(numbered(key), []byte{slot + 1})
		}
		check(s.Apply(uint64(slot+1), changes))
		check(tree.Apply(changes))
		writing.Wait()
		flush := s.Flush()
		writing.Go(func() { check(flush.Write()) })
	}
	beside.Wait()
	writing.Wait()
	_, want := loadNumbered(nil, keys, []byte{slots})
	require.Equal(t, want.Root(), tree.Root())
}

func FuzzPages(f *testing.F) {
	s, _ := loadNumbered(folderOn(vfs.NewMem(), 1000), 20, present)
	var b packer
	var entries []entry
	check(s.paged.files.each(prefix{}, func(key, value []byte) { entries = append(entries, entryOf(key, value)) }))
	b.build(entries, 0)
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = decodeLabels(data)
		_ = (&proof.KeyAnswer{Path: data}).Verify(sig.Hash{}, present)
		packed(data).each(func(_, _ []byte) {})
		packed(data).hasItsLongValues()
	}, s.paged.files.Encode(), b.out, codec.Encode(&proof.KeyPath{Siblings: make([]byte, 96), Bucket: make([]byte, leafBytes)}))
}
