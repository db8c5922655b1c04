package record

import "slices"

// Share is what one of several generators sent and got, in a form that can travel.
type Share struct {
	Submissions []Submission
	Attempts    []Attempt
	Outcomes    []Outcome
	Reads       []Read
	Answers     []Answer
	Codes       []string
}

// Share copies a part's rows.
func (r *Record) Share() *Share {
	return &Share{
		Submissions: r.Submissions, Attempts: r.Attempts.list(), Outcomes: r.Outcomes.list(),
		Reads: r.Reads, Answers: r.Answers.list(), Codes: r.codes.texts,
	}
}

func (t *Table[T]) list() []T {
	rows := make([]T, 0, t.rows.Load())
	for row := range t.All() {
		rows = append(rows, *row)
	}
	return rows
}

// Merge makes the first part's record that of the whole run. It takes the other parts in order, and uses them up.
func (r *Record) Merge(others []*Share) {
	submissions, reads := [][]Submission{r.Submissions}, [][]Read{r.Reads}
	for _, s := range others {
		r.adopt(s)
		submissions, reads = append(submissions, s.Submissions), append(reads, s.Reads)
	}
	r.Submissions, r.Reads, r.Parts = interleave(submissions), interleave(reads), len(submissions)
}

// adopt moves a share's tables into r, and makes its other rows point there.
func (r *Record) adopt(s *Share) {
	codes := []Code{0}
	for _, text := range s.Codes {
		codes = append(codes, r.Code(text))
	}
	for i := range s.Outcomes {
		s.Outcomes[i].Failure = codes[s.Outcomes[i].Failure]
	}
	outcomes := r.Outcomes.Add(s.Outcomes...).First
	for i := range s.Attempts {
		a := &s.Attempts[i]
		a.Error, a.Outcomes.First = codes[a.Error], a.Outcomes.First+outcomes
	}
	attempts, answers := r.Attempts.Add(s.Attempts...).First, r.Answers.Add(s.Answers...).First
	s.Outcomes, s.Attempts, s.Answers = nil, nil, nil
	for i := range s.Submissions {
		row := &s.Submissions[i]
		row.Failure = codes[row.Failure]
		for purpose := range row.Attempts {
			row.Attempts[purpose].First += attempts
		}
	}
	for i := range s.Reads {
		read := &s.Reads[i]
		read.Error, read.Answers.First = codes[read.Error], read.Answers.First+answers
	}
}

// interleave takes a row from each list in turn. No list is longer than the first.
func interleave[T any](lists [][]T) []T {
	all := slices.Grow([]T(nil), len(lists)*len(lists[0]))
	for row := range lists[0] {
		for _, list := range lists {
			if row < len(list) {
				all = append(all, list[row])
			}
		}
	}
	return all
}

// PartOf returns the generator that sent the submission or read with a number.
func (r *Record) PartOf(number uint64) int { return int(number % uint64(max(r.Parts, 1))) }
