package disklog

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/core/node"
)

// Archived is the files that a log which is not open has in its archive. It leaves out any that its catalog does not name.
type Archived struct {
	segments *segments
	remover  node.Remover // or nil
}

// OpenArchive reads the catalog of a core's log.
func OpenArchive(cfg node.Config, name string) (*Archived, error) {
	opts := Options{archive: meter(cfg.Archiving.Archive, prometheus.NewRegistry()), eras: erasOf(cfg.Network)}
	s, _, err := openSegments(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), opts)
	remover, _ := cfg.Archiving.Archive.(node.Remover)
	return &Archived{s, remover}, err
}

// Close ends its use.
func (a *Archived) Close() { a.segments.close() }

// ArchivedSegment is one that is in the archive alone.
type ArchivedSegment struct {
	Segment
	Bytes int64
	// OfLostEra says that it was written before a recovery that gave up slots, of which it may have records.
	OfLostEra bool
}

// List returns them in ascending order.
func (a *Archived) List() (all []ArchivedSegment, _ error) {
	s := a.segments
	for segment := range Segment(s.catalog.last.Load()) {
		l, err := s.catalog.get(segment + 1)
		if err != nil && !errors.Is(err, errUnlisted) {
			return nil, err
		} else if l.size > 0 && !s.has(segment+1) {
			all = append(all, ArchivedSegment{segment + 1, l.size, !s.catalog.eras.kept(l.era)})
		}
	}
	return all, nil
}

// Remove deletes a segment's file, and then its entry. If it is cut short in between, another call finishes it.
func (a *Archived) Remove(segment Segment) error {
	if a.remover == nil {
		return errors.ErrUnsupported
	}
	s := a.segments
	l, err := s.catalog.get(segment)
	if err != nil {
		return err
	} else if err := a.remover.Remove(s.copyOf(segment, l.identity).name); err != nil {
		return err
	}
	return s.catalog.set(segment, listing{})
}
