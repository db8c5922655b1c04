package simulate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

// The admins recover a network with the code of "harborline recover".

// Ask implements recovery.Nodes.
func (d *disaster) Ask(to []recovery.Node, question wire.Message) []wire.Message {
	answers, open := make([]wire.Message, len(to)), 0
	for i, node := range to {
		if m := d.reach(node); m != nil && m.Up() {
			open++
			m.Ask(question, func(answer wire.Message) { answers[i], open = answer, open-1 })
		}
	}
	d.RunUntil(2*time.Second, func() bool { return open == 0 })
	return slices.Clone(answers)
}

// Introduce implements recovery.Nodes.
func (d *disaster) Introduce(to []recovery.Node, n *wire.Network) {
	for _, node := range to {
		if m := d.reach(node); m != nil {
			m.Teach(n)
		}
	}
}

// Wait implements recovery.Nodes.
func (d *disaster) Wait(pause time.Duration) error {
	if d.RunUntil(pause, d.broken) {
		return errors.New("a check has failed")
	}
	return nil
}

func (d *disaster) reach(node recovery.Node) *machine {
	for _, m := range d.machines {
		if m.Key.Public() == node.Key && !among(d.away, m.Node) {
			return m
		}
	}
	return nil
}

// recover makes a new plan if one is out of date, as the command tells the admins to.
func (d *disaster) recover() {
	wishes := recovery.Wishes{Nonce: sig.Hash(d.newKey().Public())}
	for _, id := range d.lost {
		seat := d.registry.Entry(id)
		seat.Key = d.newKey().Public()
		seat.Address = fmt.Sprintf("host-%x:1", seat.Key[:4])
		wishes.Seats = append(wishes.Seats, seat)
	}
	err := d.planAndBegin(wishes)
	if errors.Is(err, recovery.ErrStale) {
		d.saw("disaster/a second plan")
		err = d.planAndBegin(wishes)
	}
	d.holds(progressReturns, err == nil || d.broken(), "the admins cannot recover the network: %v", err)
}

func (d *disaster) plan(wishes recovery.Wishes) (*recovery.Survey, *recovery.Plan, error) {
	survey, err := recovery.Take(pick(d.run, d.Network, d.registry.After(d.registry.EraBegan())), d, recovery.Leads{}, patience)
	if err != nil {
		return nil, nil, err
	}
	plan, err := survey.Plan(wishes)
	if err == nil && len(plan.Shortages) > 0 {
		err = fmt.Errorf("the plan lacks nodes: %v", plan.Shortages)
	}
	return survey, plan, err
}

func (d *disaster) planAndBegin(wishes recovery.Wishes) error {
	survey, plan, err := d.plan(wishes)
	if err == nil && survey.Runs {
		d.saw("disaster/the log is paused")
		pause := &wire.Pause{Until: survey.Now().Add(time.Minute)}
		pause.Approve(survey.Network, operator)
		if err = survey.Pause(d, pause); err == nil {
			survey, plan, err = d.plan(wishes)
		}
	}
	if err != nil {
		return err
	}
	plan.Approve(survey.Network, operator)
	if _, _, err = survey.Begin(d, plan.Recovery, d.enterEra); err != nil {
		return err
	}
	d.machines = d.where(func(m *machine) bool { return !slices.Contains(d.lost, m.ID) }) // those that were cut off run on
	for _, seat := range wishes.Seats {
		m := d.add(seat.ID(), nil)
		m.Key, m.Network = d.successors[seat.Key], d.registry.Clone()
		d.After(d.Upto(time.Second), func() { d.start(m) })
	}
	return nil
}

// spreadEras has a sequencer introduce itself to the nodes of earlier eras that it can reach, as its process does.
func (r *run) spreadEras() {
	r.After(r.Upto(2*time.Second), r.spreadEras)
	from := pick(r, r.honest(wire.RoleSequencer)...)
	for _, m := range r.machines {
		if from.Up() && m.Up() && m.learnt.Era() != from.learnt.Era() && r.disaster.connects(from, m) {
			m.Teach(from.learnt)
		}
	}
}

func (d *disaster) connects(a, b *machine) bool {
	return d == nil || among(d.away, a.Node) == among(d.away, b.Node)
}
