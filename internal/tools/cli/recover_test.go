package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/recovery"
)

func TestARecoveryRefusesMistakesAndCanBeCutShort(t *testing.T) {
	if testing.Short() {
		t.Skip("watches a log stand many times")
	}
	o := newOperator(t)
	o.run(exitRefused, "recover"+byTwoAdmins, "nothing to recover")

	o.nodes["sequencer:2"].Kill()
	o.nodes["sequencer:3"].Kill()
	o.awaitStatus(exitUnavailable, `"harborline recover"`)
	o.run(exitRefused, "recover", "LOST  No slot", "at least 1 of sequencer:2, sequencer:3")
	line := "recover --replace sequencer:3=" + strings.TrimSpace(o.keygen(false))
	o.run(0, line, "Nothing has been signed")
	o.run(exitRefused, line+" --key ann", "needs 2 of the admins, and has 1")
	o.run(0, line+" --key ann --out stale.recovery", "Signatures so far: 1")
	o.run(0, "keys new dan")
	o.run(exitBadInput, "recover sign stale.recovery --key dan", "dan is not one of")
	o.run(exitRefused, "recover sign stale.recovery --key ben --lose-after 999999", "loses nothing")
	o.run(0, "recover sign stale.recovery --key ben", "That is enough")

	// None of that has stopped a sequencer, so the log goes on, and leaves the plan behind.
	o.start("sequencer:2")
	o.run(exitRefused, "recover submit stale.recovery", "running again")
	o.nodes["sequencer:2"].Kill()
	o.run(exitRefused, "recover submit stale.recovery", "out of date")

	// A command that is cut short leaves one sequencer having renounced.
	o.run(0, line+byTwoAdmins+" --out cut.recovery")
	cut, err := readOrder(&Invocation{genesis: LocalDir + "/" + layout.GenesisFile, cmd: recoverCommand()}, "cut.recovery")
	require.NoError(t, err)
	answer, err := transport.Ask(t.Context(), cut.network, cut.network.Sequencers().Members[0], &wire.AskRenounce{Recovery: *cut.recovery})
	require.NoError(t, err)
	require.Empty(t, answer.(*wire.Renounced).Refusal)

	o.run(0, line+byTwoAdmins, "was not finished", "has begun era 2", "Start the new nodes now: sequencer:3")
	o.run(0, line+byTwoAdmins, "nothing more to sign", "Start the new nodes now: sequencer:3")
	o.run(exitRefused, "recover submit cut.recovery", "a later era has begun")
	o.start("sequencer:3")
	o.start("sequencer:2") // which has missed it all
	o.eventually("the network is healthy", func() bool {
		_, out, _ := o.try("status")
		return strings.Contains(out, "healthy") && strings.Contains(out, "in era 2")
	})
	o.run(exitRefused, line+byTwoAdmins, "nothing to recover")
	o.run(0, "audit", "no slot is lost")
}

func TestAMistypedRecoveryIsBadInput(t *testing.T) {
	member := fmt.Sprintf("%s@10.0.0.9:7500", sim.AdminKey.Public())
	for _, text := range []string{
		member, "sequencer=" + member, "sequencer:256=" + member, "executor:0=" + member, "storage:1=10.0.0.9:7500",
		"gateway:0=" + member, "storage:0=" + member + ",http://10.0.0.9",
	} {
		_, err := parseReplacement(text)
		require.Equal(t, exitBadInput, failureOf(err).exit, text)
	}
	_, err := (&recoverFlags{replace: []string{"storage:1=" + member, " storage:1 = " + member}}).wishes()
	require.ErrorContains(t, err, "storage:1 twice")
	_, err = (&recoverFlags{stoppedAt: "2027-01-08 09:30"}).wishes()
	require.ErrorContains(t, err, "with its zone")
}

func TestNobodySignsALossWithoutNamingItsSlot(t *testing.T) {
	era := &wire.Era{Kept: wire.LogEnd{Final: wire.FinalHeader{Header: wire.BlockHeader{Slot: 70}}}}
	f := &recoverFlags{approval: approval{keys: make([]signer, 1)}}
	require.ErrorContains(t, f.checkLoss(era), "add --lose-after 70")
	f.loseAfter = 7
	require.ErrorContains(t, f.checkLoss(era), "up to slot 70, not 7")
	f.loseAfter = 70
	require.NoError(t, f.checkLoss(era))
}

func TestAPlanSaysThatNoSequencerHasAllTheKeptSlots(t *testing.T) {
	upTo := func(slot wire.Slot) *wire.LogEnd {
		return &wire.LogEnd{Final: wire.FinalHeader{Header: wire.BlockHeader{Slot: slot}}}
	}
	leapt, restored := &wire.LogState{Tip: upTo(700), Lacks: true}, &wire.LogState{Tip: upTo(200)}
	warnings := func() []string {
		seat := recovery.Node{ID: wire.NodeID{Role: wire.RoleSequencer}}
		v := surveyView{survey: &recovery.Survey{Survivors: []recovery.Survivor{{Node: seat, LogState: leapt}, {Node: seat, LogState: restored}}}}
		v.checkPast(&recovery.Plan{Recovery: &wire.Recovery{Era: wire.Era{Kept: *upTo(700)}}})
		return v.Warnings
	}
	require.Contains(t, strings.Join(warnings(), ""), "No sequencer has all the slots up to 700")
	restored.Tip = upTo(700)
	require.Empty(t, warnings())
}

func FuzzARecoveryFileHoldsOnlyWithAProvenLog(f *testing.F) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}, sim.WithAdmin)
	f.Add([]byte{}, codec.Encode(new(wire.Recovery)))
	f.Fuzz(func(t *testing.T, registry, recovery []byte) {
		_, err := (&recoveryFile{Version: recoveryFileVersion, Network: n.ID, Registry: registry, Recovery: recovery}).order(n.Clone())
		require.Error(t, err)
	})
}
