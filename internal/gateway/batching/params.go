package batching

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
)

// Batches.
const (
	// LargeBytes is the size past which a submission goes in the lane of large ones.
	LargeBytes = 32 << 10
	// fullBatchBytes take about 3 ms to code and hash. A batch may pass it by one submission.
	fullBatchBytes = 1 << 20
	// maxTimedBatches is how many unordered batches a lane may have before it seals only full ones, so that an outage
	// leaves a few large batches to resend and not many small ones.
	maxTimedBatches = 64
	// maxWaitingSections does the same for the certified ones, near the sequencers. A block costs by its sections, and with hundreds
	// of chains a short pause would make the next so large that its view fails too.
	maxWaitingSections = 1024
	// maxSpareCoded batches' memory is kept for later ones: about 4 MiB each after a flood.
	maxSpareCoded = 16
	// What coding and hashing take for each byte and each section.
	byteCost, sectionCost = 3 * time.Nanosecond, 10 * time.Microsecond
)

// Checks of signatures.
const (
	// signatureCost is about what a user's signature adds to a check.
	signatureCost = 22 * time.Microsecond
	// fullGroup signatures are checked at once, since larger groups are hardly cheaper. Fewer than earlyGroup are not
	// worth a check ahead of the seal.
	fullGroup, earlyGroup = 256, 48
	// maxChecks of one lane run at a time.
	maxChecks = 8
)

// The time of sealing, far apart.
const ()

// Resends.
const (
	// resendEvery is how often a gateway with unordered batches looks for losses.
	resendEvery = 25 * time.Millisecond
	// resendBytes bounds what one storage node is sent again each time, to 40 MB/s.
	resendBytes = 1 << 20
	// resendCertificates bounds those of one lane each time.
	resendCertificates = 32
	// mostResendPause sets how soon the end of an outage is noticed. A longer delay is no measure of a link.
	mostResendPause = 400 * time.Millisecond
	// cutOffAfter is how long a batch must have waited before missing links are taken for an outage.
	cutOffAfter = 100 * time.Millisecond
	// fullLasts is how long a node's word that its disk is full counts. The node renews it each second.
	fullLasts = 2 * time.Second
)

var resendPause = timing.Backoff{Least: 50 * time.Millisecond, Most: mostResendPause}
