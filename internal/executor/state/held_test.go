package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/knownbug"
)

func TestAViewLastsWhileItIsRead(t *testing.T) {
	const audited, keys = 100, 1500
	s := New(NewTable(), 0)
	apply := func(slot uint64) { check(s.Apply(slot, Changes{}.Add(numbered(slot%keys), numbered(slot)))) }
	slot := uint64(1)
	for ; slot < 4*ViewSlots; slot++ {
		if apply(slot); slot%audited != 0 {
			continue
		}
		view, kept := s.At(audited)
		require.True(t, kept, slot)
		require.Equal(t, audited, view.Size().Keys)
		for key := uint64(1); key < keys; key++ {
			if value := must(view.Read(numbered(key))); key <= audited {
				require.Equal(t, numbered(key), value)
			} else {
				require.Nil(t, value)
			}
		}
	}
	_, kept := s.At(audited + 1)
	require.False(t, kept)
	for ; slot < 5*ViewSlots; slot++ {
		apply(slot)
	}
	_, kept = s.At(audited)
	require.False(t, kept)
}

func TestAViewThatIsReadEndsOnceItHoldsTooMuch(t *testing.T) {
	const keys = 20
	s, kept := New(NewTable(), 0), true
	for key := range uint64(keys) {
		check(s.Apply(key+1, Changes{}.Add(numbered(key), make([]byte, 1<<20))))
	}
	for slot := uint64(keys + 1); kept; slot++ {
		require.Less(t, slot, uint64(2*ViewSlots))
		view, _ := s.At(keys)
		require.Len(t, must(view.Read(numbered(slot%keys))), 1<<20)
		check(s.Apply(slot, Changes{}.Add(numbered(slot%keys), nil)))
		_, kept = s.At(keys)
	}
}

func TestAViewLastsWhileItIsReadThoughManyKeysChange(t *testing.T) {
	const keysPerSlot = 150
	s := New(NewTable(), 0)
	for slot := uint64(1); slot < 3*ViewSlots; slot++ {
		var changes Changes
		for i := range uint64(keysPerSlot) {
			changes = changes.Add(numbered(slot*keysPerSlot+i), numbered(slot))
		}
		check(s.Apply(slot, changes))
		view, kept := s.At(1)
		require.True(t, kept, "the view ended after %d keys had changed", slot*keysPerSlot)
		require.Equal(t, numbered(1), must(view.Read(numbered(keysPerSlot))))
		require.Nil(t, must(view.Read(numbered((slot/2+2)*keysPerSlot))))
	}
}

func TestViewsOfAStateThatIsAllRewrittenShareTheMemoryThatItSpares(t *testing.T) {
	const keys, valueBytes = 400, 50 << 10
	for spare, lasting := range map[int]int{0: 0, 30 << 20: 1, 50 << 20: 2} {
		s := New(NewTable(), 0)
		s.folder = must(OpenFolder(vfs.NewMem(), "pages")).Within(keys*valueBytes + spare)
		valueIn := func(slot uint64) []byte { return append(numbered(slot), make([]byte, valueBytes)...) }
		var left int
		for slot := uint64(1); slot < 2*keys+ViewSlots+heldSlots; slot++ {
			var changes Changes
			if slot < 2*keys {
				changes = changes.Add(numbered(slot%keys), valueIn(slot))
			}
			check(s.Apply(slot, changes))
			left = 0
			for audited := uint64(keys); audited <= min(slot, keys+1); audited++ {
				if view, kept := s.At(audited); kept {
					written := audited - slot%keys
					require.Equal(t, valueIn(written), must(view.Read(numbered(written%keys))))
					left++
				}
			}
		}
		require.Equal(t, lasting, left, "with %d bytes to spare", spare)
	}
}

func TestAViewLastsWhileItIsReadThoughNoMemoryIsSpare(t *testing.T) {
	const keys, valueBytes = 400, 50 << 10
	s := New(NewTable(), 0)
	s.folder = must(OpenFolder(vfs.NewMem(), "pages")).Within(keys * valueBytes)
	var broken error
	for slot := uint64(1); slot < 2*keys+ViewSlots+heldSlots && broken == nil; slot++ {
		var changes Changes
		if slot < 2*keys {
			changes = changes.Add(numbered(slot%keys), append(numbered(slot), make([]byte, valueBytes)...))
		}
		if check(s.Apply(slot, changes)); slot < keys {
			continue
		}
		if view, kept := s.At(keys); kept {
			require.NotNil(t, must(view.Read(numbered(slot%keys))))
		} else {
			require.Greater(t, slot, uint64(keys+ViewSlots+keys/2), "it was held")
			broken = fmt.Errorf("the view ended in slot %d, while it was being read", slot)
		}
	}
	knownbug.Shows(t, broken)
}

func TestAHeldViewGivesNoFalseProof(t *testing.T) {
	const audited = 1
	s, tree, err := (*Folder)(nil).Load(nil).Finish(0)
	require.NoError(t, err)
	var top Top
	for slot := uint64(1); slot < 2*ViewSlots; slot += 100 {
		changes := Changes{}.Add(numbered(slot), numbered(slot))
		check(s.Apply(slot, changes))
		if check(tree.Apply(changes)); slot == audited {
			top = tree.Top()
		}
		view, kept := s.At(audited)
		require.True(t, kept)
		key := numbered(audited)
		then := twin{string(key): must(view.Read(key))}
		if _, _, _, err := tree.Prove(key, view, &top, slot); slot < ViewSlots || !errors.Is(err, ErrTooOld) {
			then.requireProven(t, tree, view, &top, int(slot), string(key))
		}
	}
}

func TestAViewLastsWhileItIsReadThoughLargeValuesAreRewritten(t *testing.T) {
	s := New(NewTable(), 0)
	check(s.Apply(1, Changes{}.Add(numbered(0), numbered(1))))
	for slot := uint64(2); slot < 100; slot++ {
		check(s.Apply(slot, Changes{}.Add(numbered(0), make([]byte, 1<<20))))
		view, kept := s.At(1)
		require.True(t, kept, slot)
		require.Equal(t, numbered(1), must(view.Read(numbered(0))))
		recent, _ := s.At(slot - 1)
		must(recent.Read(numbered(0)))
	}
	require.Len(t, s.heldViews(), 1, "reads of recent slots hold nothing")
}
