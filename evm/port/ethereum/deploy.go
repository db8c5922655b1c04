package ethereum

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"harborline.example/harborline/evm/port"
)

// Terms are a new contract's. Its times are in seconds.
type Terms struct {
	Network                common.Hash
	Wardens                []port.Address
	Threshold              uint64
	Guardian, Governor     port.Address
	Delay, Notice, Silence uint32
}

// Listing is a token. Its Cap is of a day and in units, of which each is Unit of the token's smallest amounts.
type Listing struct {
	Token  port.Address
	Symbol string
	Unit   *big.Int
	Cap    uint64
}

const (
	// pauseDelays is after how many missed statements the port pauses.
	pauseDelays = 6
	hourSeconds = 3600
)

// pause is how long the port stays open after a statement. It must have paused before the contract can be closed, or money that
// has left by an exit could be spent there once more. An hour between the two covers their clocks.
func (t *Terms) pause() (uint32, error) {
	pause := pauseDelays * max(uint64(t.Delay), hourSeconds)
	if uint64(t.Silence) < pause+hourSeconds {
		return 0, fmt.Errorf("silence_seconds must be at least %d: the port stays open for %d s after a statement, and must have paused "+
			"for an hour before anyone can close the contract", pause+hourSeconds, pause)
	}
	return uint32(pause), nil
}

// Deploy creates a contract, and returns the setting of its port.
func Deploy(ctx context.Context, node *ethclient.Client, key *ecdsa.PrivateKey, terms Terms, listings []Listing) (port.Setting, error) {
	terms.Wardens = slices.SortedFunc(slices.Values(terms.Wardens), func(a, b port.Address) int { return bytes.Compare(a[:], b[:]) })
	pause, err := terms.pause()
	if err != nil {
		return port.Setting{}, err
	}
	id, err := Ask(ctx, node.ChainID)
	if err != nil {
		return port.Setting{}, err
	}
	args, err := ABI.Pack("", terms, listings)
	if err != nil {
		return port.Setting{}, err
	}
	receipt, err := Transact(ctx, node, key, nil, append(common.FromHex(strings.TrimSpace(codeText)), args...))
	if err != nil {
		return port.Setting{}, err
	}
	return port.Setting{
		EthereumID: id.Uint64(), Contract: port.Address(receipt.ContractAddress), FirstBlock: receipt.BlockNumber.Uint64(),
		Wardens: terms.Wardens, Threshold: terms.Threshold, PauseSeconds: pause,
	}, nil
}
