package batching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestCodingKeepsTheLegsThatTheirOwnerClears(t *testing.T) {
	legs := []wire.RawLeg{{Chain: 1}, {Chain: 2}, {Chain: 3}}
	first, second := new(Submission), new(Submission)
	first.Legs, second.Legs = legs[:1], legs[1:]
	list := detach([]*Submission{first, second})
	clear(legs)
	require.Equal(t, []wire.RawLeg{{Chain: 1}}, list[0].Legs)
	require.Equal(t, []wire.RawLeg{{Chain: 2}, {Chain: 3}}, list[1].Legs)
}
