package machine

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/record"
)

// bundle answers the system contract during one call of a leg.
type bundle interface {
	// open is found unless the call is one of a leg's Then, which can do nothing to its bundle.
	open() record.Answer
	// message is the next from a chain, after so many that this call has received.
	message(from app.ChainID, taken int) record.Answer
	amount(name string) record.Answer
	// depth is one byte: that of the errand whose leg this is, or 0.
	depth() record.Answer
	// number is the least and the most that a message says of a question, in eight bytes each.
	number(message []byte, q question) record.Answer
}

// question asks for one number of a query's answer.
type question struct {
	query string
	args  []byte
	field string
}

// liveBundle is the bundle of a leg that a chain runs.
type liveBundle struct {
	ctx  app.GasContext
	lack error // what the call last asked for in vain
}

func (b *liveBundle) open() record.Answer { return record.Answer{Found: true} }

func (b *liveBundle) message(from app.ChainID, taken int) record.Answer {
	data, found := b.ctx.PeekMessage(from, taken)
	if !found {
		b.lack = app.ErrMessages.Withf("the header lists no further message from chain %d", from)
	}
	return record.Answer{Found: found, Data: bytes.Clone(data)}
}

// amount fails the leg if it has no answer, even where the contract goes on.
func (b *liveBundle) amount(name string) record.Answer {
	amount, err := b.ctx.Amount(name)
	var value uint64
	if err == nil {
		value, err = amount.Value()
	}
	if err != nil {
		b.lack = err
		return record.Answer{}
	}
	return record.Answer{Found: true, Data: binary.BigEndian.AppendUint64(nil, value)}
}

func (b *liveBundle) depth() record.Answer {
	return record.Answer{Found: true, Data: []byte{b.ctx.ErrandDepth()}}
}

func (b *liveBundle) number(message []byte, q question) record.Answer {
	number, err := b.ctx.ReadNumber(message, q.query, q.args, q.field)
	if err != nil {
		b.lack = cmp.Or(b.lack, err)
		return record.Answer{}
	}
	return record.Answer{Found: true, Data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number.Min()), number.Max())}
}

// recordedBundle gives a record's answers again. Without any, it is a bundle that is not open.
type recordedBundle struct{ answers []record.Answer }

func (b *recordedBundle) next() (a record.Answer) {
	if len(b.answers) > 0 {
		a, b.answers = b.answers[0], b.answers[1:]
	}
	return a
}

func (b *recordedBundle) open() record.Answer                    { return b.next() }
func (b *recordedBundle) message(app.ChainID, int) record.Answer { return b.next() }
func (b *recordedBundle) amount(string) record.Answer            { return b.next() }
func (b *recordedBundle) depth() record.Answer                   { return b.next() }
func (b *recordedBundle) number([]byte, question) record.Answer  { return b.next() }
