package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

// The digests were recorded with the market of release 0.3.0.
func TestOldSlotsReplayAsTheyRan(t *testing.T) {
	for want, market := range map[string]*app.Application{
		"538f74610b53be484d2f8aad": newMarket().Under(2),
		"7f3d2c647f92c461cb803740": newMarket().Under(3),
	} {
		w, rng, digest := newWorldWith(t, market), rand.New(rand.NewPCG(1, 2)), sha256.New()
		for range 300 {
			who := w.users[rng.IntN(2)]
			o := w.Run([]apptest.Bundle{ // with the deciding legs that they had then
				w.Discover(w.supply(who, 1+rng.Uint64N(3000))), w.Prepare(w.borrow(who, 2000, 1180)),
				w.Discover(w.repay(who)), w.Prepare(w.withdraw(who, nil)),
				{Legs: []apptest.Leg{w.lend.Call(who, "accrue", nil)}},
			}[rng.IntN(5)])
			if fmt.Fprintln(digest, o.Err == nil); o.Err == nil {
				fmt.Fprintln(digest, o.Legs, apptest.Query[Market](w.lend, "market", nil))
			}
		}
		assert.Equal(t, want, fmt.Sprintf("%x", digest.Sum(nil)[:12]))
	}
}
