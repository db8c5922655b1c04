# As only-archives-have-the-log, once the slots have left the disk in closed segments, and their pieces have expired.
PRODUCTION=
. "$0/cases/only-archives-have-the-log.sh"
