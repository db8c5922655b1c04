package simulate

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// A message is padded to its limits, or up to paddedBytes. Its receiver may keep keptBytes of that without a budget.
const paddedBytes, keptBytes = 1 << 20, 32 << 10

// rounds is how many messages have the same field padded, since a receiver's part may change from one to the next.
const rounds = 3

// budgeted has the fields, by how their names begin, that a role keeps whole. A new one needs a budget that is charged all of it.
var budgeted = map[string]string{
	"Proposal to sequencer":      ".",                      // consensus.maxOfferedBytes
	"ReportShare to sequencer":   ".Report.",               // pool.maxExecutorBytes
	"ReportShares to sequencer":  ".Reports[].",            // likewise
	"RelayedShares to sequencer": ".ReportShares.Reports[", // pool.maxRelayBytes
	"Store to storage":           ".Feed.",                 // feeding.maxWaitingBytes
	"PassedShards to storage":    ".Shards",                // likewise
	"Push to executor":           ".Section",               // ingest.maxPushedBytes
	"Results to gateway":         ".Excerpt.",              // pending.maxAttestedBytes
	"FoundSlice to gateway":      ".",                      // one for each open question, until it is checked
}

// padded is a message that has been delivered.
type padded struct {
	codectest.Memory
	kind, field string
}

type padder struct {
	*run
	t         *testing.T
	sent      map[string]int
	delivered []*padded
}

// send delivers a message to a node once for each of some fields, which is then padded.
func (p *padder) send(m wire.Message, fields []codectest.Field, to *sim.Node, senders ...wire.NodeID) {
	kind := strings.TrimPrefix(fmt.Sprintf("%T to %s", m, to.ID.Role), "*wire.")
	number := wire.AppendMessage(nil, m)[:1:1]
	for _, field := range fields {
		frame := append(number, field.Padded(m, paddedBytes)...)
		if m, err := wire.DecodeMessage(frame); err == nil {
			d := &padded{kind: kind, field: field.Name}
			d.Watch(frame, m)
			p.delivered = append(p.delivered, d)
			for _, from := range senders {
				p.After(0, func() { to.Deliver(from, m) })
			}
		}
	}
}

// precede sends a padded copy ahead of a true message. Each field has a message of its own, since a receiver may take only the first copy.
func (p *padder) precede(from, to *sim.Node, m wire.Message) wire.Message {
	way := fmt.Sprintf("%T %s %s", m, from.ID.Role, to.ID.Role)
	if fields, next := codectest.FieldsOf(m), p.sent[way]; next < rounds*len(fields) {
		p.sent[way]++
		p.send(m, fields[next/rounds:][:1], to, from.ID)
	}
	return m
}

// check lets the receivers have their turns.
func (p *padder) check() {
	if p.Run(0); len(p.delivered) > 0 {
		runtime.GC()
	}
	for _, d := range p.delivered {
		if begins, has := budgeted[d.kind]; !has || !strings.HasPrefix(d.field, begins) {
			assert.LessOrEqual(p.t, d.KeptAtLastCollection(), keptBytes, "of a %s, with a long %s", d.kind, d.field)
		}
	}
	p.delivered = nil
}

// newPadder returns a network under load, without faults.
func newPadder(t *testing.T) *padder {
	const seed = 8 // a small one, with zones and whole trains
	p := &padder{run: newRun(seed, nil), t: t, sent: map[string]int{}}
	p.honestChains, p.Watch, p.Filter = p.traffic.chains(), nil, nil
	p.addNodes()
	p.scheduleTraffic()
	return p
}

func TestANodeKeepsLittleOfAPaddedTrueMessage(t *testing.T) {
	p := newPadder(t)
	for p.Filter = p.precede; p.Elapsed() < p.calmAt; p.check() {
		p.Run(ms)
	}
	require.Greater(t, len(p.sent), 20, "the ways on which messages with lists were seen")
}

func TestANodeKeepsLittleOfAnyKindOfPaddedMessageFromAnyRole(t *testing.T) {
	p := newPadder(t)
	require.True(t, p.RunUntil(patience, func() bool { return p.unreadyNode() == "" }))
	var senders []wire.NodeID
	var receivers []*machine
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway, wire.RoleExecutor} {
		all := p.honest(role)
		senders, receivers = append(senders, all[len(all)-1].ID), append(receivers, all[0])
	}
	for kind := range 256 {
		if m, _ := wire.DecodeMessage([]byte{byte(kind)}); m != nil {
			for _, to := range receivers {
				p.send(codectest.Filled(m), codectest.FieldsOf(m), to.Node, senders...)
			}
			p.check()
		}
	}
}
