package client_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	judging "harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

const withdrawalsPath = "../clients/withdrawal-vectors.json"

// This uses only what release 0.5.0 has, so it runs there too, beside a copy of the vectors.
func TestALyingChainProvesOnlyTheEndingThatTheLogGaveARace(t *testing.T) {
	var v struct {
		Genesis                      wire.Genesis
		Submission, Section, Absence judging.Hex
		FinalHeader                  judging.Hex `json:"final_header"`
		Commit                       map[string]judging.Hex
		Races                        []struct {
			Name        string
			Commits     bool
			WithdrawnIn wire.Slot `json:"withdrawn_in"`
			Page        judging.Hex
		}
	}
	text, err := os.ReadFile(withdrawalsPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &v))
	n, err := wire.NewNetwork(&v.Genesis)
	require.NoError(t, err)
	judge, err := judging.NewVerifier(n).Judge(v.FinalHeader, vectorTime)
	require.NoError(t, err)
	var s wire.Submission
	require.NoError(t, codec.Decode(v.Submission, &s))
	require.NotEmpty(t, v.Races)
	for _, race := range v.Races {
		t.Run(race.Name, func(t *testing.T) {
			log := &vectorLog{n: n, section: v.Section, pages: []*wire.FoundSlices{{}}}
			require.NoError(t, codec.Decode(race.Page, log.pages[0]))
			settle := func(claim judging.Claim) (*judging.Abort, error) {
				claim.LogProofs = []wire.LogProof{{Chain: 2, Copy: wire.Place{Slot: 150, Batch: 1}, Until: 350}}
				ending, err := judge.Ending(judging.SubjectOf(n, s.Header.ID(), &s.Header), claim)
				require.NoError(t, err)
				return ending.Settle(log)
			}
			_, commitErr := settle(judging.Claim{
				Outcomes: [][]byte{v.Commit["proven_outcome"]}, Positions: []uint32{0},
				Attestations: judge.Attestations([][]byte{v.Commit["signed_attestation"]}),
			})
			abort, abortErr := settle(judging.Claim{Absences: [][]byte{v.Absence}})
			if race.Commits {
				require.NoError(t, commitErr)
				require.ErrorIs(t, abortErr, judging.ErrAllYes)
				return
			}
			require.ErrorIs(t, commitErr, judging.ErrNotAllYes)
			require.NoError(t, abortErr)
			require.Equal(t, []any{wire.TimedOut, race.WithdrawnIn, wire.ChainID(3)}, []any{abort.Reason.Cause, abort.Slot, abort.Culprit})
		})
	}
}
