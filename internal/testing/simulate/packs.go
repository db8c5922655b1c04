package simulate

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/sim"
)

// This file has the runs in which storage makes short packs: their faults and their checks. plotter.go has their liars.

// FirstPacks is the first seed with packs so short that every run makes some. The seventh tenth of every hundred million seeds has them, and the last hundredth, and so
// each other range of seeds has some.
const FirstPacks = 60_000_000

func hasPacks(seed uint64) bool {
	return seed%100_000_000/10_000_000 == FirstPacks/10_000_000 || seed%100_000_000 >= 99_000_000
}

const (
	packsSound = "packs_sound" // ordered packs adjoin, have the log's history, and have the signers for the margin
	packsHeld  = "packs_held"  // a node that vouches has the stripes that it has signed for, or says that it holds
	shardsStay = "shards_stay" // and its shards of each slot that no ordered pack has. No node deletes its last copy of those
)

// packPatience is how long the next pack may take in the calm. Each liar may sit out a turn, and a storm makes turns long.
const packPatience = 90 * time.Second

// packing is a run's part in packs.
type packing struct {
	*run
	settings node.Packing
	archives bool
	plot     plot
	// lost has how far the eras that have ended were packed, on which their nodes go on relying.
	lost            map[sig.Hash]map[uint8]wire.Slot
	lacks, holdings map[wire.NodeID]spans.Set[wire.Slot] // what each storage node has last said
}

// packedLog is what the checks need of the final log.
type packedLog struct {
	packs   []orderedPack
	through map[uint8]wire.Slot // by group
	batches []orderedBatch
}

type orderedPack struct {
	wire.OrderedPack
	at wire.Slot
}

type orderedBatch struct {
	slot   wire.Slot
	root   sig.Hash
	coding wire.Coding
}

func (r *run) drawPacks() {
	if !hasPacks(r.result.Seed) {
		return
	}
	r.packs = &packing{run: r, archives: r.Chance(0.6), lost: map[sig.Hash]map[uint8]wire.Slot{}, lacks: map[wire.NodeID]spans.Set[wire.Slot]{}}
	r.packs.holdings = map[wire.NodeID]spans.Set[wire.Slot]{}
	r.packs.settings = node.Packing{RangeSlots: pick[wire.Slot](r, 8, 16, 32, 64), Patience: pick(r, time.Second, 2*time.Second)}
	r.result.Setup += fmt.Sprintf(", packs of %d slots", r.packs.settings.RangeSlots)
	if bytes := []uint64{0, 4 << 10, 16 << 10}[r.result.Seed%3]; bytes > 0 {
		r.packs.settings.PackBytes = bytes
		r.result.Setup += fmt.Sprintf(" or %d bytes", bytes)
	}
	if r.packs.archives {
		r.result.Setup += " in archives"
	}
}

// equip follows the making of a machine.
func (p *packing) equip(m *machine) {
	if p == nil || m.ID.Role != wire.RoleStorage {
		return
	}
	m.Removing = func(path string) { p.checkRemoval(m, path) }
	if m.Archiving.Packing, m.Archiving.SegmentBytes = p.settings, segmentBytes/8; p.archives {
		m.Archiving.Archive = sim.NewArchive()
	}
}

func archiveOf(m *machine) *sim.Archive {
	archive, _ := m.Archiving.Archive.(*sim.Archive)
	return archive
}

func (p *packing) scheduleFaults() {
	kinds := []fault{{"dropped word on packs", p.dropWord}, {"ambush in packing", p.ambush}, {"failing archive", p.failArchives}}
	if !hasDisasters(p.result.Seed) {
		kinds = append(kinds, fault{"lost stripes", p.loseStripes}, fault{"lost stripes", p.loseStripes}, fault{"rotten stripe", p.rotStripe})
	}
	for range pick(p.run, 0, 2, 4) {
		p.scheduleFault(pick(p.run, kinds...))
	}
}

func (p *packing) dropWord(*run, time.Duration) func() {
	isKind := ofKind(pick[wire.Message](p.run, new(wire.PackCertificate), new(wire.Packed), new(wire.PackOffers), new(wire.FoundChunk)))
	spared := shuffled(p.run, p.machines)[:p.Rand.IntN(len(p.machines))]
	return p.weather.add(&link{name: "dropped word on packs", drops: true, hits: func(from, to *sim.Node, m wire.Message) bool {
		return isKind(from, to, m) && !among(spared, to)
	}})
}

// ambush crashes storage nodes at any step of a pack.
func (p *packing) ambush(*run, time.Duration) func() {
	victims := p.victims(wire.RoleStorage)
	return p.weather.add(&link{
		name: "ambush in packing",
		hits: func(from, _ *sim.Node, m wire.Message) bool {
			switch m.(type) {
			case *wire.PackOffers, *wire.PackCertificate, *wire.AskChunk, *wire.FoundChunk, *wire.AskHistory:
				return among(victims, from) && p.Chance(0.03) && p.byNode[from].startedAt < p.Elapsed()
			}
			return false
		},
		also: func(from, _ *sim.Node, _ wire.Message) { p.After(0, func() { p.reboot(p.byNode[from]) }) },
	})
}

// failArchives has some refuse every call, or calls at random, return wrong bytes, or drop what they are given.
func (p *packing) failArchives(*run, time.Duration) func() {
	way := p.Rand.IntN(5)
	set := func(on bool) func(*machine) {
		return func(m *machine) {
			switch a := archiveOf(m); {
			case a == nil:
			case way < 3:
				*[]*bool{&a.Down, &a.Lying, &a.Forgetful}[way] = on
			case on:
				a.Throttle(pick(p.run, 0.2, 0.6, 0.9), p.Rand)
			default:
				a.Throttle(0, nil)
			}
		}
	}
	return p.strike("failing archive", p.victims(wire.RoleStorage), set(true), set(false))
}

// loseStripes empties archives, and perhaps their nodes' disks. A node finds that out at its start.
func (p *packing) loseStripes(*run, time.Duration) func() {
	return p.strike("", p.victims(wire.RoleStorage), func(m *machine) {
		p.loseDisk(m, func() {
			if m.Kill(); archiveOf(m) == nil || p.Chance(0.5) {
				m.Wipe()
			}
			if p.saw("fault/lost stripes"); archiveOf(m) != nil {
				clear(archiveOf(m).Files)
			}
		})
	}, p.start)
}

func (p *packing) rotStripe(*run, time.Duration) func() {
	return p.strike("", p.victims(wire.RoleStorage), func(m *machine) {
		if a := archiveOf(m); a != nil && len(a.Files) > 0 {
			p.loseDisk(m, func() {
				file := a.Files[pick(p.run, slices.Sorted(maps.Keys(a.Files))...)]
				file[p.Rand.IntN(len(file))]++
				m.loss.rot = true
				p.saw("fault/rotten stripe")
			})
		}
	}, func(*machine) {})
}

// notePacks takes a final block.
func (l *finalLog) notePacks(block *wire.Block) {
	if l.packs == nil {
		return
	}
	g, slot := &l.packed, block.Header.Slot
	for i := range block.Body.Batches {
		h := &block.Body.Batches[i].Header
		g.batches = append(g.batches, orderedBatch{slot, h.Root(), h.Coding})
	}
	for _, o := range block.Body.Packs {
		coding := o.Pack.Coding
		t := l.registry.GroupThresholds(int(coding.Shards))
		l.saw(fmt.Sprintf("path/pack of %d of %d", coding.Needed, coding.Shards))
		l.holds(packsSound, o.Pack.First == g.through[coding.Group]+1, "a pack begins with slot %d, after one that ended with %d", o.Pack.First, g.through[coding.Group])
		l.holds(packsSound, len(o.Receipts)-int(coding.Needed) >= t.Quorum-t.Shards(), "a pack that needs %d stripes has %d signers", coding.Needed, len(o.Receipts))
		forgery := l.packs.plot.forgeryOf(&o.Pack)
		l.holds(packsSound, forgery == nil || forgery.cameTrue(l.registry), "slot %d orders a forged pack: %v", slot, forgery)
		g.packs, g.through[coding.Group] = append(g.packs, orderedPack{o, slot}), o.Pack.Last
	}
}

func (p *packing) endEra() {
	if p != nil {
		p.lost[p.registry.Era()] = maps.Clone(p.log.packed.through)
	}
}

// noteLostPacks counts what an era's beginning takes from the slots that it keeps.
func (l *finalLog) noteLostPacks(kept wire.Slot) {
	for _, o := range l.packed.packs {
		if o.at > kept && o.Pack.Last <= kept {
			l.saw("disaster/a pack's certificate is lost")
		} else if o.at > kept && o.Pack.First <= kept {
			l.saw("disaster/an era begins inside a pack")
		}
	}
}

// hasStripe reports whether a machine has a file of a pack that a crash would leave.
func hasStripe(m *machine, p *wire.Pack) bool {
	id := p.ID()
	names := m.Disk.Files()
	if a := archiveOf(m); a != nil {
		names = slices.AppendSeq(names, maps.Keys(a.Files))
	}
	suffix := fmt.Sprintf("%x.stripe", id[:])
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
}

func (p *packing) noteLacks(id wire.NodeID, m *wire.PackOffers) {
	if p != nil {
		p.lacks[id], p.holdings[id] = slices.Clone(m.Lacks), slices.Clone(m.Holds)
	}
}

// isBroken reports whether so many members say that they lack the pack of a slot that the others cannot rebuild it.
func (p *packing) isBroken(group uint8, slot wire.Slot) bool {
	o := p.log.packed.find(group, slot)
	lacking := slices.DeleteFunc(slices.Clone(p.registry.Group(group).Nodes[:o.Coding.Shards]), func(id wire.NodeID) bool { return !p.lacks[id].Has(slot) })
	broken := len(lacking) > int(o.Coding.Shards-o.Coding.Needed)
	if broken {
		p.saw("path/broken pack")
	}
	return broken
}

// find returns the ordered pack of a slot, or nil.
func (g *packedLog) find(group uint8, slot wire.Slot) *wire.Pack {
	if at := slices.IndexFunc(g.packs, func(o orderedPack) bool { return o.Pack.Coding.Group == group && o.Pack.Slots().Has(slot) }); at >= 0 {
		return &g.packs[at].Pack
	}
	return nil
}

// hasShards reports whether a machine has a record of a batch, on its disk or in its archive, in any file but one.
func hasShards(m *machine, b orderedBatch, but string) bool {
	if a := archiveOf(m); a != nil {
		for name, file := range a.Files {
			if strings.HasPrefix(name, "shards/") && bytes.Contains(file, b.root[:]) {
				return true
			}
		}
	}
	return slices.ContainsFunc(m.Disk.Files(), func(name string) bool {
		return name != but && strings.Contains(name, "/shards/") && bytes.Contains(m.Disk.ReadFile(name), b.root[:])
	})
}

// checkRemoval holds each deletion to the rule, whether or not the node would repair its mistake. Nothing is owed of a batch that
// was given up. A node of an earlier era goes by that era's packs.
func (p *packing) checkRemoval(m *machine, path string) {
	if m.liar != nil || !strings.Contains(path, "/shards/") || !disklog.IsSegment(filepath.Base(path)) || !slices.Contains(m.Disk.Files(), path) {
		return
	}
	file, group := m.Disk.ReadFile(path), p.groupOf(m.ID)
	packed := max(p.log.packed.through[group], p.lost[m.startedIn][group])
	for _, b := range p.log.packed.batches {
		if b.coding.Group == group && b.slot > packed && p.registry.GivenUp(b.slot, group, b.root) == 0 && bytes.Contains(file, b.root[:]) {
			p.holds(shardsStay, hasShards(m, b, path), "%s deletes its shards of slot %d, which no ordered pack has", m, b.slot)
		}
	}
}

// checkHoldings holds an honest node to its word, at some packs and one batch.
func (p *packing) checkHoldings(m *machine, h *wire.Holdings) {
	if p == nil || !h.Vouches || (m.loss != nil && m.loss.rot) || p.registry.Member(m.ID).Key != m.Key.Public() {
		return
	}
	g := &p.log.packed
	group, position := p.registry.Position(m.ID.Index)
	for i := 0; i < 2 && len(g.packs) > 0; i++ {
		o := []orderedPack{g.packs[len(g.packs)-1], pick(p.run, g.packs...)}[i]
		signed := slices.ContainsFunc(o.Receipts, func(r wire.PackReceipt) bool { return r.Index == position })
		if o.Pack.Coding.Group == group && position < o.Pack.Coding.Shards && (signed || o.at <= h.Complete) && !p.isBroken(group, o.Pack.First) {
			p.holds(packsHeld, hasStripe(m, &o.Pack), "%s vouches without its stripe of slots %d to %d; it has signed: %t", m, o.Pack.First, o.Pack.Last, signed)
		}
	}
	unpacked := slices.DeleteFunc(slices.Clone(g.batches), func(b orderedBatch) bool {
		return (b.slot <= g.through[group] && (!p.lacks[m.ID].Has(b.slot) || !p.isBroken(group, b.slot))) || b.slot > h.Complete || b.coding.Group != group || position >= b.coding.Shards ||
			p.registry.GivenUp(b.slot, group, b.root) != 0
	})
	if len(unpacked) > 0 {
		b := pick(p.run, unpacked[0], pick(p.run, unpacked...))
		p.holds(shardsStay, hasShards(m, b, ""), "%s vouches without its shards of slot %d, which no ordered pack has", m, b.slot)
	}
}

// catchUp waits until every batch so far is packed, in the groups with at most one liar that does not sign, and then for the shards to go.
func (p *packing) catchUp() bool {
	goal := p.witness.lastBatch
	for group := range p.registry.GroupCount() {
		withholders := p.where(func(m *machine) bool {
			return m.ID.Role == wire.RoleStorage && p.groupOf(m.ID) == group && m.liar != nil && m.liar.withholdsPacks
		})
		for p.registry.EverUsed(group) && len(withholders) <= 1 && p.log.packed.through[group] < goal {
			before := p.log.packed.through[group]
			if !p.RunUntil(packPatience, func() bool { return p.broken() || p.log.packed.through[group] != before }) || p.broken() {
				p.holds(progressReturns, p.broken(), "storage group %d has packed nothing past slot %d, at slot %d", group, before, p.witness.head)
				return false
			}
		}
	}
	const untilAFlush = 7 * time.Second
	p.RunUntil(untilAFlush, p.broken)
	return p.await(p.unreadyNode)
}

// spreadsPast waits for the sound nodes of a grown group to hold all from before, unless the rules, liars or a disaster may keep them from it.
func (p *packing) spreadsPast(group uint8, sound []*machine) bool {
	nodes := p.registry.Group(group).Nodes
	past := spans.Set[wire.Slot]{{Until: p.registry.SeatAdded(nodes[len(nodes)-1].Index)}}
	if !p.registry.Rules().Since7() || hasDisasters(p.result.Seed) || p.log.packed.through[group] < past[0].Until {
		return false
	}
	spread := p.RunUntil(packPatience, func() bool {
		return !slices.ContainsFunc(sound, func(m *machine) bool { return len(past.Without(p.holdings[m.ID]...)) > 0 })
	})
	p.saw("path/a grown group's past")
	p.holds(packsHeld, spread, "storage group %d has grown, and its past has not reached all of it", group)
	return spread
}

// bearMargin cuts off as many storage nodes as history must bear, counting the faulty ones, and reads every saved batch back.
func (p *packing) bearMargin() {
	for group := range p.registry.GroupCount() {
		members := p.registry.Group(group)
		sound := p.where(func(m *machine) bool {
			return slices.Contains(members.Nodes, m.ID) && m.liar == nil && (m.loss == nil || !m.loss.rot)
		})
		if members.Size() != p.registry.FirstSize(group) && !p.spreadsPast(group, sound) {
			continue
		}
		for _, m := range shuffled(p.run, sound)[:max(pack.Margin(members)-(members.Size()-len(sound)), 0)] {
			m.Isolated = true
		}
	}
	for _, m := range p.honest(wire.RoleStorage) { // so that none has a frame in its memory
		if !m.Isolated {
			p.reboot(m)
		}
	}
	in := &inspection{run: p.run, batches: map[wire.Place]*gateway.FetchReply{}}
	if in.askBatches(); !p.await(in.unanswered) {
		return
	}
	for _, s := range p.traffic.submissions {
		for _, c := range s.calls {
			if c.Saved != record.Never && !s.mangled && !p.log.isGivenUp(c.Place) {
				p.holds(packsSound, stored(s, in.batches[c.Place]) == record.Intact, "submission %d cannot be read back from %v", s.plan.Number, c.Place)
			}
		}
	}
}
