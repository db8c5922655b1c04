# A wiped sequencer waits for all its peers, so one machine that is gone and two empty disks also stop the log.
ONE=1
. "$0/cases/three-sequencers-gone.sh"
