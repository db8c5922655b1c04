package pool

const MaxForgeries, MaxRelays = maxForgeries, maxRelays

func (p *Pool) Accounts() map[account]int { return p.used }
