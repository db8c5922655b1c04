package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/admission"
)

// They cause no turn, and only a turn renews the room for what waits for one.
func TestBytesThatAreNoSubmissionTakeNoRoomFromOthers(t *testing.T) {
	w := newWorld(t)
	g := w.secondGateway().Core.(*gateway.Gateway)
	submit, _ := g.Open("flood", nil).Check(w.Now(), make([]gateway.Submission, admission.MaxUnsaved))
	require.Nil(t, submit)
	_, refused := g.Open("user", nil).Check(w.Now(), []gateway.Submission{{Bytes: codec.Encode(w.sign(time.Minute, add(1)))}})
	require.Empty(t, refused)
}
