package packing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBrokenPacksHoldUpNoOtherRepair(t *testing.T) {
	const broken = 10
	r := newRig(t, 5)
	for len(stripesOf(r.nodes[0])) < broken {
		r.save(1, 1000)
		r.awaitPacked()
	}
	r.Run(time.Second)
	for _, n := range r.nodes[:4] {
		for _, name := range stripesOf(n) {
			delete(archiveOf(n).Files, name)
		}
		r.restart(n)
	}
	r.Run(3 * time.Second)
	r.awaitReady()
	n, before := r.nodes[0], stripesOf(r.nodes[0])
	r.save(1, 1000)
	r.awaitPacked()
	r.Run(time.Second)
	stripes := stripesOf(n)
	newest := stripes[len(stripes)-1]
	require.NotContains(t, before, newest)

	delete(archiveOf(n).Files, newest)
	r.restart(n)
	require.True(t, r.RunUntil(broken*time.Second/2, func() bool { return slices.Contains(stripesOf(n), newest) }),
		"a try of a broken pack takes a second or more")
}
