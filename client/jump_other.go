//go:build !linux && !darwin && !windows

package client

import "time"

func sinceBoot() time.Duration { return 0 }
