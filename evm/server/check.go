package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"harborline.example/harborline/evm/machine"
)

// maxTxBytes is go-ethereum's limit too.
const maxTxBytes = 128 << 10

// checkTx refuses a transaction that would be invalid in any state.
func (c *chain) checkTx(raw []byte) (*types.Transaction, common.Address, error) {
	if len(raw) > maxTxBytes {
		return nil, common.Address{}, fmt.Errorf("oversized data: transaction size %d, limit %d", len(raw), maxTxBytes)
	}
	tx, from, err := machine.Recover(raw)
	if err != nil {
		return nil, from, err
	}
	if tx.Protected() && tx.ChainId().Uint64() != c.evmID() {
		return nil, from, fmt.Errorf("%w: have %s want %d", types.ErrInvalidChainId, tx.ChainId(), c.evmID())
	} else if !tx.Protected() && c.drillID != 0 {
		return nil, from, errors.New("only replay-protected (EIP-155) transactions are allowed in a drill, since others are valid on the real network")
	} else if c.drillID != 0 && slices.ContainsFunc(tx.SetCodeAuthorizations(), c.outlastsDrill) {
		return nil, from, fmt.Errorf("an authorization in a drill must be for chain %d, since others may be valid on the real network", c.drillID)
	}
	setting, err := c.settingAfter(c.store.head())
	if err != nil {
		return nil, from, err
	}
	return tx, from, checkMessage(setting, setting.Message(tx, from))
}

func (c *chain) outlastsDrill(a types.SetCodeAuthorization) bool {
	return a.ChainID.CmpUint64(c.drillID) != 0
}

func checkMessage(s *machine.Setting, m *core.Message) error {
	rules := s.Version.Rules()
	intrinsic, err := core.IntrinsicGas(m.Data, m.AccessList, m.SetCodeAuthorizations, m.From, m.To, m.Value, rules)
	floor, floorErr := core.FloorDataGas(rules, m.From, m.To, m.Value, m.Data, m.AccessList)
	switch {
	case err != nil || floorErr != nil:
		return errors.Join(err, floorErr)
	case m.GasLimit < max(intrinsic, floor):
		return fmt.Errorf("%w: gas %d, minimum needed %d", core.ErrIntrinsicGas, m.GasLimit, max(intrinsic, floor))
	case m.GasLimit > min(params.MaxTxGas, uint64(s.GasLimit)):
		return fmt.Errorf("%w (cap: %d, tx: %d)", core.ErrGasLimitTooHigh, min(params.MaxTxGas, uint64(s.GasLimit)), m.GasLimit)
	case m.GasFeeCap.Lt(m.GasTipCap):
		return core.ErrTipAboveFeeCap
	case m.GasFeeCap.LtUint64(uint64(s.BaseFee)):
		return fmt.Errorf("%w: maxFeePerGas: %s, baseFee: %d", core.ErrFeeCapTooLow, m.GasFeeCap, s.BaseFee)
	case m.SetCodeAuthorizations != nil && len(m.SetCodeAuthorizations) == 0:
		return core.ErrEmptyAuthList
	case m.To == nil:
		return vm.CheckMaxInitCodeSize(&rules, uint64(len(m.Data)))
	}
	return nil
}
