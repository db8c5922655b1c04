//go:build !linux && !darwin

package client

import "time"

func sinceBoot() time.Duration { return 0 }
