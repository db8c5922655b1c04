package order_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// step is one event of a scenario in clients/order.json, and what must hold after it.
type step struct {
	Do, Call string
	// These describe a call that joins, or an offer. A leg is "WAY POSITION [on CHAIN] [by SIGNER] [passed]", and a position is "none" or
	// "LANE:NUMBER", with a "+" if it is lasting. The id is the call's name unless it is given. The expiry is 60 unless it is given,
	// and a chain keeps the number until then, or until 70 if that is later.
	Legs    []string
	ID      string
	Expiry  wire.Time
	Awaited bool
	Stored  bool
	// Client has a book of its own, and is 1 unless it is given. An offer is for that one, unless it is Blind.
	Client uint64
	Blind  bool
	// Past is the argument of "expire".
	Past wire.Time

	Next  string // the verdict on the call
	At    string // the position of an offer, whose fresh lanes count from 101, or of a stand-in
	Lines *int   // how many are left
}

type call = order.Call[string, struct{}]

type scene struct {
	*testing.T
	books  [3]order.Book[string, struct{}]
	book   *order.Book[string, struct{}] // of the present step
	offers order.Offers
	calls  map[string]*call
	lines  map[order.LineKey]bool
	fresh  uint64
}

var ways = map[string]order.Way{
	"unordered": order.Unordered, "key": order.Key, "device": order.Device, "prompt": order.Prompt, "fixed": order.Fixed,
}

func (s *scene) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	require.NoError(s, err)
	return n
}

func (s *scene) leg(text string) (leg order.Leg[string, struct{}]) {
	words := strings.Fields(text)
	require.Contains(s, ways, words[0])
	leg.Way, leg.Chain, leg.Signer[0] = ways[words[0]], 1, 1
	if lane, number, has := strings.Cut(words[1], ":"); has {
		rank, lasting := strings.CutSuffix(number, "+")
		if leg.At = (order.Position{Lane: s.number(lane), Number: uint32(s.number(rank))}); lasting {
			leg.At = leg.At.Lasting()
		}
	}
	for i, word := range words {
		switch word {
		case "on":
			leg.Chain = wire.ChainID(s.number(words[i+1]))
		case "by":
			leg.Signer[0] = byte(s.number(words[i+1]))
		case "passed":
			leg.Passed = true
		}
	}
	return leg
}

func show(at order.Position) string {
	if at == at.Lasting() {
		return fmt.Sprintf("%d:%d+", at.Lane, at.Rank())
	}
	return fmt.Sprintf("%d:%d", at.Lane, at.Rank())
}

func (e *step) id() (id wire.ID) {
	copy(id[:], cmp.Or(e.ID, e.Call))
	return id
}

func (e *step) life() order.Life {
	return order.Life{Expiry: cmp.Or(e.Expiry, 60), KeptUntil: max(e.Expiry, 70)}
}

func (s *scene) join(e *step) *call {
	c := &call{ID: e.id(), Life: e.life(), Awaited: e.Awaited, Stored: e.Stored, Owner: e.Call}
	for _, text := range e.Legs {
		leg := s.leg(text)
		c.Legs, s.lines[leg.LineKey] = append(c.Legs, leg), true
		s.offers.Sent(e.Client, leg.LineKey, c.ID, leg.At, c.Expiry, false, func() wire.Time { return 0 })
	}
	s.book.Join(c)
	s.calls[e.Call] = c
	return c
}

func (s *scene) verdict(c *call) string {
	v := s.book.Next(c)
	text := [...]string{"leave", "wait", "prove", "sign", "refuse"}[v.Step]
	for _, at := range v.At {
		text += " " + show(at)
	}
	if v.Cured != 0 {
		text += fmt.Sprint(", cured by ", bits.TrailingZeros32(v.Cured))
	}
	if v.Step == order.Prove {
		for claimed := range s.book.Claims(c) {
			text += " " + claimed.Owner
		}
	}
	return text
}

func (s *scene) take(e *step) {
	e.Client = cmp.Or(e.Client, 1)
	s.book = &s.books[e.Client]
	b, c := s.book, s.calls[e.Call]
	switch e.Do {
	case "nothing":
	case "join":
		s.join(e)
	case "send":
		c = s.join(e)
		fallthrough
	case "depart":
		require.Equal(s, "leave", s.verdict(c), e.Call)
		b.Depart(c)
	case "resign":
		b.Resign(c, b.Next(c).At)
	case "claim", "signed", "aside", "rejoin", "abandon", "end":
		map[string]func(*call){
			"claim": b.Claim, "signed": b.Signed, "aside": b.SetAside, "rejoin": b.Rejoin, "abandon": b.Abandon, "end": b.End,
		}[e.Do](c)
	case "stand in":
		b.Abandon(c)
		b.StandIn(c, s.leg("fixed "+e.At).At)
	case "prove", "disprove":
		b.Prove(c, e.Do == "prove")
	case "commit", "abort", "settle", "overtaken":
		if b.Settle(c.ID); e.Do == "commit" {
			b.Commit(c)
		} else if e.Do == "overtaken" {
			b.Overtaken(c)
		}
		b.End(c)
	case "expire":
		b.Expire(e.Past)
	case "offer":
		key := s.leg("prompt none").LineKey
		offer := order.Offer{Signer: key.Signer, ID: e.id(), Life: e.life(), Chains: []wire.ChainID{key.Chain}}
		if !e.Blind {
			offer.Client = e.Client
		}
		at := s.offers.Take(offer, b.Need(key, offer.Life), s.fresh, 0)
		if at.Lane == s.fresh {
			s.fresh++
		}
		require.Equal(s, e.At, show(at))
	default:
		s.Fatal("no such event:", e.Do)
	}
}

func TestScenarios(t *testing.T) {
	text, err := os.ReadFile("../../../clients/order.json")
	require.NoError(t, err)
	var scenarios []struct {
		Name  string
		Steps []step
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	require.NoError(t, decoder.Decode(&scenarios))
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			s := &scene{T: t, calls: map[string]*call{}, lines: map[order.LineKey]bool{}, fresh: 101}
			for i, e := range scenario.Steps {
				if s.take(&e); e.Next != "" {
					require.Equal(t, e.Next, s.verdict(s.calls[e.Call]), "step %d", i)
				}
				left := 0
				for key := range s.lines {
					if s.book.Line(key) != nil {
						left++
					}
				}
				require.True(t, e.Lines == nil || *e.Lines == left, "step %d leaves %d lines", i, left)
			}
		})
	}
}
