package uplink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Only the whole of a chain's genesis data has a digest, and with inherited keys it can be as large as a state. So it is read once
// to learn the hashes of its pieces. The first trustedPieces are kept then, which bounds what a liar can make an observer hold.
// The others are read again.
const trustedPieces = 256

var errNotTheGenesis = errors.New("its genesis data is not the chain's")

// genesisSurvey has the first pieces, and the hashes of the others.
type genesisSurvey struct {
	pieces [][]byte
	others []sig.Hash
	source uint8 // the executor
}

// Genesis returns the chain's genesis data, from any of its executors.
func (c *Chain) Genesis(ctx context.Context) ([]byte, error) {
	if c.Network.Chain(c.ID).Genesis == wire.ChainGenesisDigest(nil) {
		return []byte{}, nil
	}
	survey, err := fromAnyExecutor(ctx, c, &habit{stretches: true}, c.surveyGenesis)
	forPieces := new(habit)
	for i := 0; i < len(survey.others) && err == nil; i++ {
		var piece []byte
		piece, err = fromAnyExecutor(ctx, c, forPieces, func(ctx context.Context, via *gateway, executor uint8) (piece []byte, err error) {
			for _, from := range []uint8{survey.source, executor} { // the first is known to be up
				if piece, err = c.genesisPiece(ctx, via, from, uint32(trustedPieces+i)); sha256.Sum256(piece) == survey.others[i] && err == nil {
					return piece, nil
				}
			}
			return nil, cmp.Or(err, errNotTheGenesis)
		})
		survey.pieces = append(survey.pieces, piece)
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat(survey.pieces...), nil
}

func fromAnyExecutor[T any](ctx context.Context, c *Chain, h *habit, try func(context.Context, *gateway, uint8) (T, error)) (T, error) {
	return persist(ctx, c.Gateways, h, func(ctx context.Context, via *gateway) (value T, err error) {
		for _, executor := range rand.Perm(c.Network.Executors(c.ID).Size()) { // or a slow liar could take each round's time
			if value, err = try(ctx, via, uint8(executor)); err == nil {
				break
			}
		}
		return value, err
	})
}

func (c *Chain) surveyGenesis(ctx context.Context, via *gateway, executor uint8) (genesisSurvey, error) {
	entry, survey, whole := c.Network.Chain(c.ID), genesisSurvey{source: executor}, wire.NewChainGenesisDigest()
	for index := range uint32(mostBytesOfState(entry) / wire.GenesisPieceBytes) {
		piece, err := c.genesisPiece(ctx, via, executor, index)
		if err != nil {
			return genesisSurvey{}, err
		}
		if whole.Write(piece); index < trustedPieces {
			survey.pieces = append(survey.pieces, piece)
		} else {
			survey.others = append(survey.others, sha256.Sum256(piece))
		}
		if len(piece) < wire.GenesisPieceBytes {
			break
		}
	}
	if sig.Hash(whole.Sum(nil)) != entry.Genesis {
		return genesisSurvey{}, errNotTheGenesis
	}
	return survey, nil
}

func (c *Chain) genesisPiece(ctx context.Context, via *gateway, executor uint8, index uint32) ([]byte, error) {
	answer, err := c.ask(ctx, via, executor, &wire.AskGenesisPiece{Index: index})
	if err != nil {
		return nil, err
	}
	return answer.(*wire.GenesisPiece).Data, nil
}
