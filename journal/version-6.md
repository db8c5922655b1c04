# Version 6 of the rules

Users upgrade once for each release, so everything that changes a result, a block or a stored format goes into one version. It was opened empty, with sums of its own, before any such change.

**Opening it first shows what each later change does.** Many stories ran "under version 4 and the newest". Raising the newest would silently have ended their runs under version 5, and left its sums unread.
They now take their versions from `pinned.Versions`. No sum of version 5 changed, though 15 lines have a new name.

**The open version's sums can be written anew, and a released one's cannot.** Leaving the open version without sums until its release lost: a change that was meant for one path could then change another unseen.
With sums, a commit's diff lists the stories that it changes.

**The ledger's sum for version 5 now comes from recorded blocks,** which release 0.5.0 built. This program builds no block under version 5 but the switch. The recorded blocks give the sum that was pinned.
