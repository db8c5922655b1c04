package wire_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
	"harborline.example/harborline/internal/testing/sim"
)

// This is all that the log stores, or that is signed for a later reader. Messages between nodes belong to the version of the links.
func TestFourthRulesKeepTheirBytes(t *testing.T) {
	fourth := sim.NewNetwork(sim.FullShape, func(g *wire.Genesis) { g.Version = 4 })
	for name, v := range map[string]codec.Value{
		"block": new(wire.Block), "header of a block": new(wire.BlockHeader), "body": new(wire.Body), "slice": new(wire.Slice),
		"ballot": new(wire.Ballot), "report": new(wire.Report), "header": new(wire.Header), "leg": new(wire.Leg), "pass": new(wire.Pass),
		"outcome": new(wire.Outcome), "outcomes of a slot": new(wire.SlotOutcomes), "attestation": new(wire.Attestation),
		"absence": new(wire.Absence), "question": new(wire.Question), "reading": new(wire.Reading), "span": new(wire.Span),
		"listing": new(wire.Listing), "listed": new(wire.Listed), "chain": new(wire.Chain), "seat": new(wire.SeatChange),
		"groups": new(wire.GroupChange), "admins": new(wire.Admins), "suspension": new(wire.Suspension), "loss": new(wire.Loss),
		"appointment": new(wire.Appointment), "checkpoint": new(wire.Checkpoint), "era": new(wire.Era), "pause": new(wire.Pause),
		"lapse": new(wire.Lapse), "outline": new(wire.Outline), "change": new(wire.SignedChange),
	} {
		t.Run(name, func(t *testing.T) {
			sum := pinned.Sum(t, 4)
			tellApart(reflect.ValueOf(codectest.Filled(v)), rand.New(rand.NewPCG(4, 4)))
			sum.Write(codec.Encode(v))
			var digest sig.Hash
			switch v := v.(type) {
			case interface{ Digest(*wire.Network) sig.Hash }:
				digest = v.Digest(fourth)
			case interface{ Digest() sig.Hash }:
				digest = v.Digest()
			case interface{ Hash() sig.Hash }:
				digest = v.Hash()
			}
			sum.Write(digest[:])
		})
	}
}

// tellApart gives hashes, texts and wide numbers different values, so that their order shows. Narrow ones may be versions or kinds.
func tellApart(v reflect.Value, r *rand.Rand) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		tellApart(v.Elem(), r)
	case !v.CanSet():
	case kind == reflect.Uint64 || kind == reflect.Uint32:
		v.SetUint(2 + r.Uint64N(100))
	case kind == reflect.String:
		v.SetString(string(rune('a' + r.IntN(26))))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if slices.Contains([]string{"KeysFrom", "Packs", "SignerLists", "Withdrawals", "ChainRules"}, v.Type().Field(i).Name) { // of version 6
				v.Field(i).SetZero()
			} else {
				tellApart(v.Field(i), r)
			}
		}
	case kind == reflect.Array && v.Index(0).CanUint():
		v.Index(0).SetUint(2 + r.Uint64N(100))
	case kind == reflect.Slice && v.Len() > 0:
		tellApart(v.Index(0), r)
	}
}
