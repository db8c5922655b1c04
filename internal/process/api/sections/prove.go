package sections

import (
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Prove returns the bytes that a gateway gave for an ordered section, or nil if it has proven the section invalid.
func Prove(coding wire.Coding, ref wire.SectionRef, given *pb.Section) ([]byte, error) {
	if data := given.GetData(); len(data) > 0 {
		if len(data) != int(ref.Length) || dispersal.SectionRoot(coding, data) != ref.Root {
			return nil, fmt.Errorf("the section of chain %d is not the one that was ordered", ref.Chain)
		}
		return data, nil
	}
	var proof wire.ShardAnswer
	err := codec.Decode(given.GetInvalidProof(), &proof)
	if r := dispersal.Rebuild(coding, ref, proof.Shards); err != nil || !r.Settled || r.Data != nil {
		return nil, fmt.Errorf("it does not prove that the section of chain %d is invalid", ref.Chain)
	}
	return nil, nil
}
