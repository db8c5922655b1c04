package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestATimeoutIsDueToTheChainWhoseYesLeftTheDeciderNoTurn(t *testing.T) {
	s := newStory(t)
	aYesTooLateForTheDecider(s)
	for _, c := range s.chains[1:3] {
		require.Equal(t, []any{wire.TimedOut, wire.ChainID(2)}, []any{c.history[0].Reason.Cause, c.history[0].Culprit})
	}
}

func TestADeciderThatHadATurnIsBlamed(t *testing.T) {
	lastTurn := wire.DefaultParams().Deadline - wire.DefaultParams().ReportAge
	for age, culprit := range map[wire.Slot]wire.ChainID{lastTurn: 1, lastTurn + 1: 2} {
		s := newStory(t)
		s.cutOff, s.liar = 2, 2
		bundle := s.send(1, 1, legs{1: nil, 2: nil})
		s.run(int(age))
		s.cutOff, s.mail = 1, []wire.Report{{Chain: 2, Slot: s.slot, Verdicts: []wire.Verdict{
			{ID: bundle.id, Place: wire.Place{Slot: 1}, Chains: []wire.ChainID{1, 2}},
		}}}
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(int(s.params.ReportAge))
		require.Equal(t, culprit, s.expect(bundle, wire.TimedOut, 1+s.params.Deadline).Culprit)
	}
}

func TestALongErrorTextIsCutToWhatAReportCanCarry(t *testing.T) {
	l := aLongErrorText(t, wire.NewestRules)
	require.NoError(t, codec.Decode(codec.Encode(&l.own[0]), new(wire.Report)))
	require.Equal(t, "message_mismatch", l.own[0].Verdicts[0].Reason.Name)
}

func TestALongErrorTextOfOlderRulesIsRestoredAndNotReportedAgain(t *testing.T) {
	l := aLongErrorText(t, secondRules)
	l.restore()
	l.config.App = l.config.App.MachineUnder(wire.NewestRules)
	l.replica.Configure(l.config)
	for range l.config.Params.ReportAge {
		l.own = nil // no sequencer can read it
		l.step(resolve.Input{})
	}
	require.NoError(t, codec.Decode(codec.Encode(&l.own[0]), new(wire.Report)))
}
