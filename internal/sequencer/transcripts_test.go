package sequencer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// TestTranscripts plays the files in testdata/transcripts, which show consensus at work among four sequencers. Each command is followed by
// the proposals, votes and final slots that it leads to. Views and slots count from the start of the file, and the sequencer A
// leads the first. After a change of the protocol, run it with -rewrite, and read the difference.
//
//	certificate       the gateway has a batch stored, and sends its certificate
//	announcement      it only announces a batch, whose certificate the next "certificate" sends
//	cut NAME...       these sequencers neither send nor receive; "heal" ends that
//	restart NAME      it loses power, and starts again; "wipe" also empties its disk
//
// Each command runs until the gateway's batches are final, or with the argument for=DURATION for so long.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newTranscript(t).play)
	})
}

type transcript struct {
	*cluster
	view      wire.View // before the first
	slot      wire.Slot
	announced *wire.Certificate
	lines     []line
}

// line is what some sequencers have done alike.
type line struct {
	who  []string
	what string
}

func newTranscript(t *testing.T) *transcript {
	c := layOutCluster(t, 1, 4)
	c.Conditions.Jitter, c.WorkTime = 0, time.Microsecond
	c.start(c.Nodes()...)
	c.awaitReady()
	c.Run(2 * time.Second)
	slots := len(c.gateway.headers)
	c.await(time.Second, "an idle slot", func() bool { return len(c.gateway.headers) > slots })
	c.Run(20 * ms)
	last := c.gateway.headers[len(c.gateway.headers)-1]
	s := &transcript{cluster: c, view: last.View, slot: last.Slot}
	c.Watch = s.note
	return s
}

func (s *transcript) name(seat uint8) string {
	return string(rune('A' + (int(seat)+3-int(s.view%4))%4))
}

func (s *transcript) note(from *sim.Node, m wire.Message) {
	if from.ID.Role != wire.RoleSequencer || from.Isolated {
		return
	}
	switch m := m.(type) {
	case *wire.Proposal:
		h, content := &m.Block.Header, "empty"
		if body := &m.Block.Body; len(body.Batches) > 0 && len(m.Receipts[0]) == 0 {
			content = "a batch on a hint"
		} else if len(body.Batches) > 0 {
			content = "a certified batch"
		} else if len(body.Nonces) > 0 {
			content = "the nonce of a start"
		}
		s.add(h.View, s.name(from.ID.Index), fmt.Sprintf("propose slot %d in view %d: %s", h.Slot-s.slot, h.View-s.view, content))
	case *wire.Vote:
		kind := map[wire.VoteKind]string{wire.Notarize: "notarize", wire.Nullify: "nullify", wire.Finalize: "finalize", wire.Abandon: "abandon up to"}
		s.add(m.Ballot.View, s.name(m.Endorsement.Index), fmt.Sprintf("%s view %d", kind[m.Ballot.Kind], m.Ballot.View-s.view))
	case *wire.ProvenSlice:
		if m.Topic == wire.Overview {
			s.add(m.Header.View, "", fmt.Sprintf("slot %d is final", m.Header.Slot-s.slot))
		}
	}
}

// add leaves out what is only sent again, or is of the time before the file.
func (s *transcript) add(view wire.View, who, what string) {
	if view <= s.view {
		return
	}
	if at := slices.IndexFunc(s.lines, func(l line) bool { return l.what == what }); at < 0 {
		s.lines = append(s.lines, line{[]string{who}, what})
	} else if l := &s.lines[at]; !slices.Contains(l.who, who) {
		l.who = append(l.who, who)
	}
}

func (s *transcript) play(t *testing.T, d *datadriven.TestData) string {
	s.lines = nil
	var limit time.Duration
	d.MaybeScanArgs(t, "for", &limit)
	for _, n := range s.sequencers {
		if d.HasArg(s.name(n.ID.Index)) {
			s.doTo(t, n, d.Cmd)
		}
	}
	if d.Cmd == "certificate" || d.Cmd == "announcement" {
		s.sendBatch(d.Cmd == "certificate")
	}
	if limit > 0 {
		s.Run(limit)
	} else {
		s.await(5*time.Second, "the batches", func() bool { return len(s.gateway.pending) == 0 })
		s.Run(ms)
	}
	var text strings.Builder
	for _, l := range s.lines {
		slices.Sort(l.who)
		fmt.Fprintf(&text, "%-8s%s\n", strings.Join(l.who, " "), l.what)
	}
	return text.String()
}

func (s *transcript) doTo(t *testing.T, n *sim.Node, command string) {
	switch command {
	case "cut", "heal":
		n.Isolated = command == "cut"
	case "restart":
		n.Crash()
		require.NoError(t, n.Start())
	case "wipe":
		n.Wipe()
		require.NoError(t, n.Start())
	default:
		t.Fatalf("%q takes no sequencer", command)
	}
}

func (s *transcript) sendBatch(certified bool) {
	g, n, cert := s.gateway, s.Network, s.announced
	if cert == nil {
		cert = certify(n, wire.BatchHeader{
			Lane: g.lane, Sequence: uint64(g.sent), LastSlot: g.follower.Head() + n.Params.BatchLife, StorageEpoch: n.StorageEpoch(),
			Sections: []wire.SectionRef{{Chain: 2, Length: 100}},
		})
		g.sent++
	}
	from := s.Node(n.Gateways().Nodes[0])
	if s.announced = cert; certified {
		s.announced, g.pending = nil, append(g.pending, cert)
		from.Send(cert, n.Sequencers().Nodes...)
	} else {
		from.Send(&wire.Announcement{BatchHeader: cert.Header}, n.Sequencers().Nodes...)
	}
}
