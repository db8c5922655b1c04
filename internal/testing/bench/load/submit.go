package load

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// resendDelays put copies in the first one's slot, among its open legs, and after its outcome.
var resendDelays = [...]time.Duration{0, 5 * time.Millisecond, 25 * time.Millisecond, 500 * time.Millisecond}

func (l *Load) submissionDue(row int) record.Time {
	return l.schedule.Due(l.submissionArrivals.At(l.part.number(row)))
}

func (l *Load) readDue(row int) record.Time {
	return l.schedule.Due((l.readArrivals.At(l.part.number(row)) + 0.5) / l.reads)
}

func (l *Load) lifetime() time.Duration {
	return min(client.DefaultLifetime, l.Record.Network.Params.Lifetime()/2)
}

// plan fills in a row as one that was not sent.
func (l *Load) plan(row int) *traffic.Plan {
	plan := l.source.Plan(l.part.number(row))
	*l.submission(row) = l.submissionSheet(row).Planned(plan, l.submissionDue(row))
	return plan
}

// sign makes a planned row's bytes, for a load that starts between two times.
func (l *Load) sign(row int, plan *traffic.Plan, earliest, latest time.Time) []byte {
	s := l.submission(row)
	s.NotBefore = wire.TimeOf(earliest.Add(s.Due - client.NotBeforeMargin))
	s.Expiry = wire.TimeOf(latest.Add(s.Due + l.lifetime()))
	s.Lane = l.firstLane + uint32(row/chunkRows%sendersFor(l.writers, l.rate))
	return bytesOf(l.source, l.Record, s, plan)
}

// bytesOf signs the plan of a row that has its times and its lane.
func bytesOf(source *traffic.Generator, rec *record.Record, s *record.Submission, plan *traffic.Plan) []byte {
	plan.Lane = s.Lane
	return source.Sign(plan, rec.Network.SigningID(), s.NotBefore, s.Expiry)
}

func (l *Load) prepareSubmission(row int, _ record.Time, late bool) sender {
	sheet, s := l.submissionSheet(row), l.submission(row)
	if data, resend := l.takePresigned(row); data != nil {
		// These come in floods, so the client is asked before they cost anything more.
		return func(c *client.Client) {
			if !l.shed(c, sheet, s) {
				l.offer(c, sheet, s, l.parse(s, data), resend)
			}
		}
	}
	plan := l.plan(row)
	if late {
		return nil
	}
	submission, resend := l.parse(s, l.sign(row, plan, l.start, l.start)), plan.Resend
	return func(c *client.Client) { l.offer(c, sheet, s, submission, resend) }
}

func (l *Load) parse(s *record.Submission, data []byte) *client.Submission {
	submission, err := client.ParseSubmission(l.Record.Network, data)
	if err != nil {
		panic(fmt.Sprintf("the generator made submission %d, which the client refuses: %v", s.Number, err))
	}
	s.ID, s.Size = submission.ID(), uint32(len(data))
	return submission.ForOthers() // so that none waits for another
}

// shed records a submission as refused if the client says that it would be.
func (l *Load) shed(c *client.Client, sheet *sheet, s *record.Submission) bool {
	names := make([]string, 0, wire.MaxLegs)
	for _, chain := range s.Chains.List() {
		names = append(names, l.Record.Network.Chain(wire.ChainID(chain)).Name)
	}
	err := c.Overloaded(names...)
	if err != nil {
		now := l.now()
		conclude(sheet.Record, sheet.Begin(s, record.First, now), now, nil, err)
		l.unsent.Add(1)
	}
	return err != nil
}

func (l *Load) offer(c *client.Client, sheet *sheet, s *record.Submission, submission *client.Submission, resend bool) {
	l.sent.Add(1)
	l.send(c, sheet, s, record.First, submission)
	if resend {
		l.resend(c, sheet, s, submission)
	}
}

func (l *Load) resend(c *client.Client, sheet *sheet, s *record.Submission, submission *client.Submission) {
	gateways := l.Record.Network.Gateways().Size()
	other := (c.UsualGateway(submission) + 1 + int(s.ID[0])%max(gateways-1, 1)) % gateways
	l.begin(sheet)
	time.AfterFunc(resendDelays[int(s.ID[1])%len(resendDelays)], func() {
		defer l.end(sheet)
		l.send(c, sheet, s, record.Copy, submission, client.Via(other))
	})
}

func (l *Load) send(
	c *client.Client, sheet *sheet, s *record.Submission, purpose record.Purpose, submission *client.Submission,
	via ...client.SendOption,
) {
	a := sheet.Begin(s, purpose, l.now())
	end := func(outcome *client.Outcome, err error) {
		defer l.end(sheet)
		conclude(sheet.Record, a, l.now(), outcome, err)
		if err == nil {
			l.sawSlot(outcome.Slot)
		}
		if purpose == record.First && err == nil {
			l.final.Add(1)
		} else if purpose == record.First {
			l.unserved.Add(1)
		}
	}
	l.begin(sheet)
	if err := c.Send(submission, client.Watch{
		Unproven: true, // the run reads saved data back afterwards
		Saved: func(place client.Place) {
			a.Saved, a.Place = l.now(), place
			l.sawSlot(place.Slot)
		},
		Provisional: func(client.Provisional) { a.Provisional = min(a.Provisional, l.now()) },
		Final:       end,
	}, via...); err != nil {
		end(nil, &client.Error{Code: client.CodeOf(err), Refused: true}) // Nothing was sent.
	}
}

// conclude records how an attempt ended.
func conclude(rec *record.Record, a *record.Attempt, now record.Time, outcome *client.Outcome, err error) {
	if a.Ended = now; err != nil {
		a.Error = errorCode(rec, err)
		switch code := client.CodeOf(err); {
		case code == client.CodeExpired:
			a.Fate = record.Expired
		case code == client.CodeNotFound:
			a.Fate = record.Absent
		case code == client.CodePending:
			a.Fate = record.Pending
		case client.IsRefused(err) || client.IsDeclined(err):
			a.Fate = record.Refused
		}
		return
	}
	t := outcome.Timing
	for i, d := range [...]time.Duration{t.Accepted, t.Sealed, t.Certified, t.Saved, t.Provisional, t.Final} {
		a.Milestones[i] = uint32(d.Microseconds())
	}
	if len(outcome.Legs) == 0 || lacksAWord(outcome) {
		culprit, _ := rec.Network.ChainNamed(outcome.Culprit)
		a.ByLog = rec.Outcomes.Add(record.Outcome{
			Slot: outcome.Slot, Place: outcome.Place,
			Cause: outcome.Reason.Cause, Failure: rec.Code(outcome.Reason.Name), Culprit: uint16(culprit),
		})
		return
	}
	a.Fate, a.Outcomes = record.Final,
		rec.Outcomes.Add(appendRows(make([]record.Outcome, 0, wire.MaxLegs), rec, outcome)...)
}

// lacksAWord reports whether the log has spoken for a chain of a commit.
func lacksAWord(outcome *client.Outcome) bool {
	return slices.ContainsFunc(outcome.Legs, func(leg client.LegOutcome) bool { return leg.FromLog })
}

func appendRows(rows []record.Outcome, rec *record.Record, outcome *client.Outcome) []record.Outcome {
	for _, leg := range outcome.Legs {
		culprit, _ := rec.Network.ChainNamed(leg.Culprit)
		chain, _ := rec.Network.ChainNamed(leg.Chain)
		rows = append(rows, record.Outcome{
			Chain: uint16(chain), Slot: leg.Slot, Index: leg.Index, Place: leg.Place,
			Cause: leg.Reason.Cause, Failure: rec.Code(leg.Reason.Name), Culprit: uint16(culprit),
			Effect: record.FingerprintOf(leg.Result, leg.Events...),
		})
	}
	return rows
}

func errorCode(rec *record.Record, err error) record.Code {
	return rec.Code(cmp.Or(string(client.CodeOf(err)), string(client.CodeTimeout)))
}

func (l *Load) prepareRead(row int, due record.Time, late bool) sender {
	sheet := l.readSheet(row)
	rec, r := sheet.Record, &sheet.Reads[row%l.readsPerSheet()]
	r.Number, r.Due = l.part.number(row), due
	read := l.source.Read(r.Number)
	r.Provisional, r.Sent, r.Ended = read.Provisional, record.Never, r.Due+maxLate
	queries := make([]client.Query, len(read.Questions))
	for i, q := range read.Questions {
		r.Chains[i], queries[i] = uint16(q.Chain), query(rec.Network, q.Chain, q.Question)
	}
	if late {
		return nil
	}
	end := func(snapshot *client.Snapshot, err error) {
		defer l.end(sheet)
		if r.Ended = l.now(); err != nil {
			r.Error = errorCode(rec, err)
			return
		}
		rows := make([]record.Answer, 0, wire.MaxLegs)
		for i, chain := range r.Chains.List() {
			rows = append(rows, answer(wire.ChainID(chain), snapshot, i))
		}
		r.Answers = rec.Answers.Add(rows...)
	}
	return func(c *client.Client) {
		r.Sent = l.now()
		l.begin(sheet)
		if err := c.StartRead(client.ReadOptions{Provisional: r.Provisional}, queries, end); err != nil {
			end(nil, err)
		}
	}
}

func query(network *client.Network, chain wire.ChainID, q wire.Question) client.Query {
	return client.Query{Chain: network.Chain(chain).Name, Name: q.Query, Args: q.Args}
}

func answer(chain wire.ChainID, snapshot *client.Snapshot, i int) record.Answer {
	reading := &snapshot.Readings[i]
	a := record.Answer{Chain: uint16(chain), Slot: reading.Slot, Provisional: snapshot.Provisional}
	if reading.Reason.Cause == client.Committed {
		a.Result = record.FingerprintOf(reading.Result)
	}
	return a
}
