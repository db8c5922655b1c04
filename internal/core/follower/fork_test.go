package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAFollowerStopsAtASecondLog(t *testing.T) {
	var second []*wire.ProvenSlice
	other := runningLog(t, 3*time.Second)
	addReader(t, other, 0, follower.Options{EverySlot: true, Deliver: func(p *wire.ProvenSlice) { second = append(second, p) }})
	other.Run(10 * time.Second)

	for _, past := range []wire.Slot{0, 1} {
		w := runningLog(t, 0)
		n, r := addReader(t, w, 0, follower.Options{EverySlot: true, Deliver: func(*wire.ProvenSlice) {}})
		w.Run(4 * time.Second)
		p := *second[r.Head()+past-second[0].Header.Slot]
		forged := p
		forged.Header.View++
		n.Deliver(r.Source(), &forged)
		require.NoError(t, n.Err, "only a quorum can stop it")
		n.Deliver(r.Source(), &p)
		require.ErrorIs(t, n.Err, follower.ErrSecondLog)
	}
}
