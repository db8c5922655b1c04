package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestADamagedLengthStallsALinkOnlyForSeconds(t *testing.T) {
	p := newTestPath(t, 0)
	c := p.link.newest
	_, err := c.send([]byte{23, 3, 3, 0x40, 0}) // begins a record of 16 KiB
	require.NoError(t, err)
	p.from.Send(Prompt, &wire.Hurry{}, p.to.Self)
	far := p.to.link(p.from.Self, Prompt).newest
	p.runUntil(func() bool { return far.arrival.got > 0 })
	p.now = p.now.Add(5 * time.Second)
	p.to.Poll(p.now)
	require.True(t, far.closed)
	p.runUntil(func() bool { return c.closed })
	require.Len(t, p.exchange(&wire.Hurry{}), 1)
}

func TestQuietAndSlowLinksStay(t *testing.T) {
	p := newTestPath(t, 0)
	c, far := p.link.newest, p.to.link(p.from.Self, Prompt).newest
	p.now = p.now.Add(time.Hour)
	p.to.Poll(p.now)
	c.backlog = []byte{0} // so that records queue behind it
	for range 5 {
		p.from.Send(Prompt, &wire.Hurry{}, p.to.Self)
		p.from.Flush(p.now, false)
	}
	records := c.backlog[1:]
	c.backlog, p.to.inbox = nil, nil
	for size, sent, next := len(records)/5, 0, 7; sent < len(records); sent, next = next, min(next+size, len(records)) {
		_, err := c.send(records[sent:next]) // which ends within a record
		require.NoError(t, err)
		for len(p.to.inbox) < next/size {
			require.False(t, far.closed)
			p.to.Poll(p.now)
		}
		p.now = p.now.Add(3 * time.Second)
		p.to.Poll(p.now)
	}
	p.to.Poll(p.now.Add(time.Hour))
	require.False(t, far.closed)
}

func TestRecordsAreCountedHoweverTheyAreCut(t *testing.T) {
	var stream []byte
	for _, length := range []int{recordOverhead + 300, recordOverhead, 0, recordOverhead + 1} {
		stream = append(append(stream, 23, 3, 3, byte(length>>8), byte(length)), make([]byte, length)...)
	}
	for cut := range stream {
		var a arrival
		early := a.take(stream[:cut])
		require.Equal(t, 300+1+1+1, early+a.take(stream[cut:]), "a record without content still has TLS asked")
		require.Equal(t, cut >= 5+recordOverhead+300, early >= 300)
		require.Zero(t, a.got)
	}
}

func TestATurnWritesPromptMessagesFirst(t *testing.T) {
	p, order := newTestPath(t, 0), []Class{Bulk, Lazy, Prompt}
	send := func() {
		for _, class := range order {
			p.from.Send(class, &wire.Hurry{}, p.to.Self)
		}
	}
	p.to.inbox = nil
	send()
	p.runUntil(func() bool { return len(p.to.inbox) == len(order) })
	var written []Class
	p.from.inspect = func(fd int) socketState { // which comes just before each write
		written = append(written, p.from.reader.conns[fd].link.class)
		return socketState{}
	}
	send()
	p.from.Flush(p.now.Add(time.Minute), false)
	require.Equal(t, []Class{Prompt, Lazy, Bulk}, written)
}
