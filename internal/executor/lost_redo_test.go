package executor_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// takeAsEmpty gives up a batch that chain 1 has not run, and returns once its executors have saved.
func (w *world) takeAsEmpty(loss *wire.Loss) {
	loss.Unrun = []wire.Unrun{{Chain: 1, From: loss.Spans[0].First}}
	w.act(wire.Change{Loss: loss})
	w.Run(20 * time.Second)
}

// Only the first give-up has slots run again that the backup has. The chain pauses among those, for a slow batch.
func TestARecoveryThatUndoesTwoGiveUpsKeepsNothingOfEither(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a new note", "an old note", "an old note, read after the recovery", "a damaged note"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 1, sim.WithAdmin)
			kept := w.load(time.Second, 2)
			w.Run(time.Second)
			lost := w.sign("pay", payment{1, newcomer, 5}, 1)
			first, backup := w.loseBatchOf(lost)
			after := w.pay(1)
			w.submit(0, after)
			w.Run(time.Second)
			held, slow := maps.Clone(w.shards), w.pay(1)
			_, late := w.loseBatchOf(slow)
			w.shards = held
			restore := w.log.backup()
			w.takeAsEmpty(first)
			maps.Copy(w.shards, late)
			maps.Copy(backup, late)
			require.True(t, w.RunUntil(time.Minute, w.executor(1, 0).Core.Ready))
			w.Run(3 * time.Second)
			second, _ := w.loseBatchOf(w.pay(1))
			w.takeAsEmpty(second)
			note := codec.Encode(codec.Func(func(c *codec.Coder) { // as release 0.4.0 wrote it
				c.Version(1)
				codec.Uint(c, &second.Unrun[0].From)
				codec.Uint(c, &w.log.amendments[1].Slot)
			}))
			writeNotes := func() {
				for _, n := range w.executors() {
					require.NoError(t, disklog.WriteFile(n.Disk.FS, sim.Dir+"/redone", note))
				}
			}
			switch name {
			case "an old note":
				w.changeProgram(coins(0), writeNotes)
			case "an old note, read after the recovery":
				writeNotes()
			case "a damaged note":
				note = note[:1]
				writeNotes()
			}

			w.shards = backup
			era := w.recoverAt(restore)
			for _, n := range w.executors() {
				n.Teach(era)
			}
			w.Run(time.Second)
			w.requireOutcomes(append(kept, lost, after, slow))
			require.True(t, w.newcomerHas(1, 5))
		})
	}
}

// The numbers of lost slots are used again, so the later give-up can have the lower one.
func TestAGiveUpThatWasUndoneHidesNoneOfTheNextEra(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, sim.WithAdmin)
	kept := w.load(time.Second, 2)
	w.Run(time.Second)
	first, earlier := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0)
	second, _ := w.loseBatchOf(w.sign("pay", payment{2, newcomer, 3}, 1))
	restore := w.log.backup()
	w.Run(time.Minute)
	away := w.executor(1, 0)
	w.executor(1, 1).Kill()
	w.executor(1, 2).Kill()
	w.takeAsEmpty(second)
	away.Kill()
	w.recoverAt(restore)
	w.shards = earlier
	w.takeAsEmpty(&wire.Loss{Spans: append(first.Spans, second.Spans...)})
	for _, n := range w.executors() {
		require.NoError(t, n.Start())
	}
	w.Run(time.Second)
	w.requireOutcomes(kept)
	w.requireSameRoots(1)
	require.False(t, w.newcomerHas(1, 1))
}
