package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/consensus"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	journalDir = "journal"
	// A segment lasts some seconds at peak, and start-up reads two or three.
	journalSegmentBytes = 4 << 20
	journalZeroAhead    = 128 << 10
	// maxUnsyncedBytes is how far a stuck disk may fall behind before the node stops.
	maxUnsyncedBytes = 256 << 20
)

var errDiskStuck = errors.New("the disk has stopped keeping up with the log; check it, then restart")

// journal is the log that consensus writes before it speaks.
type journal struct {
	cfg     node.Config
	metrics *metrics
	log     *disklog.Log
	writer  *disklog.Writer
	spans   []span // one for each segment with a durable record, in order
	unread  bool   // a stretch could not be read, and may have votes that count until the node signs again
	encoded []byte // room to encode a record in
}

type span struct {
	segment disklog.Segment
	view    wire.View // the highest that its records speak of
}

// openJournal replays the journal, and reports whether the disk is that of a new network.
func openJournal(cfg node.Config, m *metrics, restore func(*consensus.Record)) (*journal, bool, error) {
	log, err := disklog.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, journalDir),
		disklog.Options{SegmentBytes: journalSegmentBytes, ZeroAhead: journalZeroAhead})
	if err != nil {
		return nil, false, err
	}
	j := &journal{cfg: cfg, metrics: m, log: log, writer: disklog.NewWriter(cfg, log)}
	var unreadable error
	err = log.Replay(0, func(e disklog.Entry) bool {
		if e.Damage != nil {
			cfg.Log.Warn("the journal is damaged, so this node's votes will be asked of its peers", "error", e.Damage)
			if errors.Is(e.Damage, disklog.ErrUnreadable) {
				j.unread = true
				restore(consensus.Unreadable)
			} else {
				restore(nil)
			}
			return true
		}
		record := new(consensus.Record) // holds no byte string, so nothing aliases e.Data
		if unreadable = codec.Decode(e.Data, record); unreadable == nil {
			j.wrote(e.At, record.View)
			restore(record)
		}
		return unreadable == nil
	})
	newDisk := false
	if err = errors.Join(err, unreadable); err == nil {
		newDisk, err = j.takeMark()
	}
	if err != nil {
		return nil, false, errors.Join(err, log.Close())
	}
	return j, newDisk, nil
}

// takeMark turns the mark of a new disk into a first record, so that a crash at any point leaves one of them.
func (j *journal) takeMark() (bool, error) {
	path := j.cfg.FS.PathJoin(j.cfg.Dir, node.NewDiskMark)
	if _, err := j.cfg.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if _, err := j.log.Append(codec.Encode(&consensus.Record{Trusted: true, Joined: true})); err != nil {
		return false, err
	}
	if err := j.log.Sync(); err != nil {
		return false, err
	}
	return true, errors.Join(j.cfg.FS.Remove(path), durable.SyncDir(j.cfg.FS, j.cfg.Dir))
}

func (j *journal) append(r *consensus.Record, durable func()) {
	switch {
	case j.writer.PendingBytes() > maxUnsyncedBytes:
		j.cfg.Stop(errDiskStuck)
	default:
		began, view := j.cfg.Now(), r.View
		j.encoded = codec.Append(j.encoded[:0], r)
		j.writer.Append(bytes.Clone(j.encoded), func(at disklog.Position) {
			j.metrics.syncSeconds.Observe(j.cfg.Now().Sub(began).Seconds())
			j.wrote(at, view)
			durable()
		})
	}
}

func (j *journal) wrote(at disklog.Position, view wire.View) {
	if len(j.spans) == 0 || j.spans[len(j.spans)-1].segment != at.Segment() {
		j.spans = append(j.spans, span{segment: at.Segment()})
	}
	last := &j.spans[len(j.spans)-1]
	last.view = max(last.view, view)
}

// trim drops the segments that speak only of views whose slots are safe in the store. The newest always stays.
func (j *journal) trim(stored wire.View) {
	before := len(j.spans)
	for len(j.spans) > 1 && j.spans[0].view <= stored {
		j.spans = j.spans[1:]
	}
	if len(j.spans) == before {
		return
	}
	var err error
	keep := j.spans[0].segment.Start()
	j.cfg.Work(func() { err = j.log.DropBefore(keep) }, func() {
		if err != nil {
			j.cfg.Stop(fmt.Errorf("cutting the journal: %w", err))
		}
	})
}
