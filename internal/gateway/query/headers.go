package query

import (
	"container/list"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// headersAtOnce are asked for one caller. That is half of what a sequencer takes from a gateway.
const headersAtOnce = 32

// headers gets reads the headers of past slots.
type headers struct {
	slices *pastSlices
	found  func(*read, *wire.BlockHeader)
	fail   func(*read, *refusal.Error)
	lines  map[string]*headerLine
}

// headerLine has one caller's reads.
type headerLine struct {
	asked   int
	waiting list.List // of *read
}

func (h *headers) get(r *read) {
	if h.slices.asked.Get(wire.AskSlice{Topic: wire.Overview, Slot: r.Slot}) != nil {
		h.ask(r, func() {})
		return
	}
	line := h.lines[r.caller]
	if line == nil {
		line = new(headerLine)
		h.lines[r.caller] = line
	}
	place := line.waiting.PushBack(r)
	r.unwait = func() { line.waiting.Remove(place) }
	r.queued = line.asked == headersAtOnce
	h.advance(r.caller, line)
}

func (h *headers) advance(caller string, line *headerLine) {
	for ; line.asked < headersAtOnce && line.waiting.Len() > 0; line.asked++ {
		h.ask(line.waiting.Remove(line.waiting.Front()).(*read), func() {
			line.asked--
			h.advance(caller, line)
		})
	}
	if line.asked == 0 {
		delete(h.lines, caller)
	}
}

func (h *headers) ask(r *read, ended func()) {
	cancel := h.slices.get(wire.Overview, r.Slot, func(p *wire.ProvenSlice, no *refusal.Error) {
		r.unwait = ask.NothingToCancel
		if ended(); no != nil {
			h.fail(r, no)
		} else {
			h.found(r, &p.Header)
		}
	})
	r.unwait = func() { cancel(); ended() }
}
