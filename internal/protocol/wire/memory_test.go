package wire_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
)

// eachPadded visits the frame of each kind of message, with each of its fields padded in turn.
func eachPadded(t *testing.T, visit func(frame []byte, m wire.Message, field string)) {
	for kind := range 256 {
		filled, _ := wire.DecodeMessage([]byte{byte(kind)})
		if filled == nil {
			continue
		}
		for _, field := range codectest.FieldsOf(codectest.Filled(filled)) {
			if data := field.Padded(filled, 64<<10); data != nil {
				frame := slices.Concat([]byte{byte(kind)}, data)
				m, err := wire.DecodeMessage(frame)
				require.NoError(t, err)
				visit(frame, m, field.Name)
			}
		}
	}
}

func TestOnlyShardsAndSectionsPointIntoTheirFrames(t *testing.T) {
	eachPadded(t, func(frame []byte, m wire.Message, field string) {
		switch m.(type) {
		case *wire.Store, *wire.PassedShards, *wire.Push:
		default:
			sent := slices.Clone(frame)
			clear(frame)
			require.True(t, slices.Equal(sent, wire.AppendMessage(nil, m)), "%T%s has changed with its frame", m, field)
		}
	})
}

func TestAMessageWeighsAllThatItKeepsAlive(t *testing.T) {
	type kept struct {
		codectest.Memory
		message wire.Message
		field   string
	}
	var all []*kept
	eachPadded(t, func(frame []byte, m wire.Message, field string) {
		all = append(all, &kept{message: m, field: field})
		all[len(all)-1].Watch(frame, m)
	})
	require.Greater(t, len(all), 200)
	runtime.GC()
	for _, k := range all {
		const kindBytes = 1
		require.LessOrEqual(t, k.KeptAtLastCollection(), kindBytes+codec.Weigh(k.message), "%T%s", k.message, k.field)
	}
}
