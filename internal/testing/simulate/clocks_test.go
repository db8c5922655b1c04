package simulate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestWorkResumesSoonAfterTheSequencersClocksAreSetRight(t *testing.T) {
	for _, c := range []struct {
		name  string
		by    time.Duration
		wrong int
	}{
		{"all boot behind", -8 * time.Hour, 4}, {"half boot behind", -8 * time.Hour, 2},
		{"all boot ahead", 8 * time.Hour, 4}, {"half boot ahead", 8 * time.Hour, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := smallRun(1)
			wrong := r.honest(wire.RoleSequencer)[:c.wrong]
			for _, m := range wrong {
				m.Jump = c.by
				r.setClock(m, m.Skew)
			}
			r.Run(r.calmAt)
			for _, m := range wrong {
				m.Jump = 0
			}
			require.True(t, r.recovers(), r.result)
		})
	}
}
