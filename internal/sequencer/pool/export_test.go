package pool

const MaxForgeries = maxForgeries

func (p *Pool) Accounts() map[account]int { return p.used }
