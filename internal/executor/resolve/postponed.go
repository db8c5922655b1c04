package resolve

import "encoding/binary"

// A step pays nothing for the value that it replaces, so it could make one slot copy the whole state. A large value therefore stays
// where the old version's queries find it. The write is kept in its place, and made as the kept values are dropped.

const (
	maxCopiedBytes = 4 << 10
	// postponedMark begins a kept write, where a kept value begins with zero. The key's length, the key and the value follow.
	postponedMark = 1
)

func encodePostponed(w Write) []byte {
	head := binary.BigEndian.AppendUint16([]byte{postponedMark}, uint16(len(w.Key)))
	return append(append(head, w.Key...), w.Value...)
}

func postponedIn(kept []byte) (w Write, is bool) {
	if len(kept) == 0 || kept[0] != postponedMark {
		return w, false
	}
	size, rest := int(binary.BigEndian.Uint16(kept[1:])), kept[3:]
	if w.Key = string(rest[:size]); len(rest) > size {
		w.Value = rest[size:]
	}
	return w, true
}

// migratedState is a State with a migration's postponed writes.
type migratedState struct{ state State }

// keptKey returns where a write is postponed to, given what its key holds, or "" if it is made at once.
func (s migratedState) keptKey(key string, stored []byte) string {
	if len(stored) > maxCopiedBytes {
		if u := unmigratedIn(s.state.Get(unmigratedKey)); u.prefix != "" {
			return u.keyFor(key)
		}
	}
	return ""
}

// Get implements State.
func (s migratedState) Get(key string) []byte {
	stored := s.state.Get(key)
	if kept := s.keptKey(key, stored); kept != "" {
		if w, is := postponedIn(s.state.Get(kept)); is {
			return w.Value
		}
	}
	return stored
}
