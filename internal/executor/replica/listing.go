package replica

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/executor/state"
)

// A migration of a state on disk holds up to maxListedBytes of keys, each of which takes listedKeyBytes besides itself.
const maxListedBytes, listedKeyBytes = 256 << 20, 24

// Keys implements resolve.Lister for a State. It reads all of that.
func (f *reader) Keys(prefix string) ([]string, error) {
	keys, _, err := firstKeys(f.source.(*state.State), prefix, "", math.MaxInt)
	return keys, err
}

// FirstKeys implements resolve.PartLister, in the same way.
func (f *reader) FirstKeys(prefix, after string) (keys []string, further uint64, _ error) {
	s, bytes := f.source.(*state.State), math.MaxInt
	if s.OnDisk() {
		bytes = maxListedBytes
	}
	return firstKeys(s, prefix, after, bytes)
}

// firstKeys drops the higher half of its list each time that passes its limit.
func firstKeys(s *state.State, prefix, after string, limit int) (keys []string, further uint64, err error) {
	var dropped string // the lowest of those, if there are any
	count, bytes := 0, 0
	err = s.EachKey(func(key []byte) {
		if len(key) < len(prefix) || string(key[:len(prefix)]) != prefix || string(key) <= after {
			return
		}
		if count++; dropped != "" && string(key) >= dropped {
			return
		}
		keys, bytes = append(keys, string(key)), bytes+listedKeyBytes+len(key)
		if bytes > limit && len(keys) > 1 {
			slices.Sort(keys)
			half := len(keys) / 2
			for _, key := range keys[half:] {
				bytes -= listedKeyBytes + len(key)
			}
			dropped = keys[half]
			keys = slices.Delete(keys, half, len(keys))
		}
	})
	return keys, uint64(count - len(keys)), err
}
