package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

func TestAPlanKeepsAnUnfinishedBlockWhoseBatchAPackHas(t *testing.T) {
	for name, c := range map[string]struct {
		stripes, silent  int
		otherLog, rotten bool
		kept             int
	}{
		"enough stripes":                {stripes: 7, kept: 501},
		"too few":                       {stripes: 6, kept: 500},
		"a silent node may have one":    {stripes: 6, silent: 1, kept: 501},
		"the pack has another block":    {stripes: 12, otherLog: true, kept: 500},
		"the section's rows are rotten": {stripes: 12, rotten: true, kept: 500},
	} {
		s := newStage(t)
		s.tail, s.unheld = new(s.restoreWithTail(1)), 12
		s.stripes, s.otherLog, s.rotten = c.stripes, c.otherLog, c.rotten
		s.lose(wire.RoleStorage, 0, c.silent)
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}), name)
	}
}

// The lost log may have dropped the block, and packed its batch under another slot, where no repair looks.
func TestAPlanKeepsNoUnfinishedBlockWhoseBatchTheOrderedPacksLack(t *testing.T) {
	for name, c := range map[string]struct {
		otherLog bool
		lacking  wire.StorageCause
		kept     int
	}{
		"the pack has it":               {kept: 501},
		"the pack has another block":    {otherLog: true, kept: 500},
		"the nodes have yet to be sure": {otherLog: true, lacking: wire.StorageCatchingUp, kept: 501},
	} {
		s := newStage(t)
		s.tail, s.packed, s.stripes = new(s.restoreWithTail(1)), true, 12
		s.otherLog, s.lacking = c.otherLog, c.lacking
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}), name)
	}
}

// Slow archives may keep every node from repairing anything for many seconds.
func TestAPlanCutsNoSlotsThatStorageIsStillReadingFromAPack(t *testing.T) {
	for _, answer := range []wire.StorageCause{wire.StorageBusy, wire.StoragePacked} {
		s := newStage(t)
		s.restore(700)
		s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
		s.stand(1, 300, 700)
		s.save(1, 250)
		s.stripes, s.reading = 12, answer
		require.True(t, s.survey().Unsettled)
		require.Equal(t, 700, s.kept(recovery.Wishes{}))

		s.rotten = true
		require.Equal(t, 300, s.kept(recovery.Wishes{}))
	}
}

func TestAPlanCutsNoSlotsThatArchivesWhichFailMayHave(t *testing.T) {
	for name, c := range map[string]struct {
		stripes, failing int
		listsFail        bool
		kept             int
	}{
		"all refuse reads":                      {12, 12, false, 800},
		"all refuse lists too":                  {12, 12, true, 800},
		"half of them do":                       {12, 6, true, 800},
		"one does, and may complete the pack":   {6, 1, true, 800},
		"one does, and could not complete it":   {5, 1, true, 300},
		"a few do, and the others have nothing": {0, 3, true, 300},
	} {
		s := newStage(t)
		s.restore(800)
		s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
		s.stand(1, 300, 800)
		s.save(1, 250)
		s.stripes, s.failing, s.listsFail = c.stripes, c.failing, c.listsFail
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}), name)
	}
}

func TestAPlanCutsNoSlotsForStripesThatAnEarlierReleaseLeavesOut(t *testing.T) {
	s := newStage(t)
	s.restore(700)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
	s.stand(1, 300, 700)
	s.save(1, 250)
	s.stripes, s.reading, s.earlier = 12, wire.StorageBusy, true
	require.Equal(t, 700, s.kept(recovery.Wishes{}))

	s.stripes = 0
	require.Equal(t, 300, s.kept(recovery.Wishes{}))
}
