package proc

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
)

// Pair is two processes of this machine.
type Pair struct{ From, To int }

// socket matches the two lines that ss prints of a connection whose process it may name.
var socket = regexp.MustCompile(`(?m)^\d+ +\d+ +(\S+) +(\S+) +users:\(\(".*?",pid=(\d+),.*\n(?:.* bytes_acked:(\d+))?`)

// SentBetween asks the kernel, through ss, how many bytes each process has sent to each other over the TCP connections that are open.
func SentBetween(ctx context.Context) (map[Pair]int64, error) {
	text, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--no-header", "state", "established").Output()
	if err != nil {
		return nil, fmt.Errorf("running ss: %w", err)
	}
	return sentBetween(string(text)), nil
}

func sentBetween(text string) map[Pair]int64 {
	sockets, owners, sent := socket.FindAllStringSubmatch(text, -1), map[[2]string]int{}, map[Pair]int64{}
	for _, s := range sockets {
		owners[[2]string{s[1], s[2]}], _ = strconv.Atoi(s[3]) // which has only digits
	}
	for _, s := range sockets {
		if to, local := owners[[2]string{s[2], s[1]}]; local {
			bytes, _ := strconv.ParseInt(s[4], 10, 64) // ss leaves out a zero
			sent[Pair{owners[[2]string{s[1], s[2]}], to}] += bytes
		}
	}
	return sent
}
