package app

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limits of one call or query. Passing one fails it.
const (
	MaxKeyBytes   = 256 // besides a table's name and its slash, so that every key fits every table
	MaxValueBytes = 1 << 20
	MaxCounter    = math.MaxInt64

	// MaxFuel bounds the use of state: about 16,000 small accesses, 4 MiB read, or 2 MiB written. See also MaxKeysPerCall.
	MaxFuel          = 4 << 20
	FuelPerAccess    = 256 // and one for each byte of the key and of a value read
	FuelPerByteSaved = 2
)

// MaxStoredKeyBytes bounds a key with its table's name.
const MaxStoredKeyBytes = wire.MaxNameBytes + len("/") + MaxKeyBytes

// ConstantPrefix starts the keys that only genesis and migrations may write. Reading one takes no hold.
const ConstantPrefix = "="

// IsConstant reports whether a key starts with ConstantPrefix.
func IsConstant(key string) bool { return strings.HasPrefix(key, ConstantPrefix) }

// View reads a chain's state. It is valid only until the call or query returns.
type View struct {
	host  Host
	chain ChainID
	time  wire.Time
	evm   EVMSetting
	rules wire.Rules
	carrier
	fuel int64  // what is left
	doom *Error // once set, the call has failed whatever it goes on to do

	origin
	earlier  []Machine
	readTime bool
	capsKeys bool // as Invocation.CapsKeys
	inherits bool // as Invocation.Inherits
	heritage *Heritage
	bounded  bool // by MaxKeysPerCall
	memory   *memory
	open     *openRun // nil unless the call's bundle has open amounts
}

type carrier = quirk.Carrier

// memory is what one run passes on to the next, so that its keys and small values take no allocation each.
type memory struct {
	keys   slab.Strings
	values slab.Of[byte] // those that the host gets, and may keep for a while
	copies slab.Of[byte] // those that the application gets
	events slab.Of[Event]
	buf    []byte // valid until the next use
	reach  reach
}

// Reader is a *View or a *Context.
type Reader interface{ view() *View }

func (v *View) view() *View { return v }

// Chain is the chain's own id.
func (v *View) Chain() ChainID { return v.chain }

// Time is, for a call, that of the latest slot that had anything for this chain. A leg commits with the time at
// which it said yes. Until then, calls with a later time wait for its keys, unless both only read a key or both only
// Add and Take. So no call sees what was stored at a later time than its own.
func (v *View) Time() time.Time {
	v.readTime = true
	return v.time.Std().UTC()
}

// Get returns a copy of a key's value, or nil if it has none.
func (v *View) Get(key string) []byte { return v.memory.copies.Clone(v.get(v.raw(key))) }

// AppendValue adds a key's value to buf. With a buffer on the stack, it is Get without an allocation.
func (v *View) AppendValue(buf []byte, key string) []byte { return append(buf, v.get(v.raw(key))...) }

// Count reads a counter. Unlike Add and Take, it may have to wait for the legs that are changing the counter.
func (v *View) Count(key string) uint64 { return v.count(v.raw(key)) }

func (v *View) count(key string) uint64 {
	count, ok := DecodeCounter(v.get(key))
	if !ok {
		v.stop(ErrWrongType)
	}
	return count
}

func (v *View) get(key string) []byte {
	if v.access(key); v.open.spread(key) > 0 {
		v.stop(ErrUnknownAmount)
	}
	value := v.host.Get(key)
	v.burn(len(value))
	return value
}

func (v *View) access(key string) {
	if len(key) == 0 || (len(key) > MaxKeyBytes && !v.fitsItsTable(key)) {
		v.stop(ErrTooLarge.Withf("a key must have 1 to %d bytes", MaxKeyBytes))
	}
	if v.bounded && !v.memory.reach.add(key) {
		v.stop(errManyStateKeys)
	}
	v.burn(FuelPerAccess + len(key))
}

func (v *View) fitsItsTable(key string) bool {
	name, own, _ := strings.Cut(key, "/")
	return !quirk.Of(v).ShortKeys && len(name) <= wire.MaxNameBytes && len(own) <= MaxKeyBytes
}

func (v *View) burn(fuel int) {
	if v.fuel -= int64(fuel); v.fuel < 0 {
		v.stop(ErrOutOfFuel)
	}
}

// fail dooms the call, and leaves it to the application to return.
func (v *View) fail(err *Error) error {
	if v.doom == nil {
		v.doom = err
	}
	return err
}

// stop dooms the call and unwinds it.
func (v *View) stop(err *Error) {
	_ = v.fail(err)
	panic(Halt{})
}

// Context is what a call can see and do. It is valid only until the call returns.
//
// Once one of its methods has returned an error the call has failed, even if it ignores the error. It may still
// choose the refusal that it returns.
type Context struct {
	View
	signer    Account
	key       Account
	session   bool
	limited   bool // as Invocation.Limited
	trial     bool // it is a dry run, which has no header
	straddles bool // as Invocation.Straddles
	forfeits  bool // as Invocation.Forfeits
	doubted   wire.Time
	depth     uint8 // of the errand that is being carried, or 0
	decider   ChainID
	chains    []ChainID
	messages  []Message
	handled   uint64 // a bit for each message that was sent or received
	events    []Event
	emitted   int // the bytes of their data
	genesis   bool
	migrating *program // whose migration this is a step of
	gas       uint64   // that a GasCall has used
	slowGas   uint64
	skipped   uint64 // as Result.SkippedGas
	ration    Ration
	told      []byte // by a GasCall

	begun                   []wire.LegCall // in a leg of several calls: those up to the one that is running
	claimed, claimedEarlier uint64

	payee   authority.Payee // inside PayTo
	counted bool            // a session has spent since that began, and neither placed an errand nor scheduled a call since

	discovered *[]TrialMessage // in a trial that takes whatever is sent
}

// Signer is the account that makes this call, whichever of its keys has signed the leg.
func (c *Context) Signer() Account { return c.signer }

// Set stores a copy of a value. An empty one deletes the key.
func (c *Context) Set(key string, value []byte) { c.set(c.raw(key), c.memory.values.Clone(value)) }

// Delete removes a key.
func (c *Context) Delete(key string) { c.set(c.raw(key), nil) }

func (c *Context) set(key string, value []byte) {
	if len(value) > MaxValueBytes {
		c.stop(ErrTooLarge.Withf("a value may have %d bytes", MaxValueBytes))
	}
	c.accessToWrite(key)
	c.burn(FuelPerByteSaved * len(value))
	if c.host.Set(key, value); c.open != nil {
		delete(c.open.counters, key)
	}
}

func (c *Context) accessToWrite(key string) {
	if c.access(key); IsConstant(key) && !c.genesis {
		c.stop(ErrConstant)
	}
}

// Add raises a counter, which starts at zero. It fails with ErrOverflow past MaxCounter.
func (c *Context) Add(key string, amount uint64) error {
	return c.change(c.raw(key), amount, 1, ErrOverflow)
}

// Take lowers a counter. It fails with ErrInsufficient below zero.
func (c *Context) Take(key string, amount uint64) error {
	return c.change(c.raw(key), amount, -1, ErrInsufficient)
}

func (c *Context) change(key string, amount uint64, sign int64, outOfRange *Error) error {
	return c.changeBy(key, Fixed(amount), sign, outOfRange)
}

func (c *Context) changeBy(key string, a Amount, sign int64, outOfRange *Error) error {
	err := c.changeUncapped(key, a, sign, outOfRange)
	if err == nil && c.session {
		c.spend(key, a, sign)
	}
	return err
}

func (c *Context) changeUncapped(key string, a Amount, sign int64, outOfRange *Error) error {
	c.accessToWrite(key)
	if err := c.move(key, a, sign, outOfRange); err != nil {
		return c.fail(err)
	}
	return nil
}

// move is a change of a counter once the call may use its key.
func (c *Context) move(key string, a Amount, sign int64, outOfRange *Error) *Error {
	amount := a.fixed
	if a.open != nil && !a.open.readable {
		return c.moveUnknown(key, a, sign, outOfRange)
	} else if a.open != nil {
		amount = a.open.value
	}
	if amount > MaxCounter {
		return outOfRange
	}
	if err := c.host.Change(key, sign*int64(amount)); err != nil {
		return err
	}
	return c.reserveMost(key)
}

// Send emits the next message that the bundle's header lists from this chain to another. It fails with
// ErrMessages unless the bytes are the same. A leg must send and receive all that the header lists for it.
//
// On a chain with a bank it refuses a message that reads as a payment, which the other chain would take for locked value.
func (c *Context) Send(to ChainID, data []byte) error {
	if p := c.program; p != nil && !quirk.Of(c).UnguardedNames && p.reserves(data, c.rules) {
		return c.fail(ErrMessages.Withf("the message to chain %d would pass for a payment: give its fields other names", to))
	}
	return c.SendReserved(to, data)
}

// SendReserved is Send for the library that called Application.ReserveMessages.
func (c *Context) SendReserved(to ChainID, data []byte) error {
	if c.isWord(data) {
		return c.fail(ErrMessages.Withf("the message to chain %d would pass for an errand's: give its first field another name", to))
	} else if bytes.HasPrefix(data, []byte(answerMark)) && !quirk.Of(c).NoErrands {
		return c.fail(ErrMessages.Withf("the message to chain %d would pass for a query's answer: give its first field another name", to))
	}
	return c.send(to, data)
}

// isWord marks the message by which a home vouches for an errand. A call that could send it could act for the chain's parties, and
// one that could receive it could take the place of an errand's leg.
func (c *Context) isWord(data []byte) bool { return errand.IsWord(data) && !quirk.Of(c).NoErrands }

func (c *Context) send(to ChainID, data []byte) error {
	if c.discovered != nil {
		return c.discover(to, data)
	}
	if listed, ok := c.next(c.chain, to); !ok || !bytes.Equal(listed, data) {
		return c.fail(ErrMessages.Withf("the header does not list this message to chain %d", to))
	}
	return nil
}

// Receive consumes the next message from another chain's leg. The bundle commits only if that leg sends it, but
// whether that chain is to be believed is for the application to say.
func (c *Context) Receive(from ChainID) ([]byte, error) {
	data, ok := c.next(from, c.chain)
	if !ok {
		return nil, c.fail(ErrMessages.Withf("the header lists no further message from chain %d", from))
	} else if c.isWord(data) {
		return nil, c.fail(ErrMessages.Withf("the message from chain %d is for an errand's leg", from))
	}
	return c.memory.copies.Clone(data), nil
}

// SendJSON is Send for the value as encoding/json writes it.
func (c *Context) SendJSON(to ChainID, value any) error {
	data, err := c.encodeJSON(value)
	if err != nil {
		return c.fail(refusal(err))
	}
	return c.Send(to, data)
}

// ReceiveJSON is Receive into the value that into points at, by the rules for arguments.
func (c *Context) ReceiveJSON(from ChainID, into any) error {
	data, err := c.Receive(from)
	if err != nil {
		return err
	}
	if err := c.DecodeJSON(data, into); err != nil {
		return c.fail(ErrMessages.Withf("the message from chain %d: %v", from, err))
	}
	return nil
}

func (c *Context) next(from, to ChainID) ([]byte, bool) {
	for i, m := range c.messages {
		if m.From == from && m.To == to && c.handled&(1<<i) == 0 {
			c.handled |= 1 << i
			return m.Data, true
		}
	}
	return nil, false
}

func (c *Context) checkMessages() error {
	for i, m := range c.messages {
		if (m.From == c.chain || m.To == c.chain) && c.handled&(1<<i) == 0 {
			return ErrMessages.Withf("the leg left out the message from chain %d to chain %d", m.From, m.To)
		}
	}
	return nil
}

// CounterBytes is the length of a stored counter.
const CounterBytes = 8

// EncodeCounter is how a counter is stored: eight bytes, big-endian, or nothing for zero.
func EncodeCounter(count uint64) []byte { return EncodeCounterIn(make([]byte, CounterBytes), count) }

// EncodeCounterIn is EncodeCounter in CounterBytes of the caller's memory.
func EncodeCounterIn(room []byte, count uint64) []byte {
	if count == 0 {
		return nil
	}
	binary.BigEndian.PutUint64(room, count)
	return room
}

// DecodeCounter reads a stored value, and reports whether it is a counter.
func DecodeCounter(value []byte) (uint64, bool) {
	if len(value) != CounterBytes {
		return 0, len(value) == 0
	}
	count := binary.BigEndian.Uint64(value)
	return count, count > 0 && count <= MaxCounter
}
