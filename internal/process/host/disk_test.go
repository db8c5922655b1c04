package host

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

// directCounter counts the direct writes that needed no thread, and can refuse them all.
type directCounter struct {
	node.Env
	refuse  bool
	written int
}

func (c *directCounter) WriteDirect(file vfs.File, data []byte, offset int64, done func(error)) {
	if c.refuse {
		c.After(0, func() { done(node.ErrWouldBlock) })
		return
	}
	c.Env.WriteDirect(file, data, offset, func(err error) {
		if !errors.Is(err, node.ErrWouldBlock) {
			c.written++
		}
		done(err)
	})
}

// Each record is read back at once, through the system's cache, while the next is being written past it.
func TestALogOnARealDiskKeepsItsRecordsWithOrWithoutDirectWrites(t *testing.T) {
	const count = 120
	record := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i*i%90_001) }
	opts := disklog.Options{SegmentBytes: 1 << 20, ZeroAhead: 128 << 10}
	for _, refuse := range []bool{false, true} {
		dir, env := t.TempDir(), &directCounter{refuse: refuse}
		log, err := disklog.Open(vfs.Default, dir, opts)
		require.NoError(t, err)
		h := start(t, func(cfg node.Config) {
			env.Env = cfg.Env
			writer := disklog.NewWriter(env, log)
			var write func(i int)
			write = func(i int) {
				writer.Append(record(i), func(at disklog.Position) {
					if got, err := log.Read(at); err != nil || !bytes.Equal(got, record(i)) {
						cfg.Stop(errors.Join(err, errors.New("a record does not read back")))
					} else if i+1 == count {
						cfg.Stop(nil)
					} else {
						write(i + 1)
					}
				})
			}
			write(0)
		})
		require.NoError(t, h.Wait(t.Context()))
		t.Logf("%d of %d groups needed no thread", env.written, count)

		reopened, err := disklog.Open(vfs.Default, dir, opts) // as after a kill
		require.NoError(t, err)
		found := 0
		require.NoError(t, reopened.Replay(0, func(e disklog.Entry) bool {
			require.NoError(t, e.Damage)
			require.True(t, bytes.Equal(record(found), e.Data))
			found++
			return true
		}))
		require.Equal(t, count, found)
		require.NoError(t, errors.Join(reopened.Close(), log.Close()))
	}
}
