package simulate

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// In these runs every storage node loses data, one after another, and the operator goes on as soon as the last one says
// that it is ready. So a node that is ready too soon loses saved data, which no single fault within the model shows.

// keptArchive fails the run if a file in an archive is replaced by other bytes.
type keptArchive struct {
	*sim.Archive
	run *run
}

func (a keptArchive) Put(name string, data *io.SectionReader) error {
	before, had := a.Files[name]
	err := a.Archive.Put(name, data)
	a.run.holds("archive_keeps_its_files", !had || bytes.Equal(before, a.Files[name]),
		"%s had %d bytes, and was replaced by %d", name, len(before), len(a.Files[name]))
	return err
}

// turns is a small network without liars, whose storage nodes may have archives.
type turns struct {
	*run
	storage  []*machine
	archives map[*machine]*sim.Archive
}

// smallRun is a network of four sequencers and four storage nodes, with no liars and no faults as yet.
func smallRun(seed uint64) *run {
	for ; ; seed += 1000 {
		r := newRun(seed, nil)
		if n := r.Network; n.Storage().Size() == 4 && n.Sequencers().Size() == 4 && !r.drops.alone && r.Apart == nil {
			r.calmAt, r.honestChains = 3*time.Second, r.traffic.chains()
			r.addNodes()
			r.supervise()
			return r
		}
	}
}

func newTurns(a archiving, seed uint64) *turns {
	s := &turns{run: smallRun(seed), archives: map[*machine]*sim.Archive{}}
	a.begin(s.run)
	s.storage = s.honest(wire.RoleStorage)
	for _, m := range s.storage {
		s.archives[m] = sim.NewArchive()
		a.equip(m, keptArchive{s.archives[m], s.run})
	}
	return s
}

// withAndWithoutArchives has a run without any too, since an archive tells a node that its disk is not new, and makes its start slower.
func withAndWithoutArchives(t *testing.T, seed uint64, stage func(*turns, *testing.T)) {
	t.Parallel()
	eachArchiving(t, func(t *testing.T, a archiving) { stage(newTurns(a, seed), t) })
	bare := &turns{run: smallRun(2)} // whose batches live for 3 s
	bare.storage = bare.honest(wire.RoleStorage)
	t.Run("without", bare.parallel(stage))
}

func (s *turns) parallel(stage func(*turns, *testing.T)) func(*testing.T) {
	return func(t *testing.T) {
		t.Parallel()
		stage(s, t)
	}
}

// fill sends traffic, and runs until it has ended and every node has archived some of it.
func (s *turns) fill(t *testing.T) {
	s.scheduleTraffic()
	s.RunUntil(s.calmAt-s.Elapsed(), s.broken)
	require.True(t, s.recovers(), s.result)
	s.Run(12 * time.Second)
	for _, archive := range s.archives {
		require.NotEmpty(t, archive.Files)
	}
}

// inTurn harms each storage node once all are ready.
func (s *turns) inTurn(t *testing.T, harm func(*machine)) {
	for _, m := range s.storage {
		harm(m)
		s.start(m)
		require.True(t, s.await(s.unreadyStorage), s.result)
	}
}

func (s *turns) unreadyStorage() string {
	if i := slices.IndexFunc(s.storage, func(m *machine) bool { return !m.ready() }); i >= 0 {
		return s.storage[i].String() + " is not ready"
	}
	return ""
}

// end restarts every node, so that nothing is answered from memory, and makes all checks.
func (s *turns) end(t *testing.T) {
	for _, m := range s.machines {
		s.reboot(m)
	}
	if s.calmAt = s.Elapsed(); s.recovers() {
		s.inspect()
	}
	require.Empty(t, s.result.Violations, s.result.Setup)
	require.Positive(t, s.result.Seen["checked/saved_data"])
}

func TestFirstFoldersInTurnLoseNothing(t *testing.T) {
	withAndWithoutArchives(t, 2, (*turns).putBackFirstFolders)
}

func (s *turns) putBackFirstFolders(t *testing.T) {
	s.fill(t)
	s.inTurn(t, func(m *machine) { m.Rewind(sim.NewDisk()) })
	s.end(t)
}

func TestLostArchivesInTurnLoseNothing(t *testing.T) {
	t.Parallel()
	eachArchiving(t, loseArchivesInTurn)
}

func loseArchivesInTurn(t *testing.T, a archiving) {
	s := newTurns(a, 3)
	s.fill(t)
	var repairsAt time.Duration // past the wait that follows any start, which would hide a node that is ready too soon
	s.weather.add(&link{name: "slow repair", drops: true, hits: func(_, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Shards, *wire.FoundChunk:
			return to.ID.Role == wire.RoleStorage && s.Elapsed() < repairsAt
		}
		return false
	}})
	s.inTurn(t, func(m *machine) {
		m.Kill()
		clear(s.archives[m].Files)
		repairsAt = s.Elapsed() + 8*time.Second
	})
	s.end(t)
}

func TestOldDisksBesideAnArchiveLoseNothing(t *testing.T) {
	t.Parallel()
	eachArchiving(t, putBackOldDisks)
}

func putBackOldDisks(t *testing.T, a archiving) {
	s := newTurns(a, 4)
	backups := map[*machine]*sim.Disk{}
	for i, m := range s.storage { // each has the start of a segment that its archive gets whole
		s.After(s.calmAt/4+time.Duration(i)*s.calmAt/8, func() { backups[m] = m.Backup() })
	}
	s.fill(t)
	s.inTurn(t, func(m *machine) { m.Rewind(backups[m]) })
	s.Run(12 * time.Second) // for the old disks to archive
	s.end(t)
}

func TestWipesInTurnWhileOrderingStandsLoseNothing(t *testing.T) {
	withAndWithoutArchives(t, 5, (*turns).wipeBehindALateCertificate)
}

func (s *turns) wipeBehindALateCertificate(t *testing.T) {
	s.fill(t)
	var held []func()
	release := s.weather.add(&link{
		name: "late certificate", drops: true, hits: func(from, _ *sim.Node, m wire.Message) bool {
			certificate, is := m.(*wire.Certificate)
			if is {
				for _, sequencer := range s.honest(wire.RoleSequencer) {
					again := copyOf(certificate)
					held = append(held, func() { sequencer.Deliver(from.ID, again) })
				}
			}
			return is
		},
	})
	s.call(s.traffic.draw(true))
	s.RunUntil(time.Second, func() bool { return len(held) > 0 })
	require.NotEmpty(t, held)
	for _, m := range s.gateways { // which would store the batch again
		m.Kill()
	}
	s.weather.add(&link{
		name: "gateways deny their batches", drops: true, hits: func(from, to *sim.Node, m wire.Message) bool {
			ask, is := m.(*wire.AskOpen)
			if is {
				denial := &wire.OpenBatches{Request: ask.Request}
				s.After(0, func() { from.Deliver(to.ID, denial) })
			}
			return is
		},
	})
	s.inTurn(t, (*machine).Wipe)
	release()
	for _, deliver := range held { // the batch has expired by now, or else it must be there
		deliver()
	}
	s.Run(time.Second)
	s.end(t)
}
