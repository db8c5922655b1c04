package machine

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/stretchr/testify/require"
)

func TestACheckOfKZGEndsAsGoEthereums(t *testing.T) {
	geth, random := vm.PrecompiledContractsOsaka[kzgAddress], rand.NewChaCha8([32]byte{1})
	alike := func(input []byte) error {
		want, wantErr := geth.Run(input)
		got, err := pointEvaluation{geth}.Run(input)
		require.Equal(t, fmt.Sprintf("%x %v", want, wantErr), fmt.Sprintf("%x %v", got, err), "%x", input)
		return err
	}
	var zero, constant, mixed kzg4844.Blob
	for i := 0; i < len(mixed); i += 32 {
		constant[i+31] = 1
		_, _ = random.Read(mixed[i+1 : i+32])
	}
	for _, blob := range []*kzg4844.Blob{&zero, &constant, &mixed} {
		commitment, err := kzg4844.BlobToCommitment(blob)
		require.NoError(t, err)
		hash := kzg4844.CalcBlobHashV1(sha256.New(), &commitment)
		for _, point := range []kzg4844.Point{{}, kzg4844.Point(mixed[:])} {
			proof, value, err := kzg4844.ComputeProof(blob, point)
			require.NoError(t, err)
			input := slices.Concat(hash[:], point[:], value[:], commitment[:], proof[:])
			require.NoError(t, alike(input))
			require.Error(t, alike(input[1:]))
			require.Error(t, alike(append(slices.Clone(input), 0)))
			_ = alike(slices.Concat(input[:144], commitment[:]))
			for _, at := range []int{0, 31, 32, 63, 64, 95, 96, 143, 144, 191} { // the ends of each field
				for bit := range 8 {
					changed := slices.Clone(input)
					changed[at] ^= 1 << bit
					_ = alike(changed)
					*(*[32]byte)(changed) = kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(changed[96:]))
					_ = alike(changed)
				}
			}
		}
	}
}
