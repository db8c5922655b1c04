package query

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxTicketKeys is how many of a leg's written keys a ticket is for, and how many of those that it reads.
	maxTicketKeys = 16
	// ownNumbers marks the requests and callers of dry runs, so that they differ from those of a gateway's reads.
	ownNumbers = 1 << 63
)

// rehearsal is a read that finds out which keys a leg would hold, other than as counters.
type rehearsal struct {
	// The round's Work sets these.
	read, written []string
	fuel          int

	done func(ran, failed bool)
}

// rehearse has a dry run take its turn among the reads, on the newest state.
func (s *reads) rehearse(gateway uint8, w *wire.TicketRequest, r *rehearsal) {
	s.rehearsals++
	asked := &read{gateway: gateway, since: s.Now(), rehearsal: r, Read: wire.Read{
		Request: ownNumbers | s.rehearsals, Caller: ownNumbers | w.Caller, Slot: s.replica.Ran(), Time: s.replica.Time(),
		Question: wire.Question{Query: app.TryQuery, Args: w.Trial},
	}}
	if s.byGateway[gateway] >= wire.MaxOpenReads+wire.MaxOpenTickets || s.replica.CatchingUp() {
		r.done(false, false)
	} else {
		s.add(asked)
	}
}

// rehearsing is a program whose queries note their keys.
type rehearsing struct {
	app.Machine
	into *rehearsal
}

func (m rehearsing) RunQuery(host app.Host, in app.Invocation, name string, args []byte) app.Result {
	return m.Machine.RunQuery(keyRecorder{host, m.into}, in, name, args)
}

type keyRecorder struct {
	app.Host
	into *rehearsal
}

func (h keyRecorder) Get(key string) []byte {
	noteKey(&h.into.read, key)
	value := h.Host.Get(key)
	h.into.fuel += app.FuelPerAccess + len(key) + len(value)
	return value
}

func (h keyRecorder) Set(key string, value []byte) {
	noteKey(&h.into.written, key)
	h.into.fuel += app.FuelPerAccess + len(key) + app.FuelPerByteSaved*len(value)
	h.Host.Set(key, value)
}

func noteKey(keys *[]string, key string) {
	if len(*keys) < maxTicketKeys && !app.IsConstant(key) && !slices.Contains(*keys, key) {
		*keys = append(*keys, key)
	}
}
