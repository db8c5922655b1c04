package resolve_test

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var (
	titles    = app.NewOrdered[string, uint32]("titles")
	oddTitles = []string{"caf", "caf\xc3", "caf\xc4", "caf\ufffd", "caf\U0010ffc3", "caf\xff", "z"}
)

func listingTitles(c *resolve.Config) {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, _ script) (page app.Page[string, uint32], _ error) {
		for i, title := range oddTitles {
			titles.Set(ctx, title, uint32(i))
			if err := ctx.Schedule(title, timeOf(5).Std(), "expire", map[string]string{title: title}); err != nil {
				return page, err
			}
		}
		return titles.Page(ctx, app.Range[string]{}, 2), nil
	})
	app.Scheduled(a, "expire", "", func(ctx *app.Context, args map[string]string) error {
		for _, title := range oddTitles {
			if args[title] == title {
				titles.Delete(ctx, title)
			}
		}
		return nil
	})
	app.Query(a, "list", "", func(v *app.View, keys app.Range[string]) (app.Page[string, uint32], error) {
		return titles.Page(v, keys, 1), nil
	})
	c.App = a
}

// pages follows Next as a client would, but not for ever.
func (s *story) pages(keys string) (values []int) {
	for keys != "" && len(values) <= len(oddTitles) {
		var page struct {
			Entries []struct{ Value int }
			Next    json.RawMessage
		}
		require.NoError(s.t, json.Unmarshal(s.query("list", keys), &page))
		for _, e := range page.Entries {
			values = append(values, e.Value)
		}
		keys = string(page.Next)
	}
	return values
}

func TestPagesHaveEachKeyThatIsNotText(t *testing.T) {
	mendedSinceFourth(t, func(s *story) bool {
		s.tx(1)
		s.run(1)
		return slices.Equal(s.pages("{}"), []int{0, 1, 2, 3, 4, 5, 6}) && slices.Equal(s.pages(`{"descending":true}`), []int{6, 5, 4, 3, 2, 1, 0})
	}, listingTitles)
}

func TestAScheduledCallGetsAStringThatIsNotText(t *testing.T) {
	mendedSinceFourth(t, func(s *story) bool {
		filled := s.tx(1)
		s.run(20)
		return s.committed(filled) && len(s.pages("{}")) == 0
	}, listingTitles)
}

func TestAnUpgradeOfTheRulesChangesNoTextOfAScheduledCall(t *testing.T) {
	type reminder struct {
		Text string
		Keys app.Range[string]
	}
	const text = "x\U0010fffd"
	sent := reminder{text, app.Range[string]{From: new(text)}}
	for _, rules := range pinned.Versions[wire.Rules]() {
		var got atomic.Value
		s := newStory(t, func(c *resolve.Config) {
			a := app.New("scripted", 1)
			app.Call(a, "run", "", func(ctx *app.Context, _ script) (app.None, error) {
				return app.None{}, ctx.Schedule("reminder", timeOf(10).Std(), "remind", sent)
			})
			app.Scheduled(a, "remind", "", func(_ *app.Context, r reminder) error {
				got.Store(r)
				return nil
			})
			c.App = a
		})
		s.under(rules)
		s.tx(1)
		s.run(2)
		require.Nil(t, got.Load())
		s.under(wire.NewestRules)
		s.run(20)
		require.Equal(t, sent, got.Load(), "scheduled under version %d", rules)
	}
}
