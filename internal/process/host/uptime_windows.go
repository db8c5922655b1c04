package host

import (
	"crypto/rand"
	"time"

	"golang.org/x/sys/windows"
)

func uptime() time.Duration { return windows.DurationSinceBoot() }

func bootID() string { return rand.Text() }
