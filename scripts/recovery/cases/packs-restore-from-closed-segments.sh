# As packs-restore-from-seven-archives, once the slots have left the disks in closed segments, and the shards have been deleted.
PRODUCTION=
. "$0/cases/packs-restore-from-seven-archives.sh"
