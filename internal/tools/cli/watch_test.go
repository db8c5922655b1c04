package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// interrupter is a user who presses Ctrl-C at the first output.
type interrupter struct{ interrupt func() }

func (i interrupter) Write(p []byte) (int, error) {
	i.interrupt()
	return len(p), nil
}

// fullOutput is a file on a full disk.
type fullOutput struct{}

func (fullOutput) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// watchUntil runs a watch until its context ends, and returns the slot from which it says to go on.
func (u *user) watchUntil(ctx context.Context, out io.Writer, args ...string) client.Slot {
	exit, notes := watch(ctx, out, args...)
	require.Zero(u, exit, notes)
	var text string
	_, err := fmt.Sscanf(strings.TrimSpace(notes), resumeHint, &text)
	require.NoError(u, err, notes)
	cursor, err := wire.ParseCursor(text)
	require.NoError(u, err)
	return cursor.Slot
}

func watch(ctx context.Context, out io.Writer, args ...string) (exit int, notes string) {
	var written bytes.Buffer
	root := &cobra.Command{Use: "harborline"}
	root.AddCommand(Commands()...)
	root.SetOut(out)
	root.SetErr(&written)
	exit = Execute(ctx, root, append([]string{"watch"}, args...))
	return exit, written.String()
}

// requireWatchResumesAfter is given the slot of a chain's only outcome so far.
func (u *user) requireWatchResumesAfter(chain string, slot client.Slot) {
	ctx, interrupt := context.WithCancel(u.Context())
	defer interrupt()
	require.Greater(u, u.watchUntil(ctx, interrupter{interrupt}, chain, "--from-slot", "1"), slot)

	for _, format := range []string{"--json=false", "--json"} {
		exit, notes := watch(u.Context(), fullOutput{}, chain, "--from-slot", "1", format)
		require.Equal(u, exitFailed, exit)
		require.Contains(u, notes, fmt.Sprintf(resumeHint, fmt.Sprint(slot, ".0-")))
	}
}

// The gateway proves slot 9.
func TestAWatchThatHasShownNothingNamesItsFirstSlot(t *testing.T) {
	for from, want := range map[string]client.Slot{"": 10, "--from-slot 4": 4} {
		ctx, interrupt := context.WithCancel(t.Context())
		u := userOf(t, &oneSlotGateway{watch: interrupt})
		require.Equal(t, want, u.watchUntil(ctx, io.Discard, strings.Fields("chain-1 "+from)...))
	}
}

func TestAWatchThatIsInterruptedBeforeItsEndFails(t *testing.T) {
	for _, end := range []string{"--count=1", "--until-slot=20"} {
		ctx, interrupt := context.WithCancel(t.Context())
		userOf(t, &oneSlotGateway{watch: interrupt})
		var out bytes.Buffer
		exit, notes := watch(ctx, &out, "chain-1", end, "--json")
		require.Equal(t, exitFailed, exit, end)
		require.Contains(t, out.String(), `"code":"interrupted"`)
		require.Contains(t, notes, fmt.Sprintf(resumeHint, "10-"))
	}
}

func TestAWatchThatStartsSlowlyLeavesOutNoSlotSinceItsStart(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	u := userOf(t, &oneSlotGateway{watch: interrupt, delay: 600 * time.Millisecond})
	require.Less(t, u.watchUntil(ctx, io.Discard, "chain-1"), client.Slot(9))
}
