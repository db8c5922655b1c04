package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

// switched is a stage whose log has gone on to the next release's rules.
type switched struct {
	*stage
	end         *wire.LogEnd
	amendments  []wire.Amendment
	inRegistry  bool // or else only the sequencers' ends show it
	withoutVote bool
}

func newSwitched(t *testing.T) *switched {
	s := &switched{stage: newStage(t), amendments: []wire.Amendment{{Slot: lastSlot, Change: wire.SwitchTo(wire.NewestRules + 1)}}}
	h := s.header(lastSlot)
	h.Registry = s.network.Amended(s.amendments...).Registry()
	s.end = &wire.LogEnd{Final: wire.FinalHeader{Header: h, Finality: s.votes(wire.Finalize, &h)}}
	return s
}

func (s *switched) Ask(to []recovery.Node, question wire.Message) []wire.Message {
	answers, end := s.stage.Ask(to, question), *s.end
	if s.withoutVote {
		end.Final.Finality.Votes = end.Final.Finality.Votes[1:]
	}
	for i, answer := range answers {
		if s.withoutVote && to[i].ID.Index > 0 {
			continue
		} else if told, ok := answer.(*wire.KnownRegistry); ok && s.inRegistry {
			told.Registry = &wire.ProvenRegistry{Header: end.Final.Header, Finality: end.Final.Finality, Amendments: s.amendments}
		} else if state, ok := answer.(*wire.LogState); ok && state.Tip != nil {
			state.Tip, state.Amendments = &end, s.amendments
		}
	}
	return answers
}

func TestASurveyOfALogUnderNewerRulesSaysJustThat(t *testing.T) {
	for _, inRegistry := range []bool{true, false} {
		for _, program := range []wire.Program{{}, {Follows: true}} { // a network that is read from a folder is the latter's
			s := newSwitched(t)
			s.inRegistry = inRegistry
			_, err := recovery.Take(s.network.After(0).RunBy(program), s, recovery.Leads{}, time.Minute)
			require.ErrorIs(t, err, wire.ErrNewerRules)
		}
	}
}

func TestALiarCannotEndASurveyWithNewerRules(t *testing.T) {
	s := newSwitched(t)
	s.inRegistry, s.withoutVote = true, true
	survey, err := recovery.Take(s.network.After(0), s, recovery.Leads{}, time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, lastSlot, survey.FinalSlot())
}

// hanging is a stage whose storage nodes wait for their archives, so that a question for their debts takes all its time.
type hanging struct{ *stage }

const questionPatience = 5 * time.Second

func (s hanging) Ask(to []recovery.Node, question wire.Message) []wire.Message {
	if _, waits := question.(*wire.AskLacked); waits && len(to) > 0 {
		s.now = s.now.Add(questionPatience)
		return make([]wire.Message, len(to))
	}
	return s.stage.Ask(to, question)
}

func TestASurveyEndsInItsTimeWhileArchivesHang(t *testing.T) {
	const patience = 30 * time.Second
	s := hanging{newStage(t)}
	s.restore(700)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
	began := s.Elapsed()
	survey, err := recovery.Take(s.network.After(0), s, recovery.Leads{}, patience)
	require.NoError(t, err)
	require.True(t, survey.Unsettled)
	require.LessOrEqual(t, s.Elapsed()-began, patience+2*questionPatience)
}
