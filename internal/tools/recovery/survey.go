// Package recovery finds out what has survived a disaster, plans the era that goes on from there, and begins it.
//
// It trusts no node. The end of the log that a plan keeps is proven by its votes, and a plan is called lossless only on
// the word of more sequencers than may lie. Whatever else nodes say only informs the admins, or makes a plan more careful.
//
// Every step can be repeated. A recovery that was cut short after some sequencers had renounced their era is overtaken by
// the next, and one that was cut short after that is finished by the next survey.
package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// lookEvery is longer than the time between two slots of an idle log.
	lookEvery = time.Second
	// A log counts as running once it has grown at so many looks, and as standing after so many without a new slot.
	growingLooks, standingLooks = 2, 3
	// clockSlack is how far clocks may differ for a plan to be dated by them.
	clockSlack = 30 * time.Second
)

// Node is a holder of a seat, present or past.
type Node struct {
	ID wire.NodeID
	wire.Member
}

// holding tells nodes apart, whatever their addresses. A shared executor counts as a node for each of its chains.
type holding struct {
	key   sig.PublicKey
	chain wire.ChainID
}

func (n Node) holding() holding { return holding{n.Key, n.ID.Chain} }

// Nodes is the way to a network's nodes. Its methods block.
type Nodes interface {
	// Ask returns each node's answer, or nil in place of none.
	Ask(to []Node, question wire.Message) []wire.Message
	// Introduce gives each node the registry that n has learnt.
	Introduce(to []Node, n *wire.Network)
	// Wait lets time pass. Its error ends the step that is under way.
	Wait(time.Duration) error
	// Elapsed is the time since any fixed moment. Questions take time too.
	Elapsed() time.Duration
}

// Survivor is a node that has answered.
type Survivor struct {
	Node
	*wire.LogState
	// Folder is set for a sequencer's data that was read there, since its own key is gone. Member then has the folder's new key.
	Folder string
}

// End is a proven end of the log.
type End struct {
	*wire.LogEnd
	Amendments []wire.Amendment
	Network    *wire.Network // after its last block
}

// Survey is what has survived.
type Survey struct {
	Network   *wire.Network // with the newest registry that any node proves
	Survivors []Survivor
	End       *End // the furthest that any of them proves, or nil
	Runs      bool // new slots keep coming
	// Unsettled says that storage nodes or executors were still catching up, or waiting for archives, when the survey ended.
	Unsettled bool
	// Cuts are the ends to choose from, the earliest first and End last. There are none unless lost batches call for an earlier one.
	Cuts []Cut

	outdated error // a survivor has proven an end under rules that this program lacks
}

// NewSurvey is that of a log which stands, from one look at it.
func NewSurvey(n *wire.Network, survivors []Survivor) *Survey {
	s := &Survey{Network: n, Survivors: survivors}
	s.End = s.best(survivors)
	return s
}

// Leads are where a survey looks, beside the addresses in the registry.
type Leads struct {
	Moved   []Node     // that may run at a new address
	Folders []Survivor // that have been read already
}

// Take surveys the nodes that n lists, and those that their registries do. Nodes of an earlier era are told of the
// present one. It waits for nodes that are catching up, but no longer than patience. It fails with wire.ErrNewerRules once a node
// proves those, since a survey without that node's log would call it lost.
func Take(n *wire.Network, nodes Nodes, leads Leads, patience time.Duration) (*Survey, error) {
	n, err := n.ForTool()
	if err != nil {
		return nil, err
	}
	asked, err := findNodes(n, nodes, leads.Moved, nil)
	if err != nil {
		return nil, err
	}
	began := nodes.Elapsed()
	impatient := func() bool { return nodes.Elapsed()-began >= patience }
	look := func() *Survey {
		found := askLogStates(nodes, asked, 0)
		var outdated []Node
		for _, v := range found {
			if v.Era != n.Era() {
				outdated = append(outdated, v.Node)
			}
		}
		s := NewSurvey(n, append(found, leads.Folders...))
		if !s.inVain() {
			nodes.Introduce(outdated, n)
		}
		return s
	}
	s, grown, quiet := look(), 0, 0
	for {
		if s.outdated != nil {
			return nil, s.outdated
		} else if (s.Runs || quiet >= standingLooks) && (!s.Unsettled || impatient()) {
			late, err := findNodes(n, nodes, leads.Moved, asked) // they may have been starting
			if err != nil {
				return nil, err
			} else if asked = append(asked, late...); len(late) == 0 {
				break
			}
		}
		if err := nodes.Wait(lookEvery); err != nil {
			return nil, err
		}
		before := s
		if s, quiet = look(), quiet+1; s.FinalSlot() > before.FinalSlot() {
			if quiet = 0; s.orderedSince(before) || impatient() {
				grown++
			}
		}
		s.Runs, s.Unsettled = grown >= growingLooks && quiet < standingLooks, s.catchingUp(before) || s.readsPacks(nodes)
	}
	if !s.Unsettled {
		saved := newSavedStates(s, nodes)
		if s.Cuts = s.findCuts(nodes, saved); len(saved.told) > 0 {
			s.readClocks(nodes, asked)
		}
	}
	return s, nodes.Wait(0)
}

// readClocks follows questions that may have taken longer than clocks may differ.
func (s *Survey) readClocks(nodes Nodes, asked []Node) {
	for _, v := range askLogStates(nodes, asked, 0) {
		if at := slices.IndexFunc(s.Survivors, func(was Survivor) bool { return was.Node == v.Node }); at >= 0 {
			s.Survivors[at].Clock = v.Clock
		}
	}
}

// orderedSince reports whether slots were ordered after an earlier look. Those of a sequencer that has just started, or that
// has been restored, may have lain on a disk.
func (s *Survey) orderedSince(before *Survey) bool {
	return slices.ContainsFunc(s.Survivors, func(v Survivor) bool {
		return v.ID.Role == wire.RoleSequencer && !v.Restored && v.Tip != nil && v.Tip.Final.Header.Slot > before.FinalSlot() &&
			slices.ContainsFunc(before.Survivors, func(was Survivor) bool { return was.Node == v.Node && was.Tip != nil })
	})
}

// findNodes asks the nodes that are not yet known for their registries, and returns those that answer. It also tries the
// earlier holders of each seat, since a backup can be older than a change of members.
func findNodes(n *wire.Network, nodes Nodes, moved, known []Node) (answering []Node, _ error) {
	tried, found := map[Node]bool{}, map[holding]bool{}
	for _, node := range known {
		found[node.holding()] = true
	}
	for {
		fresh := slices.DeleteFunc(append(holders(n), moved...), func(node Node) bool { return tried[node] || found[node.holding()] })
		if len(fresh) == 0 {
			return answering, nil
		}
		for i, answer := range nodes.Ask(fresh, new(wire.AskRegistry)) {
			node := fresh[i]
			tried[node] = true
			if told, ok := answer.(*wire.KnownRegistry); ok && !found[node.holding()] {
				found[node.holding()], answering = true, append(answering, node)
				if err := learnPages(n, nodes, node, told.Registry); err != nil {
					return nil, err
				}
			}
		}
	}
}

// learnPages learns the first page of a node's registry, and asks for further ones while they teach something.
func learnPages(n *wire.Network, nodes Nodes, from Node, page *wire.ProvenRegistry) error {
	for before := (*wire.Network)(nil); page != nil; {
		if err := n.Learn(page); errors.Is(err, wire.ErrNewerRules) { // which is proven. After any other, it may be older, or forged
			return err
		} else if !page.MayContinue() || (before != nil && !n.Newer(before)) {
			return nil
		}
		before = n.Clone()
		told, ok := nodes.Ask([]Node{from}, &wire.AskRegistry{Era: n.Era(), Changes: n.Registry().Changes})[0].(*wire.KnownRegistry)
		if !ok {
			return nil
		}
		page = told.Registry
	}
	return nil
}

// holders lists each key and address that a seat has or has had, the present ones first.
func holders(n *wire.Network) (all []Node) {
	listed := map[Node]bool{}
	add := func(node Node) {
		if !listed[node] && !node.Vacant() {
			listed[node], all = true, append(all, node)
		}
	}
	for _, then := range []*wire.Network{n, n.After(0)} {
		for _, node := range members(then, then.Nodes()) {
			add(node)
		}
	}
	for _, a := range n.Amendments() {
		if c := &a.Change; c.Seat != nil {
			add(Node{c.Seat.ID(), c.Seat.Member})
		} else if c.Era != nil {
			for _, seat := range Seats(c.Era) {
				add(Node{seat.ID(), seat.Member})
			}
		}
	}
	return all
}

func members(n *wire.Network, seats []wire.NodeID) (nodes []Node) {
	for _, id := range seats {
		nodes = append(nodes, Node{id, n.Member(id)})
	}
	return nodes
}

func askLogStates(nodes Nodes, asked []Node, slot wire.Slot) (found []Survivor) {
	for i, answer := range nodes.Ask(asked, &wire.AskLogState{Slot: slot}) {
		if state, ok := answer.(*wire.LogState); ok {
			found = append(found, Survivor{Node: asked[i], LogState: state.OfSeat(asked[i].ID.Chain)})
		} else if role := asked[i].ID.Role; role == wire.RoleGateway || role == wire.RoleExecutor {
			found = append(found, Survivor{Node: asked[i], LogState: new(wire.LogState)}) // a plan needs only that it runs
		}
	}
	return found
}

func (s *Survey) running(role wire.Role) (nodes []Node) {
	for _, v := range s.Survivors {
		if v.ID.Role == role && v.Folder == "" {
			nodes = append(nodes, v.Node)
		}
	}
	return nodes
}

// Of returns the survivor that has a seat's key in a registry, or nil.
func (s *Survey) Of(n *wire.Network, seat wire.NodeID) *Survivor {
	held := holding{n.Member(seat).Key, seat.Chain}
	if at := slices.IndexFunc(s.Survivors, func(v Survivor) bool { return v.holding() == held && v.Folder == "" }); at >= 0 {
		return &s.Survivors[at]
	}
	return nil
}

// best returns the furthest end that any of these survivors proves, or nil.
func (s *Survey) best(among []Survivor) (best *End) {
	for _, v := range among {
		if v.ID.Role != wire.RoleSequencer || v.Tip == nil || (best != nil && !further(v.Tip, best.LogEnd)) {
			continue
		}
		after, err := s.Network.CheckKept(v.Tip, v.Amendments)
		if errors.Is(err, wire.ErrNewerRules) {
			s.outdated = err
		}
		if err != nil {
			continue
		}
		// What an earlier recovery has given up still has its votes.
		if kept, _ := s.Network.KeptOf(after.Era()); v.Tip.Last().Slot <= kept || s.Network.EraBeginsAfter(v.Tip.Last().Hash()) {
			best = &End{v.Tip, v.Amendments, after}
		}
	}
	return best
}

func further(a, b *wire.LogEnd) bool {
	return a.View() > b.View() || (a.View() == b.View() && len(a.Tail) < len(b.Tail))
}

// FinalSlot is the last final one of End, or zero.
func (s *Survey) FinalSlot() wire.Slot {
	if end := s.End; end != nil {
		return end.Final.Header.Slot
	}
	return 0
}

// Overran lists the seats whose nodes stay in an earlier era, since they have slots that the present one does not account for.
func (s *Survey) Overran() (seats []wire.NodeID) {
	for _, v := range s.Survivors {
		if s.Network.Overran(v.Era, v.Time) && !slices.Contains(seats, v.ID) {
			seats = append(seats, v.ID)
		}
	}
	return seats
}

// inVain reports whether the present era has no slot, while an earlier one has surely gone on.
func (s *Survey) inVain() bool {
	sequencers := slices.DeleteFunc(s.Overran(), func(id wire.NodeID) bool { return id.Role != wire.RoleSequencer })
	return len(sequencers) > s.Network.Sequencers().Liars && s.FinalSlot() <= s.Network.EraBegan()
}

// checkClocks wants Now confirmed by a sequencer, and by the admins' clock unless that is zero. An era waits until moments that
// follow from Now, and no later era can take those back.
func (s *Survey) checkClocks(admins wire.Time) error {
	now := s.Now()
	agrees := func(clock wire.Time) bool { return clock.Std().Sub(now.Std()).Abs() <= clockSlack }
	confirmed := len(s.running(wire.RoleSequencer)) == 0 ||
		slices.ContainsFunc(s.Survivors, func(v Survivor) bool { return v.ID.Role == wire.RoleSequencer && agrees(v.Clock) })
	if confirmed && (admins == 0 || agrees(admins)) {
		return nil
	}
	return fmt.Errorf("%w: most nodes say that it is %s, and this machine or the sequencers do not. Set the wrong ones first",
		ErrClocks, now.Std().UTC().Format(time.RFC3339))
}

// Now is the median of the survivors' clocks.
func (s *Survey) Now() wire.Time {
	clocks := []wire.Time{}
	for _, v := range s.Survivors {
		if v.Clock != 0 && v.ID.Role != wire.RoleExecutor { // one owner could have most of those
			clocks = append(clocks, v.Clock)
		}
	}
	if slices.Sort(clocks); len(clocks) == 0 {
		return 0
	}
	return clocks[len(clocks)/2]
}
