package changelog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

func readAll(l *Log, after wire.SlotRoot) (all []Record, _ error) {
	r, err := l.After(after)
	for record := new(Record); err == nil && record != nil; {
		if record, err = r.Next(); record != nil {
			all = append(all, *record)
		}
	}
	return all, err
}

func TestALogGivesAllThatFollowsAPositionOrSaysThatItIsGone(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		const limit = 4000
		dir := filepath.Join(parent, "changes")
		require.NoError(t, os.RemoveAll(dir))
		l, history, made, damaged := Open(dir, limit), []Record{{}}, 0, false
		defer func() { l.Close() }()
		require.NoError(t, l.Resume(history[0].SlotRoot))
		var lost []Record
		whole := 0 // the log has been written without a break from this index on
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 9).Draw(t, "count") {
					made++
					at := wire.SlotRoot{Slot: history[len(history)-1].Slot + 1 + wire.Slot(made%3), Root: sha256.Sum256(fmt.Append(nil, made))}
					history = append(history, Record{at, bytes.Repeat([]byte{byte(made)}, 1+made%150)})
					require.NoError(t, l.Append(history[len(history)-1]))
				}
			},
			"go back": func(t *rapid.T) {
				whole = rapid.IntRange(0, len(history)-1).Draw(t, "kept")
				lost, history = append(lost, history[whole+1:]...), history[:whole+1]
				l.Close()
				l = Open(dir, limit)
				require.NoError(t, l.Resume(history[whole].SlotRoot))
			},
			"damage": func(t *rapid.T) {
				paths, _ := filepath.Glob(dir + "/*")
				path := rapid.SampledFrom(paths).Draw(t, "file")
				data, _ := os.ReadFile(path)
				data[rapid.IntRange(0, len(data)-1).Draw(t, "byte")]++
				damaged = true
				require.NoError(t, os.WriteFile(path, data, 0o600))
			},
			"read": func(t *rapid.T) {
				from := rapid.IntRange(0, len(history)-1).Draw(t, "from")
				got, err := readAll(l, history[from].SlotRoot)
				if err != nil {
					require.ErrorIs(t, err, ErrGone)
					require.True(t, damaged || from < whole || len(history)-from > limit/400)
				} else {
					require.Len(t, got, len(history)-1-from)
				}
				require.Equal(t, fmt.Sprint(history[from+1:][:len(got)]), fmt.Sprint(got))
				for _, r := range lost[max(len(lost)-3, 0):] {
					_, err := l.After(r.SlotRoot)
					require.ErrorIs(t, err, ErrGone)
				}
			},
		})
	})
}

func TestAReaderHoldsLittleOfALargeRecord(t *testing.T) {
	dir := t.TempDir()
	l := Open(dir, 1<<30)
	defer l.Close()
	require.NoError(t, l.Resume(wire.SlotRoot{}))
	large, small := Record{SlotRoot: wire.SlotRoot{Slot: 1, Root: [32]byte{1}}}, Record{wire.SlotRoot{Slot: 2, Root: [32]byte{2}}, []byte{0, 0}}
	for i := range 40 {
		size := []int{0, 10, 100_000, partBytes, state.MaxValueBytes}[i%5]
		large.Changes = large.Changes.Add(bytes.Repeat([]byte{byte(i)}, state.MaxKeyBytes), bytes.Repeat([]byte{byte(i)}, size))
	}
	require.NoError(t, l.Append(large))
	require.NoError(t, l.Append(small))
	r, err := l.After(wire.SlotRoot{})
	require.NoError(t, err)
	var got state.Changes
	for more := true; more; more = r.Midway() {
		require.Zero(t, r.At)
		part, err := r.Next()
		require.NoError(t, err)
		require.Less(t, len(part.Changes), partBytes+state.MaxValueBytes)
		for key, value := range part.Changes.All() {
			got = got.Add(key, value)
		}
	}
	require.True(t, bytes.Equal(large.Changes, got))
	require.Equal(t, large.SlotRoot, r.At)
	next, err := r.Next()
	require.NoError(t, err)
	require.Equal(t, &small, next)

	data, err := os.ReadFile(l.path(l.files[0]))
	require.NoError(t, err)
	data[len(large.Changes)]++
	require.NoError(t, os.WriteFile(l.path(l.files[0]), data, 0o600))
	parts, err := readAll(l, wire.SlotRoot{})
	require.ErrorIs(t, err, ErrGone)
	require.Empty(t, parts, "no part of a damaged record is given")
}
