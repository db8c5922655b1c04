// Package record defines the bytes of an EVM chain: its calls, the records in their outcomes, and the keys of its state.
//
// A committed outcome lists all that its call did. So whoever follows a chain's verified outcomes, and applies their records to
// its first state in order, has its final state without running anything. wire.EVMBlocks divides those outcomes into blocks.
package record

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Record is one run of the EVM, or else a credit that a leg has made between two runs.
type Record struct {
	// Tx is as in eth_sendRawTransaction. That of a leg's call is unsigned. A credit has none, and no field but Writes.
	Tx   []byte
	From common.Address
	// Block and Time are as the EVM saw them. A call that was not final at once may have seen an earlier block than its own.
	Block, Time uint64
	Failed      bool
	GasUsed     uint64
	Prepaid     uint64       // what it has taken from its sender's purse, besides its Writes
	Logs        []*types.Log // with only their address, topics and data
	Writes      []Write
	Adds        []Add
	// Answers are what the bundle around a leg's call told it, so that the call can be run again.
	Answers []Answer
}

// Write gives a key a value. An empty one deletes it.
type Write struct {
	Key   string
	Value []byte
}

// Add raises one of the chain's counters.
type Add struct {
	Key    string
	Amount uint64
}

// Answer is a message or an open amount that a contract asked for.
type Answer struct {
	Found bool
	Data  []byte
}

// AllWrites adds that of the purse to its Writes. It takes the state before the record.
func (r *Record) AllWrites(get State) []Write {
	if r.Prepaid == 0 {
		return r.Writes
	}
	key := PurseKey(r.From)
	return append(slices.Clip(r.Writes), Write{key, app.EncodeCounter(get.Count(key) - r.Prepaid)})
}

// Apply passes each change of the state to set, after which get must show it. A nil value deletes the key.
func (r *Record) Apply(get State, set func(key string, value []byte)) {
	for _, w := range r.AllWrites(get) {
		set(w.Key, w.Value)
	}
	for _, a := range r.Adds {
		set(a.Key, app.EncodeCounter(get.Count(a.Key)+a.Amount))
	}
}

// Records are those of one outcome, in order.
type Records []Record

// Of returns the records in the result of a call with this method. They may share its bytes. An abort has none.
func Of(method string, result []byte) (records Records, err error) {
	if len(result) == 0 {
		return nil, nil
	}
	if IsLeg(method) {
		_, text, _ := bytes.Cut(result, []byte(`"records":"`)) // the last field of a LegResult, which followers need alone
		if result, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimSuffix(text, []byte(`"}`))); err != nil {
			return nil, err
		}
	}
	return records, codec.Decode(result, &records)
}

const (
	version   = 1
	maxTopics = 4
	maxBytes  = wire.MaxLargeResultBytes
	maxItems  = 1 << 16 // a log, the cheapest, takes 375 gas
)

// Code implements codec.Value.
func (list *Records) Code(c *codec.Coder) {
	c.Version(version)
	codec.List(c, (*[]Record)(list), MaxCalls+2)
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	c.Bytes(&r.Tx, maxBytes)
	c.Fixed(r.From[:])
	codec.Uint(c, &r.Block)
	codec.Uint(c, &r.Time)
	c.Bool(&r.Failed)
	codec.Uint(c, &r.GasUsed)
	codec.Uint(c, &r.Prepaid)
	codec.Each(c, &r.Logs, maxItems, codeLog)
	codec.List(c, &r.Writes, maxItems)
	codec.List(c, &r.Adds, maxItems)
	codec.List(c, &r.Answers, maxItems)
}

func codeLog(c *codec.Coder, log **types.Log) {
	if c.Decoding() {
		*log = new(types.Log)
	}
	l := *log
	c.Fixed(l.Address[:])
	codec.Each(c, &l.Topics, maxTopics, func(c *codec.Coder, topic *common.Hash) { c.Fixed(topic[:]) })
	c.Bytes(&l.Data, maxBytes)
}

// Code implements codec.Value.
func (w *Write) Code(c *codec.Coder) {
	c.String(&w.Key, app.MaxKeyBytes)
	c.Bytes(&w.Value, maxBytes)
}

// Code implements codec.Value.
func (a *Add) Code(c *codec.Coder) {
	c.String(&a.Key, app.MaxKeyBytes)
	codec.Uint(c, &a.Amount)
}

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Coder) {
	c.Bool(&a.Found)
	c.Bytes(&a.Data, wire.MaxMessageBytes)
}
