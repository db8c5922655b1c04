# As packs-restore-from-seven-archives, once the slots have left the disks in closed segments, and the shards have been deleted.
# There are packs from before the backup too, and the sequencers' archives reach past the last pack.
PRODUCTION=
. "$0/cases/packs-restore-from-seven-archives.sh"
