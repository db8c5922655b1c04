package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"harborline.example/harborline/client"
)

// stagesPatience is short, since the outcome is known by then, and a gateway may be frozen.
const stagesPatience = time.Second

// stagesView is one gateway's word on how long after its arrival a submission reached each stage.
type stagesView struct {
	Gateway string      `json:"gateway"`
	Times   []stageTime `json:"times"`
}

type stageTime struct {
	Stage  string  `json:"stage"`
	Millis float64 `json:"ms"`
}

// stagesOf asks every gateway, since only one that took the submission knows. It returns nil if none does.
func (in *Invocation) stagesOf(id client.ID) *stagesView {
	ctx, cancel := context.WithTimeout(in.ctx, stagesPatience)
	defer cancel()
	n := in.client.Network().Clone()
	gateways := n.Gateways().Held()
	answers := make(chan stagesView, len(gateways))
	for _, gateway := range gateways {
		go func() {
			timing, _ := in.client.Stages(ctx, id, client.Via(int(gateway.Index))) // it is zero after an error
			answers <- stagesView{n.Name(gateway), stageTimes(timing)}
		}()
	}
	for range gateways {
		if v := <-answers; len(v.Times) > 0 {
			return &v
		}
	}
	return nil
}

func stageTimes(t client.Timing) (times []stageTime) {
	names := []string{"sealed", "certified", "saved", "provisional", "final"}
	for i, took := range []time.Duration{t.Sealed, t.Certified, t.Saved, t.Provisional, t.Final} {
		if took > 0 {
			times = append(times, stageTime{names[i], float64(took.Microseconds()) / 1000})
		}
	}
	return times
}

func (v *stagesView) write(w io.Writer) {
	var parts []string
	for _, t := range v.Times {
		parts = append(parts, fmt.Sprintf("%s %.1f", t.Stage, t.Millis))
	}
	fmt.Fprintf(w, "Milliseconds after it reached %s, by that gateway's word: %s.\n", v.Gateway, strings.Join(parts, ", "))
}
