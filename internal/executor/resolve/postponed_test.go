package resolve_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
)

const blobCount, blobBytes = 100, 100_000

// blobKeeper's second version empties most blobs, shortens the others twice, and then takes some slots to drop what it has kept.
func blobKeeper(version uint32) *app.Application {
	a := app.New("scripted", version)
	app.Query(a, "size", "", func(v *app.View, _ app.None) (size [2]int, _ error) {
		return [2]int{int(version), len(v.Get("blob0")) + len(v.Get("blob1")) + len(v.Get("blob99"))}, nil
	})
	if version == 1 {
		return a
	}
	app.Migrate(a, func(ctx *app.Context) error {
		for i := range blobCount {
			ctx.Set(fmt.Sprint("blob", i), []byte("short")[:max(5-i, 0)])
		}
		return nil
	})
	for step := range 5 {
		app.Migrate(a, func(ctx *app.Context) error {
			ctx.Set("blob0", append(ctx.Get("blob99"), ctx.Get("blob1")[1:]...))
			for i := range 2000 {
				ctx.Set(fmt.Sprint(step, "/", i), nil)
			}
			return nil
		})
	}
	return a
}

func TestAMigrationCopiesNoLargeValueThatItReplaces(t *testing.T) {
	old, next := blobKeeper(1), blobKeeper(2)
	mendedSinceFourth(t, func(s *story) bool {
		c, peak, answers := s.chains[1], 0, map[string]int{}
		for i := range blobCount {
			key, blob := fmt.Sprint("blob", i), bytes.Repeat([]byte{1}, blobBytes)
			c.dense.state[key], c.sparse.state[key] = blob, blob
		}
		s.run(1)
		c.configure(func(c *resolve.Config) {
			c.App, c.Upgraded, c.Earlier, c.Versions = next.MachineUnder(c.App.Rules()), 2, []app.Machine{old}, []app.Machine{old, next}
		})
		for s.run(1); c.dense.Migrating(); s.run(1) {
			require.NoError(s.t, c.restore(s.slot))
			size := 0
			for key, value := range c.dense.state {
				if !strings.HasPrefix(key, "blob") {
					size += len(value)
				}
			}
			peak = max(peak, size)
			answers[string(s.query("size", "{}"))]++
		}
		require.Len(s.t, answers, 2)
		require.Positive(s.t, answers["[1,300000]"]*answers["[2,7]"], answers)
		require.Equal(s.t, "[2,7]", string(s.query("size", "{}")))
		require.Len(s.t, c.dense.state, keyCount+5)
		return peak < blobCount*blobBytes/10
	}, func(c *resolve.Config) { c.App = old })
}
