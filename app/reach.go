package app

// A state of LargeStateBytes or more may be on a disk, where a key takes some 100 µs to read. No result may depend on a cache, so
// in such a state a call may use only MaxKeysPerCall different keys. Package apptest holds calls to that in any state. Queries, the
// genesis and migrations have no such limit. Nor, up to 13 GiB, has a version that the chain ran before version 4 of the rules.
const (
	LargeStateBytes = 64 << 20
	MaxKeysPerCall  = 960
)

var errManyStateKeys = ErrOutOfFuel.Withf("a call may use %d different keys once the state has %d MiB, unless it says AllowManyKeys",
	MaxKeysPerCall, LargeStateBytes>>20)

// AllowManyKeys frees the rest of a leg from MaxKeysPerCall. It can then hold up a chain whose state is on a disk for about 2 s, so
// check first that its signer may do that. Adding this to a call needs no new version while the call has never met the limit.
func (c *Context) AllowManyKeys() { c.bounded = false }

// reach is the keys that a call has used. Few calls come near the limit, so it tells them apart only past that many accesses.
type reach struct {
	first    []string
	distinct map[string]struct{}
}

func (r *reach) reset() { r.first, r.distinct = r.first[:0], nil }

// add reports whether the call is still within MaxKeysPerCall.
func (r *reach) add(key string) bool {
	if len(r.first) < MaxKeysPerCall {
		r.first = append(r.first, key)
		return true
	}
	if r.distinct == nil {
		r.distinct = make(map[string]struct{}, MaxKeysPerCall+1)
		for _, used := range r.first {
			r.distinct[used] = struct{}{}
		}
	}
	r.distinct[key] = struct{}{}
	return len(r.distinct) <= MaxKeysPerCall
}
