package wire

// HighestChainQuota is the highest of a chain's quotas that have been in force from a slot on.
func (n *Network) HighestChainQuota(id ChainID, since Slot) uint64 {
	e := n.roster.Load().chains[id-1]
	quota := e.Quota
	for ; e.before != nil && e.admitted >= since; e = e.before {
		quota = higherQuota(quota, e.before.Quota)
	}
	return quota
}

// HighestGatewayQuota is HighestChainQuota for a gateway.
func (n *Network) HighestGatewayQuota(index uint8, since Slot) uint64 {
	l := n.lineup()
	quota := l.gateways[index].Quota
	for ; l.before != nil && l.admitted >= since && int(index) < len(l.before.gateways); l = l.before {
		if held := &l.before.gateways[index]; !held.Vacant() {
			quota = higherQuota(quota, held.Quota)
		}
	}
	return quota
}

// higherQuota knows that zero sets no limit.
func higherQuota(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}
