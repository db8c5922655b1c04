package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/internal/protocol/wire"
	benchload "harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	methodOfTx, methodOfBundle = "eth_sendRawTransactionSync", "harborline_sendBundle"

	socketsPerServer = 16
	resendDelay      = 25 * time.Millisecond
)

// load is the rows of a run. It is open loop: each wait counts from when its row was due.
type load struct {
	submissions []record.Submission
	raw         [][]byte    // of each transaction
	answers     [][2]answer // to the first attempt, and to its copy
	reads       []record.Read
	balances    []balance // that the reads got

	rec         *record.Record
	start       time.Time
	sockets     [][socketsPerServer]*socket // by chain
	waiting     sync.WaitGroup
	sent, final atomic.Int64
}

// balance is a user's dollars after a block.
type balance struct {
	block uint64
	value []byte
}

func (r *run) Prepare(ctx context.Context, c *client.Client, servers []string) error {
	r.client = c
	for i, server := range servers {
		r.chains[i].server = server
	}
	if r.uniswap != nil {
		if err := r.openMarkets(ctx); err != nil {
			return err
		}
	}
	if r.hasCoin() {
		if err := r.floatCoins(ctx); err != nil {
			return err
		}
	}
	r.planRows()
	return nil
}

// planRows also signs the transactions. Bundles expire, so they are signed when they are due.
func (r *run) planRows() {
	schedule, perWrite := r.workload.Schedule(), r.workload.Traffic.ReadsPerWrite
	count, reads := schedule.Count(), int(float64(schedule.Count())*perWrite)
	r.submissions, r.raw, r.answers = make([]record.Submission, count), make([][]byte, count), make([][2]answer, count)
	r.reads, r.balances = make([]record.Read, reads), make([]balance, reads)
	arrivals, readArrivals := r.source.Arrivals(count, reads)
	nonces, next := make([]uint64, count), map[[2]int]uint64{}
	for i := range uint64(count) {
		p, s := r.traffic.Plan(i), &r.submissions[i]
		s.Number, s.Due = i, schedule.Due(arrivals.At(i))
		for leg, rank := range p.Chains {
			s.Chains[leg] = uint16(r.chains[rank].id)
		}
		if p.Coins != 0 {
			s.Chains[1] = uint16(r.coinID())
		}
		if sender := [2]int{p.Chains[0], p.User}; !s.Bundle() {
			nonces[i] = next[sender]
			next[sender]++
		}
	}
	onAllCores(count, func(i int) {
		if p, s := r.traffic.Plan(uint64(i)), &r.submissions[i]; !s.Bundle() {
			r.raw[i] = r.signTx(r.chains[p.Chains[0]], p.User, nonces[i], r.callOf(&p))
			s.ID, s.Size = wire.ID(crypto.Keccak256Hash(r.raw[i])), uint32(len(r.raw[i]))
		}
	})
	for i := range uint64(reads) {
		rank, _ := r.traffic.Read(i)
		due := schedule.Due((readArrivals.At(i) + 0.5) / perWrite)
		r.reads[i] = record.Read{Number: i, Due: due, Sent: record.Never, Ended: due, Chains: record.Chains{uint16(r.chains[rank].id)}}
	}
}

func (l *load) Rows() ([]record.Submission, []record.Read) { return l.submissions, l.reads }

func (l *load) Progress() benchload.Progress {
	final, sent := l.final.Load(), l.sent.Load()
	return benchload.Progress{Sent: sent, Final: final, Waiting: sent - final}
}

func (l *load) now() record.Time { return time.Since(l.start) }

func (l *load) sleepUntil(ctx context.Context, at record.Time) bool {
	return benchload.SleepUntil(ctx, l.start, at)
}

func (r *run) Run(ctx context.Context, rec *record.Record, start time.Time) {
	r.rec, r.start, r.sockets = rec, start, make([][socketsPerServer]*socket, len(r.chains))
	ctx, stop := context.WithCancel(ctx)
	var connected sync.WaitGroup
	for _, c := range r.chains {
		for i := range socketsPerServer {
			r.sockets[c.rank][i] = newSocket(c.server)
			connected.Go(func() { r.sockets[c.rank][i].run(ctx) })
		}
	}
	r.waiting.Go(func() {
		for i := 0; i < len(r.submissions) && r.sleepUntil(ctx, r.submissions[i].Due); i++ {
			r.submit(i)
		}
	})
	for i := 0; i < len(r.reads) && r.sleepUntil(ctx, r.reads[i].Due); i++ {
		r.read(i)
	}
	r.waiting.Wait()
	stop()
	connected.Wait()
}

func (r *run) submit(row int) {
	p, s := r.traffic.Plan(uint64(row)), &r.submissions[row]
	if r.sent.Add(1); !s.Bundle() {
		r.offer(row, &p, methodOfTx, fmt.Appendf(nil, `"%#x"`, r.raw[row]))
		return
	}
	if p.Failing >= 0 {
		s.Culprit, s.Failure = s.Chains[p.Failing], r.rec.Code(machine.ErrReverted.Code)
	}
	r.waiting.Go(func() {
		bundle := r.bundleOf(&p)
		s.ID, s.Size = bundle.ID(), uint32(len(bundle.Bytes()))
		r.offer(row, &p, methodOfBundle, fmt.Appendf(nil, `"%#x","%#x"`, bundle.Bytes(), r.signBundle(bundle, p.User)))
	})
}

// offer sends a bundle's copy through another chain's server.
func (r *run) offer(row int, p *traffic.EVMPlan, method string, params []byte) {
	r.send(row, record.First, r.sockets[p.Chains[0]][p.User%socketsPerServer], method, params)
	if p.Resend {
		r.waiting.Go(func() {
			time.Sleep(resendDelay)
			r.send(row, record.Copy, r.sockets[p.Chains[len(p.Chains)-1]][row%socketsPerServer], method, params)
		})
	}
}

func (r *run) send(row int, purpose record.Purpose, through *socket, method string, params []byte) {
	s := &r.submissions[row]
	attempt := r.rec.Begin(s, purpose, r.now())
	r.waiting.Add(1)
	through.call(method, params, func(a *answer) {
		defer r.waiting.Done()
		if attempt.Ended = r.now(); a == nil {
			attempt.Error = r.rec.Code(string(client.CodeTimeout))
			return
		}
		if purpose == record.First {
			r.final.Add(1)
		}
		r.answers[row][purpose], attempt.Fate, attempt.Outcomes = *a, record.Final, r.rec.Outcomes.Add(r.outcomeOf(s, a))
		if !s.Bundle() {
			r.chains[int(s.Chains[0])-int(r.chains[0].id)].newest.Store(uint64(a.BlockNumber))
		}
	})
}

// outcomeOf lacks the slots, which the checks fill in.
func (l *load) outcomeOf(s *record.Submission, a *answer) record.Outcome {
	o := record.Outcome{Chain: s.Chains[0]}
	if a.Reason.Cause != "" {
		culprit, _ := l.rec.Network.ChainNamed(a.Reason.Chain)
		o.Cause, o.Culprit, o.Failure = causeNamed(a.Reason.Cause), uint16(culprit), l.rec.Code(a.Reason.Code)
	} else if !s.Bundle() && a.Status == 0 {
		o.Cause = wire.Failed
	}
	return o
}

func causeNamed(name string) (cause wire.Cause) {
	for cause = wire.Failed; cause.String() != name && cause < wire.Disputed; {
		cause++
	}
	return cause
}

// read asks at the newest block that a receipt has named, so that the answer can be checked.
func (r *run) read(row int) {
	rank, user := r.traffic.Read(uint64(row))
	read, block := &r.reads[row], r.chains[rank].newest.Load()
	params := fmt.Appendf(nil, `{"to":"%#x","data":"%#x"},"%#x"`, dollar[:], pack(contracts.TestTokenABI(), "balanceOf", r.users[user]), block)
	read.Sent = r.now()
	r.waiting.Add(1)
	r.sockets[rank][row%socketsPerServer].call("eth_call", params, func(a *answer) {
		defer r.waiting.Done()
		if read.Ended = r.now(); a == nil {
			read.Error = r.rec.Code(string(client.CodeTimeout))
			return
		}
		read.Answers, r.balances[row] = r.rec.Answers.Add(record.Answer{Chain: read.Chains[0]}), balance{block, a.output}
	})
}
