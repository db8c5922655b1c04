# As only-executors-have-the-last-slots, but two executors stop a moment before the log does, so only the third has its last slots.
# Right: with the later end, every confirmed payment is there.
EARLY="executor-payments-1 executor-payments-2"
. "$0/cases/only-executors-have-the-last-slots.sh"
