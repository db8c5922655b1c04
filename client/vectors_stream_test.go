package client_test

import (
	"encoding/hex"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// stream has a request, a reply with every kind of news, and the reply that refuses a stream. Tags 1 and 300 are the
// bundle, which commits. Tags 2 and 3 end on other outcomes of the same groups, and tag 4 has the other kinds of word.
// Tag 5 is the read that "reading" answers.
func (v vectors) stream(s *wire.Submission) object {
	request := &frame.Request{
		Ping: 77, Cancels: []uint64{9, 1 << 40},
		Submits: []frame.Submit{{Tag: 1, Provisional: true, Resent: true, Submission: codec.Encode(s)}},
		Reads: []frame.Read{{Tag: 5, Mode: frame.AtLeast, Slot: 300, Questions: []frame.Question{
			{Chain: 1, Question: wire.Question{Query: "balance", Args: []byte(`{"of":1}`)}},
		}}},
	}
	outcomes := make(wire.Outcomes, 11)
	for i := range outcomes {
		outcomes[i] = wire.Outcome{ID: wire.ID{byte(i)}, Place: place}
	}
	outcomes[4] = committed(s)
	tree, signed := outcomes.Tree(), map[wire.ChainID]*wire.SignedAttestation{}
	var b frame.Builder
	prove := func(chain wire.ChainID, index int) {
		if signed[chain] == nil {
			a := wire.Attestation{Chain: chain, Slot: 300, Root: sig.Hash{7}, Outcomes: tree.Root(), Count: 11, First: 10}
			signed[chain] = &wire.SignedAttestation{Statement: a, Signatures: vouch(v.n, &a)}
		}
		b.Prove(signed[chain], &wire.ProvenOutcome{Outcome: outcomes[index], Index: uint32(index), Proof: tree.Proof(index)})
	}
	decoded := func(inHex string) [][]byte {
		data, err := hex.DecodeString(inHex)
		require.NoError(v.t, err)
		return [][]byte{data}
	}
	b.Pong, b.FinalHeader = 77, codec.Encode(finalHeader(v.n, 400, vectorTime))
	b.Provisional = []frame.Provisional{{Tag: 1, Chain: 3, Result: []byte("1")}}
	for _, tag := range []uint64{1, 300} {
		b.Save(tag, place)
		b.Conclude(tag, frame.Timing{Accepted: time.Microsecond, Saved: 20 * time.Millisecond, Final: time.Second})
		prove(3, 4)
		prove(2, 4)
	}
	b.Conclude(2, frame.Timing{})
	prove(3, 10)
	b.Conclude(3, frame.Timing{})
	prove(3, 5)
	other := b.Conclude(4, frame.Timing{})
	other.Absences, other.LogProofs = decoded(v.absence(s)), []wire.LogProof{{Chain: 3, Copy: place, Until: 207}}
	b.Answers = []frame.Answer{{Tag: 5, Readings: decoded(v.reading())}}
	for _, tag := range []uint64{6, 7} {
		b.Refuse(tag, refusal.New(refusal.Overloaded, "full").On("chain-2").After(100*time.Millisecond))
	}
	end := &frame.Reply{End: &frame.Refusal{Code: refusal.Unauthorized, Message: "no key"}}
	inLines := &frame.Request{InLines: true, Submits: []frame.Submit{{Tag: 2}, {Tag: 300, Follows: []uint64{1, 2}}}}
	return object{
		"request": hexOf(request), "reply": hexOf(b.Finish()), "end": hexOf(end),
		"request_in_lines": hexOf(inLines), "reply_in_lines": hexOf(&frame.Reply{Waiting: []uint64{2}, OutOfTurn: []uint64{300}}),
	}
}
