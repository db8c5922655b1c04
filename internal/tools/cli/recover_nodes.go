package cli

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
	"harborline.example/harborline/internal/tools/recovery"
)

// maxVisits nodes are asked at once.
const maxVisits = 512

// slowSurvey is longer than the looks at a log that stands.
const slowSurvey = 8 * time.Second

var programStart = time.Now()

// ports reaches nodes at their own ports, with no gateway between. It implements recovery.Nodes.
type ports struct {
	in      *Invocation
	network *wire.Network
}

// each visits a shared executor once, for the first of its seats. It returns where that is among the nodes.
func (p ports) each(nodes []recovery.Node, visit func(ctx context.Context, i int)) (first map[wire.Member]int) {
	first = map[wire.Member]int{}
	var visits errgroup.Group
	visits.SetLimit(maxVisits)
	for i, node := range nodes {
		if _, visited := first[node.Member]; visited {
			continue
		}
		first[node.Member] = i
		visits.Go(func() error {
			ctx, cancel := context.WithTimeout(p.in.ctx, p.in.timeout/6) // a machine that is gone takes all of it
			defer cancel()
			visit(ctx, i)
			return nil
		})
	}
	_ = visits.Wait()
	return first
}

func (p ports) Ask(to []recovery.Node, question wire.Message) []wire.Message {
	answers := make([]wire.Message, len(to))
	first := p.each(to, func(ctx context.Context, i int) {
		if answer, err := transport.Ask(ctx, p.network, to[i].Member, question); err == nil {
			answers[i] = answer
		}
	})
	for i := range to {
		answers[i] = answers[first[to[i].Member]]
	}
	return answers
}

func (p ports) Introduce(to []recovery.Node, n *wire.Network) {
	p.each(to, func(ctx context.Context, i int) {
		_ = transport.Introduce(ctx, n, to[i].Member) // the sequencers go on trying
	})
}

func (p ports) Wait(d time.Duration) error {
	select {
	case <-p.in.ctx.Done():
	case <-time.After(d):
	}
	return p.in.ctx.Err()
}

func (p ports) Elapsed() time.Duration { return time.Since(programStart) }

// surveyed is ports for one survey, which says why it takes long.
type surveyed struct {
	ports
	began time.Duration
	told  bool
}

func (s *surveyed) Wait(d time.Duration) error {
	if d > 0 && !s.told && s.Elapsed()-s.began > slowSurvey {
		s.told = true
		s.in.note("Some nodes are slow to answer, or still catching up. Waiting for them for about %s.", s.in.timeout)
	}
	return s.ports.Wait(d)
}

// survey asks all nodes, also at the addresses that seats are to have. It reads the folders of sequencers that cannot run yet.
func (p ports) survey(seats []wire.SeatChange, dirs []string) (*recovery.Survey, error) {
	var leads recovery.Leads
	for _, seat := range seats {
		leads.Moved = append(leads.Moved, recovery.Node{ID: seat.ID(), Member: seat.Member})
	}
	for _, dir := range dirs {
		v, err := backup.ReadSequencer(p.in.ctx, dir, p.network, slog.New(slog.NewTextHandler(p.in.cmd.ErrOrStderr(), nil)))
		if err != nil {
			return nil, badInput("--folder %s: %w", dir, err)
		}
		leads.Folders = append(leads.Folders, v)
	}
	return recovery.Take(p.network, &surveyed{ports: p, began: p.Elapsed()}, leads, p.in.timeout)
}
