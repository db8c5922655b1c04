package resolve_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// mendedSinceFourth plays a story that reports whether a promise held. Under the fourth rules it must not, and under later ones it must.
// Under each, the digests must be the recorded ones.
func mendedSinceFourth(t *testing.T, held func(*story) bool, edits ...func(*resolve.Config)) {
	for _, rules := range pinned.Versions[wire.Rules]() {
		t.Run(fmt.Sprint(rules), func(t *testing.T) {
			s := newStory(t, edits...)
			s.under(rules)
			s.digests = pinned.Sum(t, rules)
			require.Equal(t, rules != fourthRules, held(s))
		})
	}
}

// rank is where chain 1's history has a submission.
func (s *story) rank(sub *submission) int {
	at := slices.IndexFunc(s.chains[1].history, func(f final) bool { return f.ID == sub.id })
	require.NotEqual(s.t, -1, at, "no outcome")
	return at
}

func (s *story) committed(sub *submission) bool {
	f := s.chains[1].history[s.rank(sub)]
	s.t.Log(f.slot, f.Reason)
	return f.Reason.Cause == wire.Committed
}

func (s *story) query(name, args string) []byte {
	c := s.chains[1]
	answer, reason, err := resolve.Query(c.config, c.dense.state, c.dense.Time(), wire.Question{Query: name, Args: []byte(args)})
	require.NoError(s.t, err)
	require.Zero(s.t, reason)
	return answer
}
