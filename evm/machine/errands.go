package machine

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// A transaction that has run must commit, or it would pay nothing. So placeErrand checks all that placing could refuse, and reverts. A
// number for each party keeps its errands apart.

const (
	// gasPerErrand pays for its counter, its end, its events and its party's number.
	gasPerErrand = 100_000
	// maxErrandsPerRun is how many of the largest fit a call's events.
	maxErrandsPerRun = 4

	abiOfCalls  = "(address,uint256,bytes,uint64)[]"
	abiOfErrand = "((uint32,(string,string)[],bool," + abiOfCalls + ",bool," + abiOfCalls + ")[],(string,uint32,uint64,uint64)[],uint32,uint32)"
)

var selectorOfPlacing = selector("placeErrand(" + abiOfErrand + ")")

var errandFunctions = map[[4]byte]function{
	selectorOfPlacing:                                      {asCaller: true, gas: gasPerErrand, run: (*system).placeErrand},
	selector("partyAccount(uint32,address)"):               {view: true, run: (*system).partyAccount},
	selector("receiveNumber(uint32,string,string,string)"): {leg: true, run: (*system).receiveNumber},
}

var topicOfPlacing = crypto.Keccak256Hash([]byte("ErrandPlaced(address,bytes32,uint64)"))

// placing is an act.
type placing struct {
	terms *errand.Terms
	data  []byte
}

// addressOf is record.AddressOf, but gives a party of this chain its own address.
func (s *Setting) addressOf(account app.Account) (_ common.Address, ownParty bool) {
	if address := common.Address(account[:common.AddressLength]); !s.quirks().NoErrands && account == errand.AddressAccount(s.Chain, address) {
		return address, true
	}
	return record.AddressOf(account), false
}

func (y *system) partyAccount(args *arguments) ([]byte, error) {
	account := errand.AddressAccount(args.chain(0), args.address(1))
	return account[:], nil
}

func slotOfErrands(party common.Address) common.Hash {
	return common.BytesToHash(append([]byte{1}, party[:]...))
}

// placedUnasked reports whether a party placed its first errand under rules that asked for no consent.
func (y *system) placedUnasked(party common.Address) bool {
	count := y.db.GetState(contracts.System, slotOfErrands(party))
	return count != common.Hash{} && count[0] == 0
}

// countErrand returns the number of the caller's next. The count's first byte says that its first came with consent.
func (y *system) countErrand() uint64 {
	count := y.db.GetState(contracts.System, slotOfErrands(y.caller))
	if count == (common.Hash{}) && !y.setting.quirks().UnwittingContracts {
		count[0] = 1
	}
	low := count[len(count)-8:]
	number := binary.BigEndian.Uint64(low) + 1
	binary.BigEndian.PutUint64(low, number)
	y.db.SetState(contracts.System, slotOfErrands(y.caller), count)
	return number
}

func (y *system) placeErrand(args *arguments) ([]byte, error) {
	t := &errand.Terms{Home: y.setting.Chain, Party: errand.PartyOf(y.caller), Depth: 1}
	if y.bundle != nil {
		depth := y.note(y.bundle.depth())
		if !depth.Found {
			return nil, errors.New(`a call in a leg's "then" cannot place an errand`)
		}
		t.Depth += depth.Data[0]
	}
	placed := 0
	for _, a := range y.acts {
		if _, is := a.(placing); is {
			if placed++; placed == maxErrandsPerRun {
				return nil, fmt.Errorf("one call places at most %d errands", maxErrandsPerRun)
			}
		}
	}
	until, err := y.readErrand(args, t)
	if err != nil || args.malformed {
		return nil, err
	}
	t.Memo = strconv.FormatUint(y.countErrand(), 10)
	data, err := app.WriteErrand(t)
	if refusal, is := errors.AsType[*app.Error](err); is {
		return nil, errors.New(refusal.Detail)
	}
	id := common.Hash(errand.IDOf(data))
	y.acts = append(y.acts, placing{t, data})
	y.db.AddLog(&types.Log{
		Address: contracts.System, Topics: []common.Hash{topicOfPlacing, common.BytesToHash(y.caller[:]), id},
		Data: uint256.NewInt(until).PaddedBytes(wordBytes),
	})
	return id[:], nil
}

// readErrand adds what the caller has asked for to the terms, and returns their end in seconds.
func (y *system) readErrand(args *arguments, t *errand.Terms) (until uint64, _ error) {
	args.limit(errand.MaxBytes)
	e := args.tuple(0)
	hasHome := false
	for l := range e.list(0, wire.MaxLegs) {
		leg, err := readLeg(l)
		if err != nil {
			return 0, err
		}
		t.Legs, hasHome = append(t.Legs, leg), hasHome || leg.Chain == t.Home
	}
	if !hasHome {
		t.Legs = append([]errand.Leg{{Chain: t.Home}}, t.Legs...)
	}
	for a := range e.list(1, wire.MaxAmounts) {
		t.Amounts = append(t.Amounts, errand.Amount{Name: a.name(0), Setter: a.chain(1), Min: a.upTo(2, math.MaxUint64), Max: a.upTo(3, math.MaxUint64)})
	}
	within, longest := e.upTo(3, math.MaxUint32), uint64(errand.MaxLife/time.Second)
	if !args.malformed && (within == 0 || within > longest) {
		return 0, fmt.Errorf("an errand lasts from 1 to %d seconds", longest)
	}
	until = y.setting.Time + within
	t.Decider, t.Until = e.chain(2), wire.TimeOf(time.Unix(int64(until), 0))
	return until, nil
}

func readLeg(l *arguments) (errand.Leg, error) {
	leg := errand.Leg{Chain: l.chain(0)}
	for s := range l.list(1, wire.MaxLegCalls) {
		leg.Calls = append(leg.Calls, errand.Step{Method: string(s.bytes(0, wire.MaxNameBytes)), Args: s.bytes(1, errand.MaxBytes)})
	}
	own := record.Leg{Deposit: l.upTo(2, 1) == 1, Calls: readCalls(l, 3), LateDeposit: l.upTo(4, 1) == 1, Then: readCalls(l, 5)}
	if !own.Deposit && !own.LateDeposit && len(own.Calls)+len(own.Then) == 0 {
		return leg, nil
	} else if len(leg.Calls) > 0 {
		return leg, errors.New("a leg has steps for a Go chain, or calls for an EVM chain, and not both")
	}
	text, err := json.Marshal(&own)
	leg.Calls = []errand.Step{{Method: record.MethodCalls, Args: text}}
	return leg, err
}

func readCalls(l *arguments, i uint64) (calls []record.Call) {
	for c := range l.list(i, record.MaxCalls) {
		call := record.Call{To: c.address(0), Data: c.bytes(2, errand.MaxBytes), Gas: c.upTo(3, record.MaxLegGas)}
		if value := c.number(1); !value.IsZero() {
			call.Value = value
		}
		calls = append(calls, call)
	}
	return calls
}

func (y *system) receiveNumber(args *arguments) ([]byte, error) {
	from := args.chain(0)
	q := question{string(args.bytes(1, wire.MaxNameBytes)), args.bytes(2, wire.MaxMessageBytes), string(args.bytes(3, wire.MaxNameBytes))}
	bounds := y.note(y.bundle.number(y.receive(receiving{from: from}), q))
	if !bounds.Found {
		return nil, errors.New("the next message from that chain is missing, or answers another question")
	}
	least, most := uint256.NewInt(binary.BigEndian.Uint64(bounds.Data)), uint256.NewInt(binary.BigEndian.Uint64(bounds.Data[8:]))
	return append(least.PaddedBytes(wordBytes), most.PaddedBytes(wordBytes)...), nil
}
