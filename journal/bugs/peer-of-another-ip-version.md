# A node that listened on one IPv4 address could not dial an IPv6 peer

**Found by** reading, in a test of what the code assumes of the kernel. On real sockets, no message arrived in 30 s.

**Cause.** A node dials from the address in `listen`. Go then passes over all of the peer's addresses that are of the other IP version.

**Fix.** If none is left, it dials from an address that the system chooses.

**Cost.** None.

**Test.** `TestANodeThatListensOnOneIPv4AddressReachesAnIPv6Peer`.
