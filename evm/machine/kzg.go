package machine

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/kzg"
	ethkzg "github.com/crate-crypto/go-eth-kzg"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
)

var kzgAddress = common.Address{19: 0x0a}

// secretInG2 is g2_monomial[1] of Ethereum's trusted setup, which is all that a check of one point needs of it.
const secretInG2 = "b5bfd7dd8cdeb128843bc287230af38926187075cbfbefa81009a2ce615ac53d2914e5870cb452d2afaaab24f3499f72" +
	"185cbfee53492714734429b7b38608e23926c911cceceac9a36851477ba4c60b087041de621000edc98edada20c1def2"

var kzgKey = sync.OnceValue(func() (key kzg.VerifyingKey) {
	_, _, key.G1, key.G2[0] = bls.Generators()
	if _, err := key.G2[1].SetBytes(common.Hex2Bytes(secretInG2)); err != nil {
		panic(err)
	}
	key.Lines[0], key.Lines[1] = bls.PrecomputeLines(key.G2[0]), bls.PrecomputeLines(key.G2[1])
	return key
})

// pointEvaluation gives the answers and errors of go-ethereum's precompile for KZG. That one loads the whole trusted setup in
// its first check, which would stop the chain for seconds.
type pointEvaluation struct{ vm.PrecompiledContract }

func (p pointEvaluation) Run(input []byte) ([]byte, error) {
	if len(input) != 192 || kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(input[96:])) != [32]byte(input) {
		return p.PrecompiledContract.Run(input) // which refuses it before it loads anything
	}
	if err := verifyPoint(input); err != nil {
		return nil, fmt.Errorf("error verifying kzg proof: %w", err)
	}
	return append(common.BigToHash(big.NewInt(ethkzg.ScalarsPerBlob)).Bytes(), ethkzg.BlsModulus[:]...), nil
}

func verifyPoint(input []byte) error {
	value, err := ethkzg.DeserializeScalar(ethkzg.Scalar(input[64:]))
	if err != nil {
		return err
	}
	point, err := ethkzg.DeserializeScalar(ethkzg.Scalar(input[32:]))
	if err != nil {
		return err
	}
	commitment, err := ethkzg.DeserializeKZGCommitment(ethkzg.KZGCommitment(input[96:]))
	if err != nil {
		return err
	}
	quotient, err := ethkzg.DeserializeKZGProof(ethkzg.KZGProof(input[144:]))
	if err != nil {
		return err
	}
	return kzg.Verify(&commitment, &kzg.OpeningProof{H: quotient, ClaimedValue: value}, point, kzgKey())
}
