package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/kv/pebblekv"
)

// The first byte of a key names its table. Numbers are big-endian, and ^ inverts one, so that a scan meets the newest first.
const (
	tableBlocks  = 'b' // ^block: the header, and where the follower goes on
	tableCredits = 'c' // block: its credits, if it has any
	tableHashes  = 'h' // a block's hash: its number
	tableLogs    = 'l' // term, block: the transactions that have a log with the term
	tablePlaces  = 'p' // a transaction's hash: its key in tableTxs
	tableState   = 's' // length, key, ^block: the value from that block on
	tableTxs     = 't' // block, index: the transaction with its record
)

// A block of format 1 has the same layout, but its legs' calls have the nonces of version 4 of the rules, whatever its slots.
const diskFormat = 2

// disk has all blocks up to one. Each is written in one batch, and a crash loses only the last batches.
//
// Its readers return no errors, because the EVM can take none from its state. A failed read calls onFailure, and panics with a
// readFailure, so that it never becomes an answer.
type disk struct {
	db        kv.Store
	dir       string
	onFailure func(error)
}

type readFailure struct{ error }

// catchReadFailure is to be deferred.
func catchReadFailure(err *error) {
	if cause := recover(); cause != nil {
		failure, is := cause.(readFailure)
		if !is {
			panic(cause)
		}
		*err = failure.error
	}
}

// openDisk begins an empty folder with the first block, which has the identity as its extra data, and may take seconds to make.
func openDisk(fs vfs.FS, dir string, identity []byte, first func() (*block, error), onFailure func(error)) (*disk, error) {
	db, err := pebblekv.OpenLarge(fs, dir, slog.Default())
	if err != nil {
		return nil, fmt.Errorf("%w\nEach server needs a folder of its own. If this one is damaged, delete it, and the server rebuilds it", err)
	}
	d := &disk{db, dir, onFailure}
	if err := d.begin(identity, first); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

func (d *disk) begin(identity []byte, first func() (*block, error)) (err error) {
	defer catchReadFailure(&err)
	if stored := d.block(0); stored != nil && !bytes.Equal(stored.header.Extra, identity) {
		return fmt.Errorf("%s has the blocks of another chain: name another folder, or delete it", d.dir)
	} else if stored != nil {
		return nil
	}
	b, err := first()
	if err != nil {
		return err
	}
	return d.write(b)
}

// unlessFull abandons the work once a write waits for room. A server that waited too would give old blocks as the latest.
func (d *disk) unlessFull(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	for looks := time.Tick(time.Second); !d.db.Full(); {
		select {
		case err := <-done:
			return err
		case <-looks:
		}
	}
	return fmt.Errorf("the disk of %s is full: make room, and start the server again", d.dir)
}

func (d *disk) check(err error) {
	if err != nil {
		err = fmt.Errorf("reading %s: %w\nIf the folder is damaged, delete it, and the server rebuilds it", d.dir, err)
		d.onFailure(err)
		panic(readFailure{err})
	}
}

func (d *disk) get(key []byte) []byte {
	data, err := d.db.Get(key)
	d.check(err)
	return data
}

// first returns the lowest entry from low up to before high, or nils.
func (d *disk) first(low, high []byte) (key, data []byte) {
	d.check(d.db.Scan(low, high, func(k, v []byte) bool {
		key, data = bytes.Clone(k), append(data, v...)
		return false
	}))
	return key, data
}

func numberKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// numbersIn undoes numberKey for two numbers.
func numbersIn(key []byte) (first, second uint64) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[9:])
}

func hashKey(table byte, hash common.Hash) []byte { return append([]byte{table}, hash[:]...) }

func stateKey(key string, block uint64) []byte {
	prefix := binary.BigEndian.AppendUint16(append(make([]byte, 0, len(key)+12), tableState), uint16(len(key)))
	return binary.BigEndian.AppendUint64(append(prefix, key...), ^block)
}

// entriesOf passes all that is stored for a block, which must have its body.
func entriesOf(b *block, set func(key, value []byte)) {
	number := b.number()
	set(numberKey(tableBlocks, ^number), codec.Encode(b))
	set(hashKey(tableHashes, b.hash), binary.BigEndian.AppendUint64(nil, number))
	if len(b.body.credits) > 0 {
		set(numberKey(tableCredits, number), codec.Encode(&b.body.credits))
	}
	var data []byte
	for i, m := range b.txs {
		key := numberKey(tableTxs, number, uint64(i))
		data = codec.Append(data[:0], m)
		set(key, data)
		set(hashKey(tablePlaces, m.tx.Hash()), key)
	}
	for key, bytes := range b.body.changes {
		set(stateKey(key, number), bytes)
	}
	for t, indexes := range termsIn(b.txs) {
		data = codec.Append(data[:0], &indexes)
		set(numberKey(tableLogs, uint64(t), number), data)
	}
}

func (d *disk) write(b *block) error {
	batch := d.db.NewBatch()
	entriesOf(b, batch.Set)
	return batch.Commit()
}

// rewind deletes the blocks that a later slot than this one closed, newest first.
func (d *disk) rewind(kept client.Slot) (err error) {
	defer catchReadFailure(&err)
	for b := d.head(); b.closedBy > kept; b = d.head() {
		b.txs, b.body.credits = slices.Collect(d.transactions(b)), d.credits(b)
		written := overlayOn(func(string) []byte { return nil }) // only its keys matter
		for _, m := range b.txs {
			written.apply(m.record)
		}
		for _, c := range b.body.credits {
			written.apply(&c.record)
		}
		b.body.changes = written.changes
		batch := d.db.NewBatch()
		entriesOf(b, func(key, _ []byte) { batch.Delete(key) })
		if err := batch.Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) head() *block {
	_, data := d.first([]byte{tableBlocks}, []byte{tableBlocks + 1})
	return d.decodeBlock(data)
}

func (d *disk) block(number uint64) *block {
	return d.decodeBlock(d.get(numberKey(tableBlocks, ^number)))
}

func (d *disk) hashed(hash common.Hash) *block {
	if number := d.get(hashKey(tableHashes, hash)); number != nil {
		return d.block(binary.BigEndian.Uint64(number))
	}
	return nil
}

func (d *disk) decodeBlock(data []byte) *block {
	if data == nil {
		return nil
	}
	b := &block{stored: true}
	d.check(codec.Decode(data, b))
	return b
}

func (d *disk) transaction(hash common.Hash) *minedTx {
	key := d.get(hashKey(tablePlaces, hash))
	if key == nil {
		return nil
	}
	number, index := numbersIn(key)
	return d.transactionAt(d.block(number), uint(index))
}

func (d *disk) transactionAt(b *block, index uint) *minedTx {
	return d.decodeTx(b, d.get(numberKey(tableTxs, b.number(), uint64(index))))
}

func (d *disk) transactions(b *block) iter.Seq[*minedTx] {
	return func(yield func(*minedTx) bool) {
		d.check(d.db.Scan(numberKey(tableTxs, b.number()), numberKey(tableTxs, b.number()+1), func(_, data []byte) bool {
			return yield(d.decodeTx(b, bytes.Clone(data)))
		}))
	}
}

func (d *disk) decodeTx(b *block, data []byte) *minedTx {
	m := &minedTx{block: b, record: new(record.Record)}
	d.check(codec.Decode(data, m))
	return m
}

func (d *disk) credits(b *block) (list credits) {
	if data := d.get(numberKey(tableCredits, b.number())); data != nil {
		d.check(codec.Decode(data, &list))
	}
	return list
}

func (d *disk) value(key string, block uint64) []byte {
	_, data := d.first(stateKey(key, block), append(stateKey(key, 0), 0))
	return data
}

// Code implements codec.Value, without the body.
func (b *block) Code(c *codec.Coder) {
	const maxBytes = 1024
	var header []byte
	if !c.Decoding() {
		header, _ = rlp.EncodeToBytes(b.header) // which has no negative number
	}
	c.VersionUpTo(&b.format, diskFormat)
	c.Bytes(&header, maxBytes)
	c.Fixed(b.hash[:])
	codec.Uint(c, &b.count)
	codec.Uint(c, &b.txBytes)
	codec.Uint(c, &b.closedBy)
	c.String(&b.next.cursor, maxBytes)
	b.next.blocks.Code(c)
	if c.Decoding() {
		if err := rlp.DecodeBytes(header, &b.header); err != nil {
			c.Fail("a header: %v", err)
		}
	}
}

// Code implements codec.Value. The record of a leg's call is stored with the transaction as which it is shown.
func (m *minedTx) Code(c *codec.Coder) {
	r := m.record
	if m.leg && !c.Decoding() {
		r = new(*r)
		r.Tx, _ = m.tx.MarshalBinary() // which has no negative number
	}
	r.Code(c)
	c.Bool(&m.leg)
	codec.Uint(c, &m.index)
	codec.Uint(c, &m.gasBefore)
	codec.Uint(c, &m.logsBefore)
	if c.Decoding() {
		m.tx = new(types.Transaction)
		if err := m.tx.UnmarshalBinary(r.Tx); err != nil {
			c.Fail("a transaction: %v", err)
		}
	}
}

// Code implements codec.Value.
func (list *credits) Code(c *codec.Coder) {
	codec.Each(c, (*[]credit)(list), math.MaxInt32, func(c *codec.Coder, each *credit) {
		codec.Uint(c, &each.before)
		each.record.Code(c)
	})
}
