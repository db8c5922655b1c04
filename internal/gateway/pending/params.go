package pending

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

// Bounds.
const (
	// maxWatchers bounds the open tags, and so the submissions that are followed outside the windows. One caller gets
	// half: two seconds at 160,000 a second, in about 200 MB.
	maxWatchers = 640_000
	// maxOpenTags bounds one session's unanswered submissions: six seconds of 40,000 a second.
	maxOpenTags = 1 << 18
	// maxSpareUpdates is the longest list of a turn's updates whose memory a session keeps for the next.
	maxSpareUpdates = 1024
	// maxWakingBytes bounds the submissions that wait after a pause.
	maxWakingBytes = 64 << 20
	// What one executor may have us hold. Past that its results are dropped.
	maxAttested      = 8192
	maxAttestedBytes = 2 * wire.MaxFrameBytes
	maxOffers        = 64 // under one attestation
	// keptLosses are remembered at least, for the submissions that follow them: a tenth of a second of a large flood.
	keptLosses = 1 << 15
	// maxRenewals is for how many more of attestedLife the signatures of an attestation are kept, without its outcomes.
	maxRenewals = 30
)

// Times.
const (
	// clockSlack is how far a client's clock may be ahead of the gateway's.
	clockSlack = time.Second
	// mostHoldUp is the longest that a sender's later submissions wait for one without a signed position to become valid.
	mostHoldUp = 2 * clockSlack
	// A gateway asks for a turn every leastPause, and takes one that comes that much late for the end of a pause. It then has
	// wakingLasts to catch up, before it tells of an outage.
	leastPause, wakingLasts = 300 * time.Millisecond, time.Second
	// tellWaitAfter is well within a client's patience.
	tellWaitAfter = 100 * time.Millisecond
	// attestedLife is how long an attestation waits for its quorum. A poll brings it back if it is still wanted.
	attestedLife = 2 * time.Second
	// An attestation waits for its primaries for takeOverFactor times their usual gap, and at least leastTakeOver.
	leastTakeOver, takeOverFactor = 20 * time.Millisecond, 4
	// That grows by stretchFactor times the slots' stretch: on busy machines a standby's work would slow everyone.
	stretchFactor = 8
	// standbyAnswers is how long after its last results a standby counts as having taken over.
	standbyAnswers = time.Second
	// openCost is about what opening an excerpt takes for each byte. Up to openAtOnce, it is done in the same event.
	openCost, openAtOnce = 12 * time.Nanosecond, 100 * time.Microsecond
	// longestSample caps a measured wait: an outage is no measure of a chain, and must not slow the recovery from it.
	longestSample = 400 * time.Millisecond
	// gatherFor is how long a question waits for others to share a message with.
	gatherFor = time.Millisecond
	// A chain that has not reached a submission would only be slowed by questions, so it gets one poll in insistEvery,
	// in case it is the reports that are held up.
	insistEvery = 4
	// While slots are stretched, outcomes are late rather than lost, and a poll waits this many times the stretch.
	pollStretchFactor = 24
	// reviewEvery is how often late bundles are looked at, and logRetry the pause after the log could not be read.
	reviewEvery, logRetry = 50 * time.Millisecond, 400 * time.Millisecond
	// liveWait is how much longer an abort waits for the word of a chain that still reports, before the log speaks for it.
	liveWait = 300 * time.Millisecond
	// resultWait is how long a commit that the log has proven waits for the chains' own words, which have their results.
	resultWait = time.Second
	// endingLife is how long Ending waits for the chains.
	endingLife = 10 * time.Second
)

// pollPause is long, since executors send outcomes unasked and polls only mend losses.
var pollPause = timing.Backoff{Least: 150 * time.Millisecond, Most: time.Second}
