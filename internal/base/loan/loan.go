// Package loan marks where a buffer that was lent is taken back, to be used again. Whoever still points into it then has a bug, which
// shows only once other bytes happen to land there. So a simulation spoils each such buffer at once.
package loan

import "sync/atomic"

var spoiling atomic.Bool

// Spoil has End overwrite its buffers from now on, in the whole process.
func Spoil() { spoiling.Store(true) }

// End takes a buffer back. Its content means nothing afterwards.
func End(buffer []byte) {
	if spoiling.Load() && len(buffer) > 0 {
		buffer[0] = 0xdb
		for done := 1; done < len(buffer); done *= 2 {
			copy(buffer[done:], buffer[:done])
		}
	}
}
