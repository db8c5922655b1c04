package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sig/sigtest"
	"harborline.example/harborline/internal/wire"
)

type listeningPeers struct {
	Peers
	told int
}

func (p *listeningPeers) Checked(wire.SectionDigests, int) { p.told++ }

func TestNoSectionIsVouchedForThatAnEarlierReleaseJudgesOtherwise(t *testing.T) {
	usual := sigtest.Passkey{1}.Assert(sig.Hash{})
	for vouches, assertion := range []*sig.Assertion{sigtest.Sorted(usual), usual} {
		peers, b := new(listeningPeers), &body{opened: true}
		b.entries = []resolve.Entry{{Entry: &wire.Entry{Leg: wire.Leg{Assertion: assertion}}}}
		(&checker{peers: peers}).finish(b)
		require.Equal(t, vouches, peers.told)
	}
}
