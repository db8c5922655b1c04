# The sequencer that a restore has left out starts in the new era, with the lost log on its disk.
LATE=1
. "$0/cases/left-out-sequencer-spoils-a-restore.sh"
