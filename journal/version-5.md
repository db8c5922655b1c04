# Version 5 of the rules

Several fixes change what a call does, so they need a further version. Version 4 stays in the live code, and each difference is a named field of `quirk.Set`.
A second frozen copy of `resolve` lost: it needs a second hand-over, and gets no fixes, though version 4 needed one for a panic.

**A new network's genesis stays at version 4,** and its first block switches. Clients of release 0.4.0 refuse a genesis of version 5, but go on after a switch.
It costs a new network one slot and one amendment.

**The recorded sums did not cover the paths that changed.** So each bug's story was recorded under version 4 before its fix.
The ledger's sum now comes from blocks that release 0.4.0 built, since this program builds none under version 4 but the switch.
