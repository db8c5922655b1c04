package query

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxProvenBytes of a value fit in an answer, in hex and with the longest path.
	maxProvenBytes = 112 << 10
	// What a proof costs by itself, for each change since its slot, and for each key and each byte of those that it undoes.
	proofCost, seenKeyCost        = 30 * time.Microsecond, 200 * time.Nanosecond
	undoneKeyCost, undoneByteCost = 3 * time.Microsecond, 3 * time.Nanosecond
)

// Prover is that of a replica, for one slot.
type Prover = func(key []byte) (_ *proof.KeyPath, _ state.Undoing, _ error)

func isProof(r *read) bool { return r.Question.Query == proof.KeyQuery }

// prove answers a proof.KeyQuery. Its only error is resolve.ErrUnreadable.
func (r *round) prove(q *query) error {
	refuse := func(e *app.Error) error {
		q.Reading.Reason = wire.Reason{Cause: wire.Failed, Name: e.Code, Detail: e.Detail}
		return nil
	}
	var question proof.KeyQuestion
	if q.asked.Provisional {
		return refuse(app.ErrBadArguments.Withf("provisional state has no proofs"))
	} else if json.Unmarshal(q.asked.Question.Args, &question) != nil || len(question.Key) == 0 {
		return refuse(app.ErrBadArguments.Withf(`the arguments must be {"key": HEX}`))
	}
	r.using.Lock()
	defer r.using.Unlock()
	if r.cutOff.Load() {
		return nil
	}
	r.steps.Add(1) // as for a read, so that a slow disk does not count as a loop
	defer r.steps.Add(1)
	migrating, unknown := resolve.UnfinishedMigration(q.state)
	value, err := q.state.Read(string(question.Key))
	if err = cmp.Or(unknown, err); err != nil {
		return fmt.Errorf("%w: %w", resolve.ErrUnreadable, err)
	} else if migrating != nil {
		return refuse(migrating)
	} else if len(value) > maxProvenBytes {
		return refuse(app.ErrTooLarge.Withf("a proven value may have %d bytes", maxProvenBytes))
	}
	path, work, err := q.prover(question.Key)
	q.cost += proofCost + time.Duration(work.Seen)*seenKeyCost + time.Duration(work.Undone.Keys)*undoneKeyCost +
		time.Duration(work.Undone.Bytes)*undoneByteCost
	if errors.Is(err, state.ErrTooOld) {
		q.answer = q.asked.refusal(wire.ReadTooOld)
		return nil
	} else if err != nil {
		return err
	}
	q.Reading.Result, _ = json.Marshal(proof.KeyAnswer{Value: value, Path: codec.Encode(path)}) // hex cannot fail
	return nil
}
