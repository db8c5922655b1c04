package machine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
)

// Config is the part of a chain's genesis data that every run needs.
type Config struct {
	BaseFee  math.HexOrDecimal64 `json:"baseFeePerGas"` // in wei; it never changes
	GasLimit math.HexOrDecimal64 `json:"gasLimit"`      // that blocks state; the registry's budget is what binds them
	MixHash  common.Hash         `json:"mixHash,omitzero"`
	// Coinbase, unless zero, gets tips as on Ethereum. Its balance is then a key that every transaction writes. Without one no
	// tip is charged.
	Coinbase common.Address `json:"coinbase,omitzero"`
	// FeeRecipient, unless zero, can collect the base fees. Without one they are burnt.
	FeeRecipient common.Address `json:"feeRecipient,omitzero"`
	Coin         Coin           `json:"coin,omitzero"`
}

// Coin ties the native coin to the unit of a chain with a bank, or to an asset.
type Coin struct {
	Chain      app.ChainID         `json:"chain,omitempty"` // for an Asset, ParseGenesis fills in its home
	Asset      bank.Asset          `json:"asset,omitempty"`
	WeiPerUnit math.HexOrDecimal64 `json:"weiPerUnit"`
}

// DefaultConfig has the values of the fields that genesis data leaves out.
func DefaultConfig() Config { return Config{BaseFee: 1e9, GasLimit: 1 << 32} }

const configKey = app.ConstantPrefix + "config"

// Code implements codec.Value.
func (c *Config) Code(coder *codec.Coder) {
	codec.Uint(coder, &c.BaseFee)
	codec.Uint(coder, &c.GasLimit)
	coder.Fixed(c.MixHash[:])
	coder.Fixed(c.Coinbase[:])
	coder.Fixed(c.FeeRecipient[:])
	codec.Uint(coder, &c.Coin.Chain)
	codec.Uint(coder, &c.Coin.WeiPerUnit)
	hasAsset := c.Coin.Asset != ""
	if coder.Mark(0, &hasAsset); hasAsset {
		coder.String((*string)(&c.Coin.Asset), maxAssetBytes)
	}
}

// ConfigIn returns the Config that a chain's state holds.
func ConfigIn(state record.State) (c Config, _ error) { return c, codec.Decode(state(configKey), &c) }

// Genesis is a chain's genesis data, which is JSON.
type Genesis struct {
	Config
	Alloc types.GenesisAlloc `json:"alloc"` // as in go-ethereum's genesis file
}

// ParseGenesis reads and checks genesis data.
func ParseGenesis(data []byte) (*Genesis, error) {
	g := &Genesis{Config: DefaultConfig()}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(g); err != nil {
		return nil, fmt.Errorf("an EVM chain's genesis data must be JSON in UTF-8, with known fields: %w", err)
	}
	if g.Coin.Asset != "" {
		home, err := g.Coin.Asset.Home()
		if err != nil {
			return nil, fmt.Errorf("the coin: %w", err)
		} else if g.Coin.Chain = cmp.Or(g.Coin.Chain, home); g.Coin.Chain != home {
			return nil, fmt.Errorf("%s comes from chain %d: leave the coin's chain out", g.Coin.Asset, home)
		}
	}
	switch {
	case decoder.More():
		return nil, errors.New("the genesis data has more than one JSON value")
	case (g.Coin.Chain == 0) != (g.Coin.WeiPerUnit == 0):
		return nil, errors.New("coin needs weiPerUnit, and a chain or an asset")
	case g.GasLimit == 0:
		return nil, errors.New("gasLimit must be positive")
	}
	for _, address := range g.addresses() {
		switch account := g.Alloc[address]; {
		case contracts.Predeployed[address] != nil:
			return nil, fmt.Errorf("alloc lists %s, where every chain has a contract of its own", address)
		case account.Balance.Sign() < 0:
			return nil, fmt.Errorf("the balance of %s is negative", address)
		case account.Balance.Sign() > 0 && g.Coin.Asset != "":
			return nil, fmt.Errorf("all of %s comes from its home, so %s can begin with no balance", g.Coin.Asset, address)
		case len(account.Code) == 0 && account.Nonce == 0 && len(account.Storage) > 0: // a contract could be created on top of it
			return nil, fmt.Errorf("%s has storage, but neither code nor a nonce", address)
		}
	}
	return g, nil
}

func (g *Genesis) addresses() []common.Address {
	return slices.SortedFunc(maps.Keys(g.Alloc), common.Address.Cmp)
}

// FirstState passes each key of the chain's first state to set, always in the same order.
func (g *Genesis) FirstState(set func(key string, value []byte)) {
	setWord := func(key string, word []byte) {
		if word = common.TrimLeftZeroes(word); len(word) > 0 {
			set(key, word)
		}
	}
	all := Genesis{Alloc: types.GenesisAlloc{}}
	maps.Copy(all.Alloc, g.Alloc)
	for address, code := range contracts.Predeployed {
		all.Alloc[address] = types.Account{Code: code, Nonce: 1, Balance: common.Big0}
	}
	set(configKey, codec.Encode(&g.Config))
	for _, address := range all.addresses() {
		account := all.Alloc[address]
		setWord(record.NonceKey(address), uint256.NewInt(account.Nonce).Bytes())
		setWord(record.BalanceKey(address), account.Balance.Bytes())
		if len(account.Code) > 0 {
			hash := crypto.Keccak256Hash(account.Code)
			setWord(record.CodeHashKey(address), hash[:])
			set(record.CodeKey(hash), account.Code)
		}
		for _, slot := range slices.SortedFunc(maps.Keys(account.Storage), common.Hash.Cmp) {
			setWord(record.SlotKey(address, slot), account.Storage[slot].Bytes())
		}
	}
}
