package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/proof"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAnExpiryThatIsProvenAsTheContextEndsIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := dial(t, newFakes(t, commits), client.Options{}), bodyOf(t, build(t, "chain-1", "chain-2"))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := c.VerifyProgress(ctx, proof.SubjectOf(network, s.Header.ID(), &s.Header), &pb.Progress{
			FinalHeader:    codec.Encode(finalHeader(network, finalSlot+1, s.Header.Expiry.Std().Add(time.Second))),
			SignedAbsences: [][]byte{absenceOn(1, s, unchanged, 2), absenceOn(2, s, unchanged, 2)},
		})
		requireError(t, err, client.CodeExpired, true)
	})
}
