package server

import (
	"encoding/hex"
	"errors"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/server/jsonrpc"
)

func (c *chain) settingAt(at *rpc.BlockNumberOrHash) (*machine.Setting, error) {
	b := c.blockAt(at)
	if b == nil {
		return nil, errNoBlock
	}
	return c.settingAfter(b)
}

// stateAPI has the methods that read the state after a block.
type stateAPI struct{ chain *chain }

func (a stateAPI) GetBalance(address common.Address, at *rpc.BlockNumberOrHash) (*hexutil.U256, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	return (*hexutil.U256)(s.State.Balance(address)), nil
}

func (a stateAPI) GetCode(address common.Address, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	return s.State.Code(address), nil
}

// storageSlot is up to 32 bytes in hex, with or without leading zeros.
type storageSlot common.Hash

func (s *storageSlot) UnmarshalText(text []byte) error {
	digits := strings.TrimPrefix(string(text), "0x")
	if len(digits) > 2*len(s) {
		return errors.New("a storage slot has at most 32 bytes")
	}
	_, err := hex.Decode(s[:], []byte(strings.Repeat("0", 2*len(s)-len(digits))+digits))
	return err
}

func (a stateAPI) GetStorageAt(address common.Address, slot storageSlot, at *rpc.BlockNumberOrHash) (common.Hash, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return common.Hash{}, err
	}
	return s.State.Slot(address, common.Hash(slot)), nil
}

func (a callsAPI) GetStorageValues(wanted map[common.Address][]storageSlot, at *rpc.BlockNumberOrHash) (any, error) {
	const maxSlots = 1024
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	values, count := map[common.Address][]common.Hash{}, 0
	for address, slots := range wanted {
		if count += len(slots); count > maxSlots {
			return nil, jsonrpc.Errorf(jsonrpc.CodeLimit, "one call reads at most %d slots", maxSlots)
		}
		values[address] = make([]common.Hash, len(slots))
		for i, slot := range slots {
			values[address][i] = s.State.Slot(address, common.Hash(slot))
		}
	}
	return values, nil
}
