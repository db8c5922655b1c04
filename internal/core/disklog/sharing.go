package disklog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Nodes that move their segments to one folder or bucket lose them together. So no more members of a committee move
// theirs to one than the committee may lose. Nodes find each other by marks in the archive itself, since one place can have many names.
const (
	// userMark says that a seat's settings name this archive.
	userMark = "uses-this-archive"
	// dependantMark says that the archive may have a seat's only copy of a segment. A node writes it, and then counts the others',
	// before each move. Of any two nodes that do so at once, one thus sees the other.
	dependantMark = "depends-on-this-archive"
	markText      = "Harborline's nodes count these files to see how many of them share this archive.\n"

	// recountEvery is how often a node counts again while its archive is crowded, or does not answer.
	recountEvery = time.Minute
)

// sharing is a node's view of who else may use its archive.
type sharing struct {
	marking *sync.Mutex
	partOf  func(wire.NodeID) node.Archive
	self    wire.NodeID
	others  []wire.NodeID // of its committee
	limit   int           // of the members that may fail together
	trusted bool          // with the segments of any number of them
}

// crowding is what the marks have shown.
type crowding uint8

const (
	uncrowded crowding = iota
	admitted           // too many use the archive, and this node may depend on it all the same
	shutOut            // this node must keep its segments
	blind              // it reads its own mark, and is refused the others'
	uncounted          // the others' marks were not read
)

// sharing returns nil if the node need not care. An executor can compute its history again.
func (a *Archiver) sharing() *sharing {
	cfg := a.cfg
	if cfg.Archiving.PartOf == nil || cfg.Self.Role == wire.RoleExecutor {
		return nil
	}
	members, limit := cfg.Network.Sequencers().Nodes, cfg.Network.Sequencers().Absent
	if cfg.Self.Role == wire.RoleStorage {
		group, _ := cfg.Network.Position(cfg.Self.Index)
		members, limit = cfg.Network.Group(group).Nodes, cfg.Network.FirstThresholds(group).Absent // the oldest batches bear the least
	}
	others := slices.DeleteFunc(slices.Clone(members), func(id wire.NodeID) bool { return id == cfg.Self })
	return &sharing{&a.marking, cfg.Archiving.PartOf, cfg.Self, others, max(limit, 1), cfg.Archiving.AcceptSharedLoss}
}

// review marks the node as a user, and as a dependant if it is one, and then counts the others' marks. The room for
// dependants that is left goes to the users with the lowest seats, so that they do not all take it at once.
func (s *sharing) review(depends bool) (crowding, error) {
	err := s.mark(userMark)
	if err == nil && depends {
		err = s.mark(dependantMark)
	} else if err == nil {
		depends, err = s.has(s.self, dependantMark)
	}
	if err != nil {
		return s.failure(s.self, dependantMark), err
	}
	users, ahead := 1, 0
	for _, other := range s.others {
		isUser, err := s.has(other, userMark)
		if err != nil {
			return s.failure(other, userMark), err
		} else if !isUser {
			continue
		}
		isDependant, err := s.has(other, dependantMark)
		if err != nil {
			return s.failure(other, dependantMark), err
		}
		users++
		if isDependant || (!depends && other.Index < s.self.Index) {
			ahead++
		}
	}
	switch {
	case ahead >= s.limit && !s.trusted:
		return shutOut, nil
	case users > s.limit:
		return admitted, nil
	}
	return uncrowded, nil
}

// failure tells a mark that is refused from an archive that fails.
func (s *sharing) failure(seat wire.NodeID, mark string) crowding {
	if answers, _ := s.has(s.self, userMark); answers {
		if _, err := s.has(seat, mark); err != nil {
			return blind
		}
	}
	return uncounted
}

// claim comes before each move, since an archive that has been replaced has lost its marks too.
func (s *sharing) claim() (crowding, error) {
	if found, err := s.review(false); found == shutOut || err != nil {
		return found, err
	}
	return s.review(true)
}

func (s *sharing) has(seat wire.NodeID, mark string) (bool, error) {
	_, err := s.partOf(seat).Get(mark, 0, 1)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("looking for the nodes that share the archive: %w", err)
	}
	return err == nil, nil
}

// mark writes nothing twice, since a bucket may keep every version.
func (s *sharing) mark(mark string) error {
	s.marking.Lock()
	defer s.marking.Unlock()
	if has, _ := s.has(s.self, mark); has { // a key that may not list gets a refusal for a missing file
		return nil
	}
	return s.partOf(s.self).Put(mark, io.NewSectionReader(strings.NewReader(markText), 0, int64(len(markText))))
}

// dependsOnArchive reports whether the catalog lists a segment there. Older releases wrote no marks.
func (l *Log) dependsOnArchive() bool { return l.segments.lastListed() > 0 }

// lastListed is the last segment that the catalog has in the archive, or zero.
func (s *segments) lastListed() Segment { return s.lastListedUpTo(Segment(s.catalog.last.Load())) }

func (s *segments) lastListedUpTo(last Segment) Segment {
	for segment := last; segment > 0; segment-- {
		if listed, err := s.catalog.get(segment); err == nil && listed.size > 0 {
			return segment
		}
	}
	return 0
}

// Crowded reports whether more members of the node's committee use its archive than may fail together, and the operator has
// not accepted that. It also does so if the node is not allowed to count them.
func (a *Archiver) Crowded() bool { return a.crowding != uncrowded }

// watchSharing counts at the start, so that a crowded archive shows long before a disk fills.
func (a *Archiver) watchSharing() {
	counted, counting := false, false
	count := func() {
		if counting || (counted && !a.Crowded()) {
			return
		}
		counting = true
		s := a.sharing()
		var found crowding
		var err error
		a.cfg.Work(func() { found, err = s.review(a.log.dependsOnArchive()) }, func() {
			counting, counted = false, counted || err == nil
			a.noteCrowding(found)
		})
	}
	node.Every(a.cfg, recountEvery, count)
	count()
}

func (a *Archiver) noteCrowding(found crowding) {
	if a.cfg.Archiving.AcceptSharedLoss || found == uncounted || found == a.crowding {
		return
	}
	switch a.crowding = found; found {
	case blind:
		a.crowded.Set(1)
		a.cfg.Log.Warn("this node may not read the marks of the nodes that share its archive, so its segments stay on its disk")
	case admitted, shutOut:
		a.crowded.Set(1)
		a.cfg.Log.Warn("more nodes share this archive than may fail together; give them separate archives",
			"segments_stay_on_this_disk", found == shutOut)
	default:
		a.crowded.Set(0)
		a.cfg.Log.Info("the archive is no longer shared by too many nodes")
	}
}

// Claim is for an owner that puts files of its own in the archive. It finds out whether one more may depend on it.
func (a *Archiver) Claim(done func(allowed bool, err error)) {
	var found crowding
	var err error
	claim := a.claimArchive()
	a.cfg.Work(func() { found, err = claim() }, func() {
		a.noteCrowding(found)
		done(found != shutOut, err)
	})
}

// claimArchive returns a Work that says whether a segment may leave the disk now.
func (a *Archiver) claimArchive() func() (crowding, error) {
	s := a.sharing()
	if s != nil && !s.trusted {
		return s.claim
	}
	return func() (_ crowding, err error) {
		if s != nil { // the others must count this node all the same
			err = errors.Join(s.mark(userMark), s.mark(dependantMark))
		}
		return uncounted, err
	}
}
