package traffic

import "math"

// Arrivals says when each of some submissions or reads is due, on a scale on which one is due in each unit of time.
// Nil spaces them evenly.
type Arrivals []float64

// At never falls as the number grows.
func (a Arrivals) At(number uint64) float64 {
	if a == nil {
		return float64(number)
	}
	return a[number]
}

// Arrivals returns those of a run's submissions and of its reads.
func (g *Generator) Arrivals(submissions, reads int) (Arrivals, Arrivals) {
	if !g.config.RandomArrivals {
		return nil, nil
	}
	r := newRandom(g.config.Seed, streamArrivals, 0)
	return poisson(submissions, &r), poisson(reads, &r)
}

// poisson draws a Poisson process that has exactly count arrivals in count units of time.
func poisson(count int, r *random) Arrivals {
	a, at := make(Arrivals, count), 0.0
	for i := range a {
		at -= math.Log(r.unit())
		a[i] = at
	}
	end := at - math.Log(r.unit())
	for i := range a {
		a[i] *= float64(count) / end
	}
	return a
}
