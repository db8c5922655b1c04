package recovery

import (
	"time"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/protocol/wire"
)

// offerLife is how long an offered snapshot stays on disk after its last use.
const offerLife = 10 * time.Second

// An offer keeps its pages open, and so on the disk. It is dropped forgetOfferAfter its last use.
const forgetOfferAfter = 5 * time.Minute

// offer serves one peer with snapshots and history.
type offer struct {
	disk    *disk
	to      wire.NodeID
	series  *checkpoint.Series
	parts   []checkpoint.Part
	usedAt  time.Time
	reading int  // parts
	serving bool // records are being read

	// The export that the peer is fetching piece by piece.
	export      []byte
	exportUntil wire.Slot
	exportUsed  bool // since the last chores
}

func (o *offer) offerSnapshot() {
	d := o.disk
	parts, bytes := d.series.Parts()
	if len(parts) == 0 || d.broken {
		return
	}
	o.series, o.parts, o.usedAt = d.series, parts, d.cfg.Now()
	d.cfg.Send(&wire.Snapshot{
		Slot: o.series.End().Slot, Parts: uint32(len(parts)), Bytes: bytes, Effort: o.series.Effort(),
		LoadEffort: replica.LoadEffort(d.chain.Summary().KeysInMemory, bytes),
	}, o.to)
}

func (o *offer) servePart(m *wire.AskSnapshotPart) {
	d, answer := o.disk, &wire.SnapshotPart{AskSnapshotPart: *m}
	offered := o.series != nil && o.series.End().Slot == m.Slot
	if !offered && o.to.Role == wire.RoleExecutor { // an empty part ends its download, where silence would pass for a slow link
		d.cfg.Send(answer, o.to)
	}
	if !offered || o.reading >= partsInFlight {
		return
	}
	o.usedAt, d.keepUntil = d.cfg.Now(), d.cfg.Now().Add(offerLife)
	if int(m.Index) >= len(o.parts) {
		if o.reading == 0 {
			d.cfg.Send(answer, o.to)
		}
		return
	}
	saved, part := o.series, o.parts[m.Index]
	o.reading++
	var err error
	d.cfg.Work(func() { answer.Data, err = saved.Read(part) }, func() {
		o.reading--
		if err == nil {
			d.cfg.Send(answer, o.to)
		}
		d.afterRead(saved, err)
	})
}

// serveRecords leaves a peer to ask again while the slots that it wants are not final.
func (o *offer) serveRecords(m *wire.AskRecords) {
	d := o.disk
	if o.serving || m.Until > d.chain.Final() {
		return
	}
	if m.Until == o.exportUntil && m.Offset > 0 && o.export != nil {
		o.sendPiece(m)
		return
	}
	unsaved := d.unsaved()
	var export []byte
	var err error
	o.serving = true
	d.cfg.Work(func() {
		err = d.past.read(unsaved, history.Archive, func(v *history.View) (err error) {
			export, err = v.Export(m.Until)
			return err
		})
	}, func() {
		o.serving = false
		if err == nil {
			o.export, o.exportUntil = export, m.Until
			o.sendPiece(m)
		}
	})
}

func (o *offer) sendPiece(m *wire.AskRecords) {
	rest := o.export[min(m.Offset, uint64(len(o.export))):]
	data := rest[:min(len(rest), int(m.Length), maxPieceBytes)]
	o.exportUsed = true
	o.disk.cfg.Send(&wire.Records{AskRecords: *m, Data: data, More: len(data) < len(rest)}, o.to)
}

// forgetUnused frees an old offer, and an export that has not been asked for since the last call.
func (o *offer) forgetUnused() {
	if o.disk.cfg.Now().Sub(o.usedAt).Abs() > forgetOfferAfter {
		o.series, o.parts = nil, nil
	}
	if !o.exportUsed {
		o.export = nil
	}
	o.exportUsed = false
}
