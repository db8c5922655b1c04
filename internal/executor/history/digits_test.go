package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

func FuzzShortening(f *testing.F) {
	digits := strings.Repeat("0a9f", 16)
	for _, text := range []string{``, `"`, `"D"`, `"D""D"`, `"D"D"`, `{"to":"D","from":"D"}`, `"D`, `"D0"`, "\x00D", "\x05a", "\x00\x01"} {
		f.Add([]byte(strings.ReplaceAll(text, "D", digits)))
		f.Add([]byte(strings.ReplaceAll(text, "D", strings.ToUpper(digits))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		back, err := lengthen(appendShortened(nil, data))
		require.NoError(t, err)
		require.Equal(t, string(data), string(back))
		if long, err := lengthen(data); err == nil {
			require.LessOrEqual(t, len(long), 2*len(data))
		}
	})
}

func TestAPaymentTakesLittleMoreThanItsRandomBytes(t *testing.T) {
	const count, randomBytes = 300, len(wire.ID{}) + 2*len(sig.PublicKey{})
	slot := wire.SlotOutcomes{Slot: 1, Time: 1}
	for i := range count {
		paid := wire.Event{Name: "transfer", Data: []byte(`{"to":"` + sig.PublicKey(quickID(3*i)).String() + `","amount":30}`)}
		slot.Outcomes = append(slot.Outcomes, wire.Outcome{ID: quickID(3*i + 1), Events: []wire.Event{paid}})
		slot.Calls = append(slot.Calls, wire.Call{Signer: sig.PublicKey(quickID(3*i + 2)), Method: "transfer"})
	}
	record := NewRecord(Mark{}, sig.Hash{}, slot)
	w := newPacker([]*Record{record})
	w.add(record)
	w.cut()
	require.Len(t, w.blocks, 1)
	require.Less(t, len(w.blocks[0].data), count*(randomBytes+8))
}
