package app_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

type reminder struct {
	Name    string        `json:"name"`
	In      time.Duration `json:"in"`
	Method  string        `json:"method"`
	Text    any           `json:"text"`
	Cancels bool          `json:"cancels"`
}

var errSilent = app.NewError("silent", "")

func reminders() *app.Application {
	a := app.New("reminders", 1)
	app.Call(a, "remind", "", func(ctx *app.Context, r reminder) (app.None, error) {
		if r.Cancels {
			ctx.Unschedule(r.Name)
			return app.None{}, nil
		}
		return app.None{}, ctx.Schedule(r.Name, ctx.Time().Add(r.In), r.Method, r.Text)
	})
	app.Scheduled(a, "say", "", func(ctx *app.Context, text string) error {
		if ctx.Emit("said", text); text == "" {
			return errSilent
		} else if text == "again" {
			return ctx.Schedule("again", ctx.Time().Add(time.Hour), "say", text)
		}
		return nil
	})
	return a
}

func TestScheduledCalls(t *testing.T) {
	net, ann := apptest.New(t), apptest.Account("ann")
	chain, other := net.Add("reminders", reminders(), nil), net.Add("other", reminders(), nil)
	remind := func(name string, in time.Duration, text any) apptest.Leg {
		return chain.Call(ann, "remind", reminder{Name: name, In: in, Method: "say", Text: text})
	}
	said := func(d time.Duration) (texts []string) {
		for _, o := range net.Advance(d) {
			texts = append(texts, string(o.MustCommit().Legs[0].Events[0].Data))
		}
		return texts
	}
	net.Submit(remind("a", 3*time.Minute, "late")).MustCommit()
	net.Submit(remind("b", time.Minute, "replaced")).MustCommit()
	net.Submit(remind("b", 2*time.Minute, "early")).MustCommit()
	net.Submit(remind("c", time.Minute, "taken back").Then("remind", reminder{Name: "c", Cancels: true})).MustCommit()
	net.Submit(remind("d", time.Minute, "aborted"), other.Call(ann, "unknown", nil)).MustFail(app.ErrUnknownMethod)
	require.Empty(t, said(2*time.Minute-time.Microsecond))
	require.Equal(t, []string{`"early"`, `"late"`}, said(time.Hour))

	net.Submit(remind("e", -time.Hour, "")).MustCommit()
	net.Advance(0)[0].MustFail(errSilent)
	net.Submit(remind("f", 0, "again")).MustCommit()
	require.Equal(t, [][]string{{`"again"`}, nil, {`"again"`}}, [][]string{said(0), said(time.Minute), said(time.Hour)})

	net.Submit(chain.Call(ann, "say", "forged")).MustFail(app.ErrUnknownMethod)
	net.Submit(chain.Call(ann, "remind", reminder{Method: "remind"})).MustFail(app.ErrUnknownMethod)
	net.Submit(remind("g", 0, 7)).MustFail(app.ErrBadArguments)
	net.Submit(remind("g", 101*366*24*time.Hour, "")).MustFail(app.ErrBadArguments)
	net.Submit(remind("g", 0, strings.Repeat("x", app.MaxScheduledArgsBytes))).MustFail(app.ErrTooLarge)
}
