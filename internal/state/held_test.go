package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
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
	var broken error
	for slot := uint64(1); slot < 3*ViewSlots && broken == nil; slot++ {
		var changes Changes
		for i := range uint64(keysPerSlot) {
			changes = changes.Add(numbered(slot*keysPerSlot+i), numbered(slot))
		}
		check(s.Apply(slot, changes))
		if view, kept := s.At(1); kept {
			require.Equal(t, numbered(1), must(view.Read(numbered(keysPerSlot))))
		} else {
			require.Greater(t, slot, uint64(2*ViewSlots), "it was held")
			broken = fmt.Errorf("the view ended after %d keys had changed", slot*keysPerSlot)
		}
	}
	knownbug.Shows(t, broken)
}
