package machine

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/record"
)

// A balance is a word and a purse, which is a counter. A run that needs its sender's balance only for gas takes from the purse, and
// reads neither. So one signer's bundles do not wait for each other on account of their gas. A leg's call that does read its sender's
// balance moves it into the purse.

// fullPurse leaves a counter room for what its holders take and give back.
const fullPurse = app.MaxCounter / 2

// prepayment is a run's use of its sender's purse, for as long as it has not read the balance.
type prepayment struct {
	payer *account    // nil without one
	most  uint256.Int // in wei, which the purse is known to have
	spent uint256.Int
}

// unitsOf is the most that a message can cost, in a purse's units. It fails for a message that a purse cannot pay for exactly.
func unitsOf(m *core.Message) (units uint64, ok bool) {
	if !m.Value.IsZero() || !m.GasPrice.IsUint64() || m.GasPrice.Uint64()%record.PurseUnit != 0 || !m.GasFeeCap.IsUint64() ||
		m.GasPrice.Gt(m.GasFeeCap) {
		return 0, false
	}
	var most uint256.Int
	most.SetUint64(m.GasLimit).Mul(&most, m.GasFeeCap).AddUint64(&most, record.PurseUnit-1).Div(&most, purseUnit)
	return most.Uint64(), most.LtUint64(fullPurse)
}

var purseUnit = uint256.NewInt(record.PurseUnit)

// prepay comes right before a message runs.
func (s *stateDB) prepay(m *core.Message, reserve func(key string, amount uint64) bool) {
	s.sender = s.account(m.From)
	units, ok := unitsOf(m)
	switch key := record.PurseKey(m.From); {
	case !ok || s.sender.balance.key != "":
		return
	case units == 0:
	case reserve != nil && !reserve(key, units), reserve == nil && s.get.Count(key) < units:
		return
	}
	s.prepaid.payer = s.sender
	s.prepaid.most.SetUint64(units).Mul(&s.prepaid.most, purseUnit)
}

// pays takes a change of a balance if that is the purchase or the refund of prepaid gas.
func (p *prepayment) pays(acc *account, by *uint256.Int, why tracing.BalanceChangeReason) bool {
	if acc != p.payer || (why != tracing.BalanceDecreaseGasBuy && why != tracing.BalanceIncreaseGasReturn) {
		return false
	}
	p.spent.Sub(&p.spent, by)
	return true
}

func (p *prepayment) units() uint64 { return new(uint256.Int).Div(&p.spent, purseUnit).Uint64() }

func (s *stateDB) balance(a common.Address) *common.Hash {
	acc := s.account(a)
	if w := &acc.balance; w.key == "" {
		s.load(w, acc, record.BalanceKey(a))
		acc.address, acc.purse = a, s.get.Count(record.PurseKey(a))
		var sum, stored uint256.Int
		w.before = sum.SetUint64(acc.purse).Mul(&sum, purseUnit).Add(&sum, stored.SetBytes32(w.before[:])).Bytes32()
		if acc == s.prepaid.payer {
			sum.Sub(&sum, &s.prepaid.spent)
			s.prepaid = prepayment{}
		}
		w.now = sum.Bytes32()
	}
	return &acc.balance.now
}

// split returns the word of a balance that has changed, and the write of its purse if it has one.
func (s *stateDB) split(acc *account) (word common.Hash, purse []record.Write) {
	fills := s.keepNonce && acc == s.sender
	if acc.purse == 0 && !fills {
		return acc.balance.now, nil
	}
	var rest, units uint256.Int
	count := acc.purse
	if fills {
		count = fullPurse
	}
	if units.Div(rest.SetBytes32(acc.balance.now[:]), purseUnit).LtUint64(count) {
		count = units.Uint64()
	}
	if count != acc.purse || fills {
		purse = []record.Write{{Key: record.PurseKey(acc.address), Value: app.EncodeCounter(count)}}
	}
	return rest.Sub(&rest, units.SetUint64(count).Mul(&units, purseUnit)).Bytes32(), purse
}
