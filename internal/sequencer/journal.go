package sequencer

import (
	"bytes"
	"errors"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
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

var journalOptions = disklog.Options{SegmentBytes: journalSegmentBytes, ZeroAhead: journalZeroAhead}

// openJournal replays that of the present era, and reports whether the disk is new.
func openJournal(cfg node.Config, m *metrics, restore func(*consensus.Record)) (*journal, bool, error) {
	j, err := readJournal(cfg, journalName(cfg.Network.EraRank()), m, restore)
	if err != nil {
		return nil, false, err
	}
	j.writer = disklog.NewWriter(cfg, j.log)
	newDisk, err := j.takeMark()
	if err != nil {
		return nil, false, errors.Join(err, j.log.Close())
	}
	return j, newDisk, nil
}

// readJournal returns a journal without a writer.
func readJournal(cfg node.Config, name string, m *metrics, restore func(*consensus.Record)) (*journal, error) {
	log, err := disklog.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), journalOptions)
	if err != nil {
		return nil, err
	}
	j := &journal{cfg: cfg, metrics: m, log: log}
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
		record := new(consensus.Record)
		if unreadable = codec.Decode(e.Data, record); unreadable == nil {
			j.wrote(e.At, record.View)
			restore(record)
		}
		return unreadable == nil
	})
	if err = errors.Join(err, unreadable); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return j, nil
}

// takeMark turns the mark of a new disk into a first record, so that a crash at any point leaves one of them.
func (j *journal) takeMark() (bool, error) {
	if marked, err := hasMark(j.cfg, node.NewDiskMark); !marked {
		return false, err
	}
	if err := appendSynced(j.log, &consensus.Record{Trusted: true, Joined: true}); err != nil {
		return false, err
	}
	return true, removeMark(j.cfg, node.NewDiskMark)
}

// appendSynced gives each block a record of its own, since there may be more than one record can hold.
func appendSynced(log *disklog.Log, r *consensus.Record) error {
	rest := *r
	for ; len(rest.Blocks) > 0; rest.Blocks = rest.Blocks[1:] {
		if _, err := log.Append(codec.Encode(&consensus.Record{View: r.View, Blocks: rest.Blocks[:1]})); err != nil {
			return err
		}
	}
	if _, err := log.Append(codec.Encode(&rest)); err != nil {
		return err
	}
	return log.Sync()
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
