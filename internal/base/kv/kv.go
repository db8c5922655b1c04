// Package kv is an ordered store for data that can be recomputed, such as an index.
//
// Writing waits for no sync, but it may wait for room on a full disk. A crash takes the store back to the end of some
// earlier batch, never to the middle of one, and never to before the last Flush. A Slate is for a few bytes,
// where a store would cost too much.
package kv

// MinRoomBytes of the disk must be free for a store to begin writing.
const MinRoomBytes = 8 << 20

// Store is safe for concurrent use. While its work in the background fails, Flush and Commit return that error.
type Store interface {
	// Get returns a copy of a key's value, or nil if there is none.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from low up to but without high, in order and as of one moment, until visit returns
	// false. A nil high has no bound. The bytes are valid only during the visit.
	Scan(low, high []byte, visit func(key, value []byte) bool) error
	// NewBatch starts an atomic write.
	NewBatch() Batch
	// Flush makes every committed batch durable.
	Flush() error
	// Full reports whether a write is waiting for room. It never blocks.
	Full() bool
	// Close flushes and closes.
	Close() error
}

// Batch is a group of writes that take effect together. It copies what it is given.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys from low up to but without high.
	DeleteRange(low, high []byte)
	// Commit applies the writes, and ends the batch.
	Commit() error
}
