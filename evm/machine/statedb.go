package machine

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/stateless"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"harborline.example/harborline/evm/record"
)

// stateDB is the vm.StateDB of one run. It reads each key when it is first needed, and writes nothing.
//
// No cache may spare it a read: the keys that a run reads are those that it holds, so they must be the same on every replica.
type stateDB struct {
	get       record.State
	hooks     *tracing.Hooks
	keepNonce bool // of the sender
	system    system
	sender    *account
	prepaid   prepayment
	begun     bool // the gas has been bought
	ended     bool // only a tracer still asks
	// onUse is Options.OnSystemUse while the system contract runs.
	onUse func(common.Address, *common.Hash)

	accounts    map[common.Address]*account
	slots       map[slotID]*word
	transient   map[slotID]*common.Hash
	codes       map[common.Hash][]byte
	loaded      []*word // in the order of their first use
	precompiles []common.Address
	logs        []*types.Log
	refund      uint64

	journal []undo
	marks   []mark

	// The first accounts and slots of each run are in the same memory.
	accountRoom [16]account
	wordRoom    [48]word
}

// roomAt returns memory for a map's next entry.
func roomAt[T any](room []T, used int) *T {
	if used >= len(room) {
		return new(T)
	}
	clear(room[used : used+1])
	return &room[used]
}

// word is the value of one key.
type word struct {
	key         string // empty until it has been read
	before, now common.Hash
	owner       *account
	warm        bool // for a slot, as in EIP-2929
}

type account struct {
	nonce, balance, codeHash word
	address                  common.Address // like purse, once the balance has been read
	purse                    uint64
	warm                     bool
	created                  bool // it exists even if it is empty
	newContract, destroyed   bool
}

type slotID struct {
	address common.Address
	slot    common.Hash
}

// undo takes back one change: of a value, or else of a flag that was raised.
type undo struct {
	value *common.Hash
	was   common.Hash
	flag  *bool
}

// mark is a snapshot.
type mark struct {
	journal, logs, acts int
	refund              uint64
}

func newStateDB() *stateDB {
	s := &stateDB{
		accounts: map[common.Address]*account{}, slots: map[slotID]*word{},
		transient: map[slotID]*common.Hash{}, codes: map[common.Hash][]byte{},
	}
	s.system.db = s
	return s
}

// reset readies it for another run. It reports false if its maps have grown so much that clearing them would slow later runs.
func (s *stateDB) reset() bool {
	const mostEntries = 128
	if len(s.accounts)+len(s.slots)+len(s.transient) > mostEntries {
		return false
	}
	clear(s.accounts)
	clear(s.slots)
	clear(s.transient)
	clear(s.codes)
	s.get, s.system, s.logs, s.refund = nil, system{db: s}, nil, 0
	s.sender, s.prepaid, s.begun, s.ended = nil, prepayment{}, false, false
	s.loaded, s.journal, s.marks = s.loaded[:0], s.journal[:0], s.marks[:0]
	return true
}

// tellUse does not tell of what the listener itself reads.
func (s *stateDB) tellUse(a common.Address, slot *common.Hash) {
	tell := s.onUse
	s.onUse = nil
	tell(a, slot)
	s.onUse = tell
}

func (s *stateDB) account(a common.Address) *account {
	if s.onUse != nil {
		s.tellUse(a, nil)
	}
	acc := s.accounts[a]
	if acc == nil {
		acc = roomAt(s.accountRoom[:], len(s.accounts))
		s.accounts[a] = acc
	}
	return acc
}

func (s *stateDB) load(w *word, owner *account, key string) {
	w.before = common.BytesToHash(s.get(key))
	w.key, w.now, w.owner = key, w.before, owner
	s.loaded = append(s.loaded, w)
}

func (s *stateDB) nonce(a common.Address) *common.Hash {
	acc := s.account(a)
	if acc.nonce.key == "" {
		s.load(&acc.nonce, acc, record.NonceKey(a))
	}
	return &acc.nonce.now
}

func (s *stateDB) codeHash(a common.Address) *common.Hash {
	acc := s.account(a)
	if acc.codeHash.key == "" {
		s.load(&acc.codeHash, acc, record.CodeHashKey(a))
	}
	return &acc.codeHash.now
}

func (s *stateDB) slot(a common.Address, slot common.Hash) *word {
	w := s.slots[slotID{a, slot}]
	if w == nil {
		w = roomAt(s.wordRoom[:], len(s.slots))
		s.slots[slotID{a, slot}] = w
	}
	return w
}

func (s *stateDB) loadedSlot(a common.Address, slot common.Hash) *word {
	if s.onUse != nil {
		s.tellUse(a, new(slot))
	}
	w := s.slot(a, slot)
	if w.key == "" {
		s.load(w, s.account(a), record.SlotKey(a, slot))
	}
	return w
}

func (s *stateDB) set(value *common.Hash, to common.Hash) (was common.Hash) {
	was, *value = *value, to
	s.journal = append(s.journal, undo{value: value, was: was})
	return was
}

func (s *stateDB) raise(flag *bool) {
	if !*flag {
		*flag = true
		s.journal = append(s.journal, undo{flag: flag})
	}
}

// writes ends the run.
func (s *stateDB) writes() []record.Write {
	s.ended = true
	changed, newCodes := 0, map[common.Hash]bool{}
	for _, w := range s.loaded {
		if w.owner.destroyed { // since EIP-6780 only a new contract can be, so all its slots are in this list
			w.now = common.Hash{}
		}
		if w.now != w.before {
			changed++
		}
	}
	writes, values := make([]record.Write, 0, changed), make([]common.Hash, 0, changed)
	for _, w := range s.loaded {
		if w.now == w.before {
			continue
		}
		write, now := record.Write{Key: w.key}, w.now
		if w == &w.owner.balance {
			var purse []record.Write
			now, purse = s.split(w.owner)
			writes = append(writes, purse...)
		}
		if now != (common.Hash{}) {
			values = append(values, now)
			write.Value = common.TrimLeftZeroes(values[len(values)-1][:])
		}
		if code := s.codes[w.now]; w == &w.owner.codeHash && code != nil && !newCodes[w.now] && s.get(record.CodeKey(w.now)) == nil {
			writes = append(writes, record.Write{Key: record.CodeKey(w.now), Value: code})
			newCodes[w.now] = true
		}
		writes = append(writes, write)
	}
	return writes
}

func (s *stateDB) CreateAccount(a common.Address)          { s.raise(&s.account(a).created) }
func (s *stateDB) CreateContract(a common.Address)         { s.raise(&s.account(a).newContract) }
func (s *stateDB) IsNewContract(a common.Address) bool     { return s.account(a).newContract }
func (s *stateDB) HasSelfDestructed(a common.Address) bool { return s.account(a).destroyed }

func (s *stateDB) SelfDestruct(a common.Address) {
	s.nonce(a)
	s.balance(a)
	s.codeHash(a)
	s.raise(&s.account(a).destroyed)
}

func (s *stateDB) GetBalance(a common.Address) *uint256.Int {
	if !s.begun && s.account(a) == s.prepaid.payer { // go-ethereum asks only whether it has enough
		return s.prepaid.most.Clone()
	}
	return new(uint256.Int).SetBytes32(s.balance(a)[:])
}

// AddBalance and SubBalance do not read a balance that they leave as it is. Only go-ethereum's tracing uses their result.
func (s *stateDB) AddBalance(a common.Address, by *uint256.Int, why tracing.BalanceChangeReason) (before uint256.Int) {
	if !by.IsZero() && !s.prepaid.pays(s.account(a), by, why) {
		var sum uint256.Int
		balance := s.balance(a)
		s.set(balance, sum.Add(before.SetBytes32(balance[:]), by).Bytes32())
	}
	return before
}

func (s *stateDB) SubBalance(a common.Address, by *uint256.Int, why tracing.BalanceChangeReason) uint256.Int {
	var negative uint256.Int
	return s.AddBalance(a, negative.Neg(by), why)
}

func (s *stateDB) GetNonce(a common.Address) uint64 { return binary.BigEndian.Uint64(s.nonce(a)[24:]) }

func (s *stateDB) SetNonce(a common.Address, nonce uint64, why tracing.NonceChangeReason) {
	if !s.keepNonce || why != tracing.NonceChangeEoACall {
		s.set(s.nonce(a), uint256.NewInt(nonce).Bytes32())
	}
}

func (s *stateDB) GetCodeHash(a common.Address) common.Hash {
	if hash := *s.codeHash(a); hash != (common.Hash{}) || !s.Exist(a) {
		return hash
	}
	return types.EmptyCodeHash
}

func (s *stateDB) GetCode(a common.Address) []byte {
	hash := *s.codeHash(a)
	if hash == (common.Hash{}) {
		return nil
	}
	code, known := s.codes[hash]
	if !known {
		code = s.get(record.CodeKey(hash))
		s.codes[hash] = code
	}
	return code
}

func (s *stateDB) GetCodeSize(a common.Address) int { return len(s.GetCode(a)) }

func (s *stateDB) SetCode(a common.Address, code []byte, _ tracing.CodeChangeReason) []byte {
	var hash common.Hash
	if len(code) > 0 {
		hash = crypto.Keccak256Hash(code)
		s.codes[hash] = code
	}
	s.set(s.codeHash(a), hash)
	return nil
}

func (s *stateDB) AddRefund(gas uint64) { s.refund += gas }
func (s *stateDB) SubRefund(gas uint64) { s.refund -= gas }
func (s *stateDB) GetRefund() uint64    { return s.refund }

func (s *stateDB) GetStateAndCommittedState(a common.Address, slot common.Hash) (now, before common.Hash) {
	w := s.loadedSlot(a, slot)
	return w.now, w.before
}

func (s *stateDB) GetState(a common.Address, slot common.Hash) common.Hash {
	return s.loadedSlot(a, slot).now
}

func (s *stateDB) SetState(a common.Address, slot, value common.Hash) common.Hash {
	return s.set(&s.loadedSlot(a, slot).now, value)
}

func (s *stateDB) GetTransientState(a common.Address, slot common.Hash) (value common.Hash) {
	if stored := s.transient[slotID{a, slot}]; stored != nil {
		value = *stored
	}
	return value
}

func (s *stateDB) SetTransientState(a common.Address, slot, value common.Hash) {
	id := slotID{a, slot}
	if s.transient[id] == nil {
		s.transient[id] = new(common.Hash)
	}
	s.set(s.transient[id], value)
}

func (s *stateDB) Exist(a common.Address) bool {
	acc := s.account(a)
	return (!s.ended && (acc.created || acc.destroyed)) || !s.Empty(a)
}

func (s *stateDB) Empty(a common.Address) bool {
	var zero common.Hash
	return *s.codeHash(a) == zero && *s.balance(a) == zero && *s.nonce(a) == zero
}

func (s *stateDB) AddressInAccessList(a common.Address) bool {
	return s.account(a).warm || slices.Contains(s.precompiles, a)
}

func (s *stateDB) SlotInAccessList(a common.Address, slot common.Hash) (address, warm bool) {
	return true, s.slot(a, slot).warm // only a running contract asks, and its address is warm
}

func (s *stateDB) AddAddressToAccessList(a common.Address) { s.raise(&s.account(a).warm) }

func (s *stateDB) AddSlotToAccessList(a common.Address, slot common.Hash) {
	s.raise(&s.slot(a, slot).warm)
}

func (s *stateDB) Prepare(
	_ params.Rules, sender, coinbase common.Address, to *common.Address, precompiles []common.Address, list types.AccessList,
) {
	s.begun, s.precompiles, s.account(sender).warm, s.account(coinbase).warm = true, precompiles, true, true
	if to != nil {
		s.account(*to).warm = true
	}
	for _, entry := range list {
		s.account(entry.Address).warm = true
		for _, slot := range entry.StorageKeys {
			s.slot(entry.Address, slot).warm = true
		}
	}
}

func (s *stateDB) Snapshot() int {
	s.system.called = false // every frame begins with a snapshot, and only a CALL goes on to a transfer
	s.marks = append(s.marks, mark{len(s.journal), len(s.logs), len(s.system.acts), s.refund})
	return len(s.marks) - 1
}

func (s *stateDB) RevertToSnapshot(id int) {
	m := s.marks[id]
	for _, u := range slices.Backward(s.journal[m.journal:]) {
		if u.value != nil {
			*u.value = u.was
		} else {
			*u.flag = false
		}
	}
	s.journal, s.logs, s.refund, s.marks = s.journal[:m.journal], s.logs[:m.logs], m.refund, s.marks[:id]
	s.system.revertTo(m.acts)
}

func (s *stateDB) AddLog(l *types.Log) {
	s.logs = append(s.logs, l)
	if s.hooks != nil && s.hooks.OnLog != nil {
		s.hooks.OnLog(l)
	}
}

func (s *stateDB) Touch(common.Address)                                   {}
func (s *stateDB) AddPreimage(common.Hash, []byte)                        {}
func (s *stateDB) Witness() *stateless.Witness                            { return nil }
func (s *stateDB) AccessEvents() *state.AccessEvents                      { return nil }
func (s *stateDB) Finalise(params.Rules) *bal.ConstructionBlockAccessList { return nil }
func (s *stateDB) SetTxContext(common.Hash, int, uint32)                  {}
