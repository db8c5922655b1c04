package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// script is a gateway's answers in turn, of which the last repeats. Each is "commit", or a refusal as "CODE
// [RETRY_AFTER_MS [CHAIN]]", which "saved, " may precede.
type script struct {
	answers []string
	asked   atomic.Int64
}

// next returns no refusal for a commit.
func (s *script) next() (saved bool, _ *frame.Refusal) {
	answer, saved := strings.CutPrefix(s.answers[min(int(s.asked.Add(1)), len(s.answers))-1], "saved, ")
	if answer == "commit" {
		return false, nil
	}
	words := append(strings.Fields(answer), "", "")
	ms, _ := strconv.Atoi(words[1])
	return saved, &frame.Refusal{Code: refusal.Code(words[0]), RetryAfter: time.Duration(ms) * time.Millisecond, Chain: words[2]}
}

func (s *script) submit(m *frame.Reply, tag uint64, body *wire.Submission) {
	saved, no := s.next()
	if saved {
		m.Saved = append(m.Saved, frame.Saved{Place: place, Tags: []uint64{tag}})
	}
	if no == nil {
		commits(m, tag, body)
	} else {
		m.Refused = append(m.Refused, frame.Refused{Refusal: *no, Tags: []uint64{tag}})
	}
}

func (s *script) call() error {
	_, no := s.next()
	if no == nil {
		return nil
	}
	return refusalOfCall(&pb.Refusal{Code: string(no.Code), Chain: no.Chain, RetryAfterMs: uint32(no.RetryAfter.Milliseconds())})
}

// The TypeScript client runs the same table.
func TestWhatFollowsEachRefusal(t *testing.T) {
	var cases []struct {
		Name, Call, Ends, Fate string
		Gateways               [2][]string
		Asked                  []int64
	}
	data, err := os.ReadFile("../clients/failover.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &cases)))
	for _, want := range cases {
		run(t, want.Name, func(t *testing.T) {
			s, scripts := build(t, "chain-1"), []*script{{answers: want.Gateways[0]}, {answers: want.Gateways[1]}}
			gateways := newFakes(t, scripts[0].submit, scripts[1].submit)
			for i, g := range gateways {
				g.refusal, g.lookup = scripts[i].call, commitOf(bodyOf(t, s))[0]
			}
			c := dial(t, gateways, client.Options{})
			var err error
			if want.Call == "submit" {
				_, err = c.Submit(t.Context(), s)
			} else {
				_, err = c.Lookup(t.Context(), s.ID(), "chain-1")
			}
			switch require.Positive(t, scripts[0].asked.Load()); {
			case want.Ends == "commit":
				require.NoError(t, err)
				return
			case want.Fate == "declined":
				requireDeclined(t, err, client.Code(want.Ends))
			default:
				requireError(t, err, client.Code(want.Ends), false)
			}
			require.Equal(t, want.Asked, []int64{scripts[0].asked.Load(), scripts[1].asked.Load()})
		})
	}
}

func TestAnAuditWaitsForItsQuota(t *testing.T) {
	run(t, "for longer than RetryFor", func(t *testing.T) {
		quota := &script{answers: append(strings.Split(strings.Repeat("over_quota 1000,", 10), ",")[:10], "commit")}
		gateways := newFakes(t, commits)
		gateways[0].refusal, gateways[0].fetched = quota.call, fetchedUnder(wire.BlockHeader{}, []byte("section"))
		_, err := dial(t, gateways, client.Options{}).Overview(t.Context(), place.Slot)
		require.NoError(t, err)
	})
}
