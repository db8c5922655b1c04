package run_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// noter is a node with a table of notes.
type noter struct {
	*sim.Node
	world *sim.World
	cfg   node.Config
	notes *run.SharedNotes
}

func newNoter(t testing.TB, seed uint64) *noter {
	n := &noter{world: sim.NewWorld(seed, sim.NewNetwork(sim.SmallShape))}
	n.Node = n.world.Add(node.SharedSelf, func(cfg node.Config) (_ node.Core, err error) {
		n.cfg = cfg
		n.notes, err = run.OpenSharedNotes(cfg)
		return sim.Receiver(nil), err
	})
	require.NoError(t, n.Start())
	return n
}

func TestAPowerCutKeepsEverySharedNoteThatWasSaidToBeWritten(t *testing.T) {
	const chains = 100
	for seed := range uint64(30) {
		n := newNoter(t, seed)
		var written, begun byte
		for range 4 {
			n.CrashAtLaterSync(n.world.Rand.IntN(4))
			for n.Up() {
				begun++
				for chain := range wire.ChainID(chains) {
					n.notes.Put(chain, bytes.Repeat([]byte{begun}, 100), func(err error) {
						require.NoError(t, err)
						written = begun
					})
				}
				n.notes.Flush()
				n.world.Run(10 * time.Millisecond)
			}
			require.NoError(t, n.Start())
			for chain := range wire.ChainID(chains) {
				require.GreaterOrEqual(t, append(bytes.Clone(n.notes.Of(chain)), 0)[0], written)
			}
		}
	}
}

// commons gives a journal the notes of chain 1.
type commons struct {
	node.Commons
	*noter
}

func (c commons) EarlierNote() []byte { return c.notes.Of(1) }

func (c commons) EarlierFinalization() *wire.Decision { return c.notes.Finalization() }

func (c commons) Note(note []byte, finalization *wire.Decision, done func(error)) {
	c.notes.PutFinalization(finalization)
	c.notes.Put(1, note, done)
	c.notes.Flush()
}

func TestASharedNoteLastsAsLongAsItsChainsData(t *testing.T) {
	n := newNoter(t, 1)
	const dir = sim.Dir + "/seat"
	reopen := func(kept wire.Slot) *run.AnswerJournal {
		n.Kill()
		require.NoError(t, n.Start())
		cfg := n.cfg
		cfg.Dir, cfg.Commons = dir, commons{noter: n}
		require.NoError(t, cfg.FS.MkdirAll(dir, 0o700))
		j, err := run.OpenAnswerJournal(cfg, kept)
		require.NoError(t, err)
		return j
	}
	note := func(j *run.AnswerJournal, slot wire.Slot) {
		j.Note(slot, sig.Hash{byte(slot)}, func() {})
		require.True(t, n.world.RunUntil(time.Second, func() bool { return j.Noted() == slot }))
	}
	note(reopen(run.AllKept), 7)
	require.Empty(t, n.Disk.ReadFile(dir+"/answered"), "only the table was written")
	j := reopen(run.AllKept)
	require.EqualValues(t, 7, j.Earlier())
	require.ErrorIs(t, j.Confirm(sig.Hash{8}), run.ErrUnfaithful)

	note(j, 9)
	require.Zero(t, reopen(8).Earlier(), "an era has given that slot up")
	require.Zero(t, reopen(run.AllKept).Earlier(), "for good")

	note(reopen(run.AllKept), 5)
	require.EqualValues(t, 5, reopen(run.AllKept).Earlier())
	require.NoError(t, n.Disk.FS.RemoveAll(dir))
	require.Zero(t, reopen(run.AllKept).Earlier(), "the operator has emptied the chain's data")
	require.Zero(t, reopen(run.AllKept).Earlier())
}

func TestAFinalizationOutlastsAPowerCutWithItsNote(t *testing.T) {
	for _, shared := range []bool{false, true} {
		n := newNoter(t, 1)
		var noted *wire.Decision
		for slot := wire.Slot(1); slot < 40; slot++ {
			cfg := n.cfg
			if shared {
				cfg.Commons = commons{noter: n}
			}
			require.Equal(t, noted, run.EarlierFinalization(cfg))
			j, err := run.OpenAnswerJournal(cfg, run.AllKept)
			require.NoError(t, err)
			noted = &wire.Decision{Ballot: wire.Ballot{Kind: wire.Finalize, View: wire.View(slot)}, Votes: make([]wire.Endorsement, 20+slot)}
			j.Delivered(follower.Mark{}, noted)
			j.Note(slot, sig.Hash{}, func() {})
			require.True(t, n.world.RunUntil(time.Second, func() bool { return j.Noted() == slot }))
			n.Crash()
			require.NoError(t, n.Start())
		}
	}
}

func TestALaggingChainsNotesKeepALaterFinalization(t *testing.T) {
	for name, lost := range map[string]bool{"of this log": false, "of a lost log": true} {
		t.Run(name, func(t *testing.T) {
			n := newNoter(t, 1)
			finalize := func(network *wire.Network, view wire.View) *wire.Decision {
				final := sim.Final(network, wire.BlockHeader{Slot: wire.Slot(view), View: view})
				return final.Finality.Decision(&final.Header)
			}
			noteAndRestart := func(chain wire.ChainID, d *wire.Decision) {
				for range 2 { // which replaces both files
					n.notes.PutFinalization(d)
					n.notes.Put(chain, []byte{1}, func(err error) { require.NoError(t, err) })
					n.notes.Flush()
					n.world.Run(time.Second)
				}
				n.Crash()
				require.NoError(t, n.Start())
			}
			later, lagging := finalize(n.cfg.Network, 9), finalize(n.cfg.Network, 5)
			want := later
			if lost { // its votes are for another era's digest
				later.Votes, want = lagging.Votes, lagging
			}
			noteAndRestart(1, later)
			noteAndRestart(2, lagging)
			require.Equal(t, want, n.notes.Finalization())
		})
	}
}

func FuzzSharedNotesOpenWhateverTheirFilesHold(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 1, 0})
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, content []byte) {
		n := newNoter(t, 1)
		n.Kill()
		n.Disk.WriteFile(sim.Dir+"/notes-0", content)
		n.Disk.WriteFile(sim.Dir+"/answered", content)
		require.NoError(t, n.Start())
		run.EarlierFinalization(n.cfg)
	})
}
