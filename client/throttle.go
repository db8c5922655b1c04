package client

import "time"

const (
	// throttleLasts is how long a gateway is spared after the last of its refusals that had to be given up.
	throttleLasts = time.Second
	// Meanwhile each answer earns this many new requests, so that the rate can grow again,
	creditPerAnswer = 1.5
	// time earns one, in case nothing is answered,
	creditEvery = 10 * time.Millisecond
	// and so many can be saved up, since answers come in bursts.
	maxCredit = 2048
)

// throttle keeps a flood from a gateway that is overloaded. Reading and refusing all of it would take the time that
// the gateway has for serving, and what it could not read in time would queue here for seconds.
type throttle struct {
	until, since time.Duration // since is when time last earned credit
	credit       float64
}

// engage starts or prolongs the throttling.
func (t *throttle) engage(now time.Duration) {
	if now >= t.until {
		t.credit, t.since = maxCredit, now
	}
	t.until = now + throttleLasts
}

func (t *throttle) earn(credit float64) { t.credit = min(t.credit+credit, maxCredit) }

// allow reports whether a new request may go to the gateway.
func (t *throttle) allow(now time.Duration) bool {
	if now >= t.until {
		return true
	}
	t.earn(float64(now-t.since) / float64(creditEvery))
	if t.since = now; t.credit < 1 {
		return false
	}
	t.credit--
	return true
}

func errThrottled() *Error {
	return &Error{
		Code: CodeOverloaded, Message: "the gateway is overloaded, so this was not sent",
		Refused: true, Retryable: true, RetryAfter: throttleLasts,
	}
}
