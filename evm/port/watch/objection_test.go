package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/port/books"
	"harborline.example/harborline/evm/port/ethereum"
)

var truth, lie = ethereum.Statement{Number: 3, Entries: 9}, ethereum.Statement{Number: 3, Entries: 9, Exits: common.Hash{1}}

func startGuardian(folder string) *guardian {
	g := &guardian{Port: &Port{Folder: folder}}
	g.memory.load(g.Port)
	return g
}

// readTo ends with a statement, or without a history.
func (g *guardian) readTo(t *testing.T, s ethereum.Statement) {
	if g.history.Store(nil); s.Number != 0 {
		g.history.Store(&history{Position: books.Position{Number: s.Number}, marks: map[uint64]mark{s.Number: {Statement: s}}})
	}
	require.NoError(t, g.memory.keep(t.Context()))
}

func (g *guardian) vetoes(s ethereum.Statement, proposed time.Time) bool {
	return g.objection(&ethereum.View{Block: new(types.Header)}, &ethereum.State{Proposed: &s, ProposedAt: uint64(proposed.Unix()), Delay: 3600}) != nil
}

func TestARestartedGuardianKnowsWhatItHasChecked(t *testing.T) {
	folder, proposed := t.TempDir(), time.Now().Add(-55*time.Minute)
	startGuardian(folder).readTo(t, truth)
	for range 2 {
		g := startGuardian(folder)
		for _, read := range []ethereum.Statement{{}, {Number: 2}} {
			g.readTo(t, read)
			require.False(t, g.vetoes(truth, proposed))
			require.True(t, g.vetoes(lie, proposed))
		}
	}

	// A recovery gives the number another statement, or ends the reading.
	for _, readings := range [][]ethereum.Statement{{lie}, {truth, {}}} {
		startGuardian(folder).readTo(t, truth)
		g := startGuardian(folder)
		for _, read := range readings {
			g.readTo(t, read)
		}
		require.True(t, g.vetoes(truth, proposed))
		require.True(t, startGuardian(folder).vetoes(truth, proposed))
	}
}

func TestAProposalThatIsSeenLateGetsTimeForItsCheck(t *testing.T) {
	for seen, vetoed := range map[time.Duration]time.Duration{0: 30, 29: 31, 35: 37, 44: 45, 50: 50} { // in minutes
		synctest.Test(t, func(t *testing.T) {
			g, proposed := startGuardian(t.TempDir()), time.Now()
			for time.Sleep(seen * time.Minute); !g.vetoes(truth, proposed); {
				time.Sleep(time.Second)
			}
			require.Equal(t, vetoed*time.Minute, time.Since(proposed))
		})
	}
	g := startGuardian(t.TempDir())
	g.readTo(t, truth)
	require.True(t, g.vetoes(lie, time.Now()), "a false one gets no time")
}
